package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/tunnel"
)

func TestExitPolicy(t *testing.T) {
	const silent = "silent" // neither refused nor dialed
	loopback := Policy{Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}
	ownGateway := Policy{AllowPorts: []netip.AddrPort{netip.MustParseAddrPort("8.0.0.2:443")}}
	bridge := Policy{Bridge: "127.0.0.1:9001"}
	names := map[string][]netip.Addr{
		"inside.example": {netip.MustParseAddr("192.168.1.1")},
		"own.example":    {netip.MustParseAddr("8.0.0.2")},
		"mixed.example":  {netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("1.1.1.1")},
	}
	gateways := []string{"10.0.0.9:443", "inside.example:443", "mixed.example:443", "own.example:443"}
	for _, c := range []struct {
		policy       Policy
		target, want string
	}{
		{target: "1.1.1.1:443", want: "1.1.1.1:443"},
		{target: "[2606:4700::1]:443", want: "[2606:4700::1]:443"},
		{target: "mixed.example:80", want: "1.1.1.1:80"},
		{target: "inside.example:80"},
		{target: "127.0.0.1:80"},
		{target: "0.0.0.0:80"},
		{target: "169.254.169.254:80"},
		{target: "168.63.129.16:80"},
		{target: "100.64.0.1:80"},
		{target: "224.0.0.1:80"},
		{target: "[::1]:80"},
		{target: "[fe80::1%eth0]:80"},
		{target: "[::ffff:10.0.0.1]:80"},
		{target: "[64:ff9b::a00:1]:80"},
		{target: "[2002:a00:1::]:80"},
		{target: "1.1.1.1:0"},
		{target: "1.1.1.1:http"},
		{target: "no port"},
		{target: "8.0.0.2:9000", want: silent},
		{target: "10.0.0.9:443"},
		{target: "inside.example:443"},
		{target: "own.example:443", want: silent},
		{Policy{DenyPorts: []uint16{25}}, "1.1.1.1:25", ""},
		{loopback, "127.0.0.1:80", "127.0.0.1:80"},
		{ownGateway, "8.0.0.2:443", "8.0.0.2:443"},
		{ownGateway, "8.0.0.2:22", silent},
		{loopback, "10.0.0.1:80", ""},
		{bridge, "1.1.1.1:443", "127.0.0.1:9001"},
		{bridge, "mixed.example:443", "1.1.1.1:443"},
		{bridge, "inside.example:443", ""},
		{bridge, "10.0.0.9:443", ""},
		{Policy{Bridge: bridge.Bridge, Allow: []netip.Prefix{netip.MustParsePrefix("10.0.0.9/32")}}, "10.0.0.9:443", "10.0.0.9:443"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var got string
			e := &Exit{
				policy:    c.policy,
				own:       []netip.Addr{netip.MustParseAddr("8.0.0.2")},
				isGateway: func(target string) bool { return slices.Contains(gateways, target) },
				resolve: func(ctx context.Context, name string) ([]netip.Addr, error) {
					if ips, ok := names[name]; ok {
						return ips, nil
					}
					return []netip.Addr{netip.MustParseAddr(name)}, nil
				},
				dial: func(_ context.Context, addr string) (net.Conn, error) { got = addr; return nil, nil },
			}
			if _, err := e.Open(t.Context(), c.target); err != nil && !errors.Is(err, tunnel.ErrNotAllowed) {
				got = silent
			}
			if got != c.want {
				t.Errorf("%+v, %s: got %q, want %q", c.policy, c.target, got, c.want)
			}

			// UDP has the same policy. A silent address gives no error at all, as one that does not answer.
			got, e.dialUDP, e.dial = "", e.dial, nil
			if conn, _ := e.OpenUDP(t.Context(), c.target); conn != nil {
				if _, err := conn.Write([]byte{0}); err == nil {
					got = silent
				}
				conn.Close()
			}
			if c.policy.Bridge != "" {
				c.want = ""
			}
			if got != c.want {
				t.Errorf("%+v, %s over UDP: got %q, want %q", c.policy, c.target, got, c.want)
			}
		})
	}
}
