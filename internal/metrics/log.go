package metrics

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"regexp"
	"strings"
)

const scrubbed = "[scrubbed]"

var (
	ipv4 = regexp.MustCompile(`\d{1,3}(\.\d{1,3}){3}(:\d{1,5})?`)
	// maybeIPv6 also matches times of day and the like, which do not parse.
	maybeIPv6 = regexp.MustCompile(`\[[[:xdigit:]:.]*:[[:xdigit:]:.]*(%[^\]\s]+)?\](:\d{1,5})?|[[:xdigit:]]*(:[[:xdigit:]]*){2,}`)
)

// Scrub replaces every IP address in s, with its port.
func Scrub(s string) string {
	return maybeIPv6.ReplaceAllStringFunc(ipv4.ReplaceAllString(s, scrubbed), func(match string) string {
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
type Public string

// Scrubbing returns a handler that passes records on to next without IP
// addresses, and without the value of any attribute named "region". It is the
// second line of defence, mostly against the errors of package net: the first
// is not to log such things.
func Scrubbing(next slog.Handler) slog.Handler { return scrubber{next} }

type scrubber struct{ next slog.Handler }

func (s scrubber) Enabled(ctx context.Context, level slog.Level) bool {
	return s.next.Enabled(ctx, level)
}

func (s scrubber) Handle(ctx context.Context, r slog.Record) error {
	clean := slog.NewRecord(r.Time, r.Level, Scrub(r.Message), r.PC)
	for a := range r.Attrs {
		clean.AddAttrs(scrubAttr(a))
	}
	return s.next.Handle(ctx, clean)
}

func (s scrubber) WithAttrs(attrs []slog.Attr) slog.Handler {
	return scrubber{s.next.WithAttrs(scrubAttrs(attrs))}
}

func (s scrubber) WithGroup(name string) slog.Handler { return scrubber{s.next.WithGroup(name)} }

func scrubAttrs(attrs []slog.Attr) []slog.Attr {
	clean := make([]slog.Attr, len(attrs))
	for i, a := range attrs {
		clean[i] = scrubAttr(a)
	}
	return clean
}

func scrubAttr(a slog.Attr) slog.Attr {
	if a.Key == "region" {
		return slog.String(a.Key, scrubbed)
	}
	switch v := a.Value.Resolve(); v.Kind() {
	case slog.KindGroup:
		return slog.GroupAttrs(a.Key, scrubAttrs(v.Group())...)
	case slog.KindString, slog.KindAny:
		if public, ok := v.Any().(Public); ok {
			return slog.String(a.Key, string(public))
		}
		return slog.String(a.Key, Scrub(fmt.Sprintf("%+v", v.Any())))
	default:
		return slog.Attr{Key: a.Key, Value: v}
	}
}
