package record

import (
	"bytes"
	"encoding/base32"
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/hopscotch/internal/proto/wire"
)

// A link passes through chats, mail and hands. So it has only letters and digits, in either case,
// and ends in a checksum. That catches mistakes in copying, but not forgery. It also
// shows where a link ends, and makes it safe to ignore whatever has got into one.

const (
	checksumSize = 4
	// maxPasted bounds the text that is searched for a link.
	maxPasted = 16 << 10
)

// Why pasted text gives no link.
var (
	ErrNoLink      = errors.New("there is no link of the kind that is wanted")
	ErrDamagedLink = errors.New("the link is damaged or cut short: copy all of it again")
	errTwoLinks    = errors.New("that is two different links: give only one")
)

var (
	linkEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	linkLetters  = regexp.MustCompile(`[a-z0-9]+`)
	// A line may break anywhere in a scheme. A kind has fewer letters than "hopscotch", so words before a link cannot swallow it.
	anyScheme = regexp.MustCompile(`(?i)` + breakable("hopscotch") + `(-` + gap + `([a-z]` + gap + `){1,8})?` + breakable(":/") + `/`)
	gaps      = regexp.MustCompile(gap)
)

// gap matches a line's break, with the marks that quote the next.
const gap = `[\s\pZ>|]*`

func breakable(text string) string { return strings.Join(strings.Split(text, ""), gap) + gap }

// HasLink reports whether text has the start of a link of any kind, even a damaged one.
func HasLink(text string) bool { return anyScheme.MatchString(Visible(text)) }

// EncodeLink returns what follows the scheme in a link of any kind.
func EncodeLink(v wire.Coder) string {
	b := wire.Marshal(v)
	sum := Sum("link", b)
	return linkEncoding.EncodeToString(append(b, sum[:checksumSize]...))
}

// FindLink returns the scheme and the encoded record of the link, with one of these schemes, in pasted text.
func FindLink(text string, schemes ...string) (scheme string, body []byte, err error) {
	text, err = Visible(text[:min(len(text), maxPasted)]), ErrNoLink
	rests := anyScheme.Split(text, -1)
	for i, found := range anyScheme.FindAllString(text, -1) {
		if found = strings.ToLower(gaps.ReplaceAllString(found, "")); !slices.Contains(schemes, found) {
			continue
		}
		b := untilChecksum(linkLetters.FindAllString(strings.ToLower(rests[i+1]), -1), linkEncoding.DecodeString)
		if b == nil {
			b = base64Link(rests[i+1])
		}
		switch {
		case b == nil && body == nil:
			err = ErrDamagedLink
		case body == nil:
			scheme, body, err = found, b, nil
		case b != nil && !bytes.Equal(b, body):
			return "", nil, errTwoLinks
		}
	}
	return scheme, body, err
}

// Visible drops the marks that pasted text brings along, which set its direction or allow a line to break.
func Visible(text string) string {
	return strings.Map(func(r rune) rune {
		if r > unicode.MaxASCII && unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return -1
		}
		return r
	}, text)
}

// untilChecksum joins pieces until they end in their checksum, and returns what precedes that, or nil.
func untilChecksum(pieces []string, decode func(string) ([]byte, error)) []byte {
	var joined strings.Builder
	for _, piece := range pieces {
		joined.WriteString(piece)
		b, err := decode(joined.String())
		if end := len(b) - checksumSize; err == nil && end > 0 {
			if sum := Sum("link", b[:end]); bytes.HasPrefix(sum[:], b[end:]) {
				return b[:end]
			}
		}
	}
	return nil
}
