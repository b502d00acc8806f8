package cli

import (
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
)

// hideSecrets returns a copy of the process's arguments, and blanks links and passwords in the originals.
// On Unix those are the very bytes that the process list shows to every user of the machine.
func hideSecrets(args []string) (copied []string) {
	for _, arg := range args {
		copied = append(copied, strings.Clone(arg))
	}
	// The shell cuts an unquoted secret at its spaces, so all that comes before the next flag is judged as one.
	for start, end := 0, 1; end <= len(args); end++ {
		if end < len(args) && !strings.HasPrefix(args[end], "--") {
			continue
		}
		if holdsSecret(strings.Join(copied[start:end], "")) || slices.ContainsFunc(copied[start:end], holdsSecret) {
			if word.MatchString(strings.TrimPrefix(args[start], "--")) { // the command's name, or the flag's
				start++
			}
			for _, arg := range args[start:end] {
				copy(unsafe.Slice(unsafe.StringData(arg), len(arg)), strings.Repeat("x", len(arg)))
			}
		}
		start = end
	}
	return copied
}

func holdsSecret(text string) bool { return record.HasLink(text) || metrics.HoldsSecret(text) }

// withoutSecrets returns an error's text. It may repeat a link that was given in the wrong place, such as for a file's name.
func withoutSecrets(err error, args []string) string {
	text := err.Error()
	for _, arg := range args {
		if _, value, ok := strings.Cut(arg, "="); ok && record.HasLink(value) {
			arg = value
		}
		if record.HasLink(arg) && !strings.HasSuffix(arg, "://") {
			text = strings.NewReplacer(arg, "[hidden]", strconv.Quote(arg), `"[hidden]"`).Replace(text)
		}
	}
	return metrics.HideSecrets(text)
}
