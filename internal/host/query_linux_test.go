package host

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host/hosttest"
)

const referral dnsmessage.RCode = 100 // stands for success with no answer

// startNameServer starts one that gives every query this code after a delay.
func startNameServer(t *testing.T, delay time.Duration, code dnsmessage.RCode) netip.Addr {
	ip := hosttest.Loopback()
	socket, err := net.ListenPacket("udp", ip+":53")
	if err != nil {
		t.Skip("needs port 53:", err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		for buf := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := socket.ReadFrom(buf)
			if err != nil || m.Unpack(buf[:n]) != nil || !Sleep(t.Context(), delay) {
				return
			}
			m.Response, m.RecursionAvailable, m.RCode = true, true, code
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.TXTResource{TXT: []string{"here"}}}}
			if code == referral {
				m.RCode, m.RecursionAvailable, m.Answers = 0, false, nil
			}
			answer, _ := m.Pack()
			socket.WriteTo(answer, from)
		}
	}()
	return netip.MustParseAddr(ip)
}

func TestASilentNameServerDoesNotHideTheNext(t *testing.T) {
	for name, servers := range map[string][]netip.Addr{
		"silent, then sound":   {startNameServer(t, time.Hour, 0), startNameServer(t, 0, 0)},
		"slow, then refusing":  {startNameServer(t, 2*nextServerAfter, 0), startNameServer(t, 0, dnsmessage.RCodeRefused)},
		"slow, then lame":      {startNameServer(t, 2*nextServerAfter, 0), startNameServer(t, 0, referral)},
		"refusing, then sound": {startNameServer(t, 0, dnsmessage.RCodeRefused), startNameServer(t, 0, 0)},
	} {
		h := &Host{VPN: &VPN{Protect: func(uintptr) error { return nil }, NameServers: func() []netip.Addr { return servers }}}
		ctx, cancel := context.WithTimeout(t.Context(), 4900*time.Millisecond) // Package net would move on after 5 s.
		if texts, err := h.Resolver().LookupTXT(ctx, "site.test."); len(texts) != 1 {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}
