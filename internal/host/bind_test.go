package host

import (
	"net"
	"net/netip"
	"testing"
)

func TestEachFamilyHasItsOwnBindAddress(t *testing.T) {
	h := &Host{Bind6: netip.MustParseAddr("2001:db8::1")} // The machine lacks it, so whatever heeds it fails.
	for ip, works := range map[string]bool{"127.0.0.1": true, "::1": false} {
		ln, err := net.Listen("tcp", net.JoinHostPort(ip, "0"))
		if err != nil {
			t.Skip(err)
		}
		defer ln.Close()
		targets := []string{ln.Addr().String()}
		if _, port, _ := net.SplitHostPort(targets[0]); works {
			targets = append(targets, "localhost:"+port)
		}
		for _, target := range targets {
			conn, err := h.Dial(t.Context(), target)
			if err == nil {
				conn.Close()
			}
			if works != (err == nil) {
				t.Errorf("%s: got %v", target, err)
			}
		}
	}
}
