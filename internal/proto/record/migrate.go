package record

import (
	"encoding/base64"
	"regexp"
)

var base64Letters = regexp.MustCompile(`[A-Za-z0-9]+|[-_]`)

// base64Link reads the links of revision 2, whose letters' case matters.
func base64Link(text string) []byte {
	return untilChecksum(base64Letters.FindAllString(text, -1), base64.RawURLEncoding.DecodeString)
}
