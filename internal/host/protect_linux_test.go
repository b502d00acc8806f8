package host

import (
	"errors"
	"net/netip"
	"net/url"
	"strings"
	"testing"
)

// Protect refuses here, so nothing is sent.
func TestNoSocketIsUsedUnlessItHasBeenProtected(t *testing.T) {
	refusal, ctx := errors.New("it was not protected"), t.Context()
	h := &Host{VPN: &VPN{
		Protect:     func(uintptr) error { return refusal },
		NameServers: func() []netip.Addr { return []netip.Addr{netip.MustParseAddr("127.0.0.1")} },
	}}
	proxied := &Host{VPN: h.VPN, Proxy: &url.URL{Scheme: "socks5", Host: "127.0.0.1:1"}}
	failure := func(_ any, err error) error { return err }
	for way, err := range map[string]error{
		"Dial":          failure(h.Dial(ctx, "127.0.0.1:1")),
		"Dial by name":  failure(h.Dial(ctx, "front.test.:1")),
		"Dial by proxy": failure(proxied.Dial(ctx, "front.test.:1")),
		"DialResetting": failure(h.DialResetting(ctx, "127.0.0.1:1")),
		"DialTCP":       failure(h.Sockets().DialTCP(ctx, "127.0.0.1:1")),
		"DialUDP":       failure(h.Sockets().DialUDP(ctx, "127.0.0.1:1")),
		"OpenUDP":       failure(h.OpenUDP()),
		"LookupNetIP":   failure(h.LookupNetIP(ctx, "ip", "stun.test.")),
		"Resolver":      failure(h.Resolver().LookupTXT(ctx, "channel.test.")),
	} {
		if err == nil || !strings.Contains(err.Error(), refusal.Error()) {
			t.Errorf("%s: got %v", way, err)
		}
	}
}
