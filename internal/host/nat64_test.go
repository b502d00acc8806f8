package host

import (
	"net/netip"
	"testing"
)

// The results are those of RFC 6052, section 2.4.
func TestEveryLengthOfNAT64PrefixIsFound(t *testing.T) {
	for example, want := range map[string]string{
		"2001:db8:c000:aa::":            "2001:db8:c000:221::",
		"2001:db8:1c0:0:ab::":           "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:aa00::":    "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:aa::":       "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0":  "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::192.0.0.170": "2001:db8:122:344::c000:221",
		"2001:db8::1":                   "invalid IP",
		"::ffff:192.0.0.170":            "invalid IP",
	} {
		if got, _ := Translate(netip.MustParseAddr("192.0.2.33"), netip.MustParseAddr(example)); got.String() != want {
			t.Errorf("by %s it is %v, not %s", example, got, want)
		}
	}
}
