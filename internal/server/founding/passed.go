package founding

import (
	"slices"
	"strings"

	"example.com/hopscotch/internal/proto/record"
)

// HasPassed reports whether the newest roster lists all of add, and lists the servers of remove in no other way.
func HasPassed(n *record.Network, add []Descriptor, remove []string) bool {
	notIn := func(some []Descriptor) func(Descriptor) bool {
		return func(d Descriptor) bool { return !slices.ContainsFunc(some, hasFingerprint(d.Fingerprint())) }
	}
	for _, fingerprint := range remove {
		if now, known := listings(n, fingerprint); !known || slices.ContainsFunc(now, notIn(add)) {
			return false
		}
	}
	return !slices.ContainsFunc(add, notIn(Descriptors(n.Roster())))
}

// listings returns the newest roster's entries for the server that had a fingerprint, and whether any ever had it.
// A fingerprint covers addresses too, so it changes when the server moves.
func listings(n *record.Network, fingerprint string) (now []Descriptor, known bool) {
	var had []Descriptor
	for _, r := range n.Rosters(0) {
		now = slices.DeleteFunc(Descriptors(&r), func(d Descriptor) bool {
			return !hasFingerprint(fingerprint)(d) && !slices.ContainsFunc(had, d.Displaces)
		})
		had = append(had, now...)
	}
	return now, len(had) > 0
}

func hasFingerprint(fingerprint string) func(Descriptor) bool {
	return func(d Descriptor) bool { return strings.EqualFold(d.Fingerprint(), fingerprint) }
}
