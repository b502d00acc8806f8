package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

func TestExitPolicy(t *testing.T) {
	const silent = "silent" // neither refused nor dialed
	loopback := Policy{Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}}
	ownGateway := Policy{AllowPorts: []netip.AddrPort{netip.MustParseAddrPort("8.0.0.2:443")}}
	bridge := Policy{Bridge: "127.0.0.1:9001"}
	names := map[string][]netip.Addr{
		"inside.example":     {netip.MustParseAddr("192.168.1.1")},
		"ipv4only.arpa":      {netip.MustParseAddr("2001:db8:64::192.0.0.170"), netip.MustParseAddr("2001:db8:65:0:c0:0:aa00:0")},
		"dns64.example":      {netip.MustParseAddr("2001:db8:64::10.0.0.1"), netip.MustParseAddr("64:ff9b::127.0.0.1")},
		"xn--fa-hia.example": {netip.MustParseAddr("2606:4700::1")},
		"-a_b-.example":      {netip.MustParseAddr("1.1.1.1")},
		"own.example":        {netip.MustParseAddr("8.0.0.2")},
		"mixed.example":      {netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("1.1.1.1")},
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
		{target: "1.1.1.1:9720"}, // Bug 4385.
		{target: "mixed.example:9724"},
		{target: "1.1.1.1:9725", want: "1.1.1.1:9725"},
		{target: "MIXED.Example.:80", want: "1.1.1.1:80"},
		{target: "Faß。example:80", want: "[2606:4700::1]:80"},
		{target: "-a_b-.example:80", want: "1.1.1.1:80"},
		{target: "[[2606:4700::1]]:80", want: "[2606:4700::1]:80"},
		{target: "16843009:80", want: "1.1.1.1:80"},
		{target: "0X1.010.257.:80", want: "1.8.1.1:80"},
		{target: "[64:ff9b::1.1.1.1]:80", want: "1.1.1.1:80"},
		{target: "0x7f.1:80"},
		{target: "１２７。0。0。1:80"},
		{target: "a b.example:80"},
		{target: ":80"},
		{target: "dns64.example:80"},
		{target: "[2001:db8:65:0:a:0:100:7]:80"},
		{target: "[::ffff:0:10.0.0.1]:80"},
		{target: "[64:ff9b::8.0.0.2]:80", want: silent},
		{target: "[2001:db8:64::8.0.0.2]:80", want: silent},
		{target: "[::ffff:8.0.0.2]:80", want: silent},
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
		{denying((*Denied).AddPorts, "25"), "1.1.1.1:25", ""},
		{denying((*Denied).AddPorts, "81-89"), "1.1.1.1:89", ""},
		{denying((*Denied).AddPorts, "81-89"), "1.1.1.1:80", "1.1.1.1:80"},
		{denying((*Denied).AddSite, "1.1.1.9/24"), "mixed.example:80", ""},
		{denying((*Denied).AddSite, "::ffff:1.1.1.1"), "[64:ff9b::1.1.1.1]:80", ""},
		{denying((*Denied).AddSite, "1.1.1.1"), "16843009:80", ""},
		{denying((*Denied).AddSite, "2606:4700::/32"), "[2606:4700::1]:80", ""},
		{denying((*Denied).AddSite, "*.Example."), "MIXED.example.:80", ""},
		{denying((*Denied).AddSite, "faß.example"), "Faß。example:80", ""},
		{denying((*Denied).AddSite, "xed.example", "a.mixed.example", "1.1.1.2"), "mixed.example:80", "1.1.1.1:80"},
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
			e := exitWith(names, func(_ context.Context, addr string) (net.Conn, error) { got = addr; return nil, nil })
			e.policy, e.isGateway = c.policy, func(target string) bool { return slices.Contains(gateways, target) }
			if _, err := e.Open(t.Context(), c.target); err != nil && !errors.Is(err, tunnel.ErrNotAllowed) {
				got = silent
			}
			if got != c.want {
				t.Errorf("%+v, %s: got %q, want %q", c.policy, c.target, got, c.want)
			}

			// UDP has the same policy. A silent address gives no error at all, as one that does not answer.
			got, e.first.dialUDP, e.first.dial = "", e.first.dial, nil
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

// exitWith returns an Exit that touches no network.
func exitWith(names map[string][]netip.Addr, dial func(context.Context, string) (net.Conn, error)) *Exit {
	from := &egress{dial: dial}
	return &Exit{
		own: []netip.Prefix{netip.MustParsePrefix("8.0.0.2/32")}, first: from, v4: from, v6: from, spare: make(chan struct{}, maxSpare), names: new(silence),
		machine: func(netip.Addr) (bool, error) { return false, nil }, // The real one may have an address that a test gives a site.
		resolve: func(_ context.Context, name string, family dnsmessage.Type) ([]netip.Addr, error) {
			return slices.DeleteFunc(slices.Clone(names[name]), func(ip netip.Addr) bool { return ip.Is4() != (family == dnsmessage.TypeA) }), nil
		},
	}
}

// Addresses that end in 1 work, those that end in 2 refuse, and the rest are silent.
func TestASiteIsReachedWithNoNeedlessWait(t *testing.T) {
	for _, c := range []struct {
		addresses  string
		unanswered dnsmessage.Type
		noSpare    bool
		within     time.Duration
	}{
		{addresses: "2001:db8::1"},
		{addresses: "192.0.2.1", unanswered: dnsmessage.TypeAAAA},
		{addresses: "2001:db8::1", unanswered: dnsmessage.TypeA},
		{addresses: strings.Repeat("192.0.2.2 ", 20) + "192.0.2.1"},
		{addresses: "192.0.2.3 192.0.2.1", within: attemptGap},
		{addresses: strings.Repeat("2001:db8::3 ", 8) + "192.0.2.1", within: attemptGap},
		{addresses: strings.Repeat("192.0.2.3 ", 8) + "2001:db8::1", within: attemptGap},
		{addresses: strings.Repeat("192.0.2.3 ", 8) + "192.0.2.1", within: 2 * fairChance},
		{addresses: "192.0.2.3 192.0.2.1", noSpare: true, within: fairChance},
	} {
		synctest.Test(t, func(t *testing.T) {
			var ips []netip.Addr
			for ip := range strings.FieldsSeq(c.addresses) {
				ips = append(ips, netip.MustParseAddr(ip))
			}
			e := exitWith(map[string][]netip.Addr{"site.example": ips}, func(ctx context.Context, addr string) (net.Conn, error) {
				switch netip.MustParseAddrPort(addr).Addr().As16()[15] {
				case 1:
					return nil, nil
				case 2:
					return nil, syscall.ECONNREFUSED
				}
				<-ctx.Done()
				return nil, ctx.Err()
			})
			resolve := e.resolve
			e.resolve = func(ctx context.Context, name string, family dnsmessage.Type) ([]netip.Addr, error) {
				if family == c.unanswered {
					<-ctx.Done()
				}
				return resolve(ctx, name, family)
			}
			if c.noSpare {
				e.spare = nil
			}
			began := time.Now()
			if _, err := e.Open(t.Context(), "site.example:80"); err != nil || time.Since(began) > c.within || len(e.spare) > 0 {
				t.Errorf("%+v: got %v after %v, and %d spare sockets are held", c, err, time.Since(began), len(e.spare))
			}
		})
	}
}

func TestAnEgressOnIPv6ReachesIPv4ThroughNAT64(t *testing.T) {
	var got string
	e := exitWith(map[string][]netip.Addr{"ipv4only.arpa": {wellKnownTranslator}}, func(_ context.Context, addr string) (net.Conn, error) { got = addr; return nil, nil })
	e.v4 = nil
	if e.Open(t.Context(), "192.0.2.1:80"); got != "[64:ff9b::c000:201]:80" {
		t.Errorf("it dialled %q", got)
	}
}

func TestTheDefaultAddressIsNotUsedBesideASecretIngress(t *testing.T) {
	egress := netip.MustParseAddr("192.0.2.1")
	for ingress, used := range map[string]bool{"192.0.2.1:1": true, "198.51.100.1:1": false, "[2001:db8::1]:1": false} {
		if e := New(Config{Host: new(host.Host), Egress: egress, Ingress: netip.MustParseAddrPort(ingress)}); (e.v6 != nil) != used {
			t.Errorf("with the ingress at %s, IPv6 is used: %v", ingress, !used)
		}
	}
}

func TestAnswersShowNothingOfTheOperatorsNetwork(t *testing.T) {
	for _, c := range []struct {
		name      string
		kind      dnsmessage.Type
		owner, ip string // of the record that the name server gives
		shown     bool
	}{
		{"site.example.", dnsmessage.TypeA, "site.example.", "192.0.2.1", true},
		{"guess.example.", dnsmessage.TypeA, "guess.example.", "8.0.0.2", true}, // or a client could find the ingress by guessing
		{"db.example.", dnsmessage.TypeA, "db.example.", "10.0.0.1", false},
		{"_outbound.", dnsmessage.TypeA, "_outbound.", "8.0.0.2", false},
		{"Portal.LOCAL.", dnsmessage.TypeA, "portal.local.", "8.0.0.2", false},
		{"alias.example.", dnsmessage.TypeA, "portal.", "8.0.0.2", false},
		{"alias.example.", dnsmessage.TypePTR, "site.example.", "192.0.2.1", false},
		{"site.example.", dnsmessage.TypeAXFR, "site.example.", "192.0.2.1", false},
	} {
		e := exitWith(nil, nil)
		e.ask = func(context.Context, dnsmessage.Question, bool) (*dnsmessage.Message, error) {
			return &dnsmessage.Message{Answers: []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName(c.owner), Type: dnsmessage.TypeA},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(c.ip).As4()},
			}}}, nil
		}
		query := &dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(c.name), Type: c.kind, Class: dnsmessage.ClassINET}}}
		if got := e.answer(t.Context(), query).Answers; (len(got) > 0) != c.shown {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
