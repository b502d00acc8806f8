package metrics

import (
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

const scrubbed = "[scrubbed]"

var (
	ipv4 = regexp.MustCompile(`\d{1,3}(\.\d{1,3}){3}(:\d{1,5})?`)
	// maybeIPv6 also matches times of day and the like, which do not parse.
	maybeIPv6 = regexp.MustCompile(`\[[[:xdigit:]:.]*:[[:xdigit:]:.]*(%[^\]\s]+)?\](:\d{1,5})?|[[:xdigit:]]*(:[[:xdigit:]]*){2,}`)
)

// Scrub replaces every link and password in s, and every IP address with its port.
func Scrub(s string) string {
	return maybeIPv6.ReplaceAllStringFunc(ipv4.ReplaceAllString(HideSecrets(s), scrubbed), func(match string) string {
		if holdsIPv6(match) {
			return scrubbed
		}
		return match
	})
}

// holdsIPv6 allows for what errors put around an address: brackets, a port, or
// a word and a colon.
func holdsIPv6(s string) bool {
	s, _, _ = strings.Cut(strings.TrimPrefix(s, "["), "]")
	_, err := netip.ParseAddr(s)
	return err == nil || strings.Contains(s, "::") || strings.Count(s, ":") >= 7
}

// Public marks a log value that must not be scrubbed, such as a gateway's own
// address. Never use it for the address of a client, a relay or an ingress.
// As the error of a health check, it is shown as it is.
type Public string

func (p Public) Error() string { return string(p) }

// ScrubAttr is for [slog.HandlerOptions.ReplaceAttr], which is given the message too.
// It takes out IP addresses, and the value of any attribute named "region". It is the
// second line of defence, mostly against the errors of package net: the first
// is not to log such things.
func ScrubAttr(groups []string, a slog.Attr) slog.Attr {
	if a.Key == "region" || slices.Contains(groups, "region") {
		return slog.String(a.Key, scrubbed)
	}
	if public, ok := a.Value.Any().(Public); ok {
		return slog.String(a.Key, HideSecrets(string(public)))
	}
	if kind := a.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		return slog.String(a.Key, Scrub(fmt.Sprintf("%+v", a.Value.Any())))
	}
	return a
}
