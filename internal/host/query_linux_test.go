package host

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host/hosttest"
)

const (
	referral  dnsmessage.RCode = 100 // stands for success with no answer
	noRecords dnsmessage.RCode = 101 // the same, from a server that has looked
	onlyIPv4  dnsmessage.RCode = 102 // the same, unless an IPv4 address is asked for
)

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
			} else if code == onlyIPv4 && m.Questions[0].Type == dnsmessage.TypeA {
				m.RCode, m.Answers[0].Body = 0, &dnsmessage.AResource{A: [4]byte{192, 0, 2, 1}}
			} else if code == noRecords || code == onlyIPv4 {
				m.RCode, m.Answers = 0, nil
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

func networkWith(servers ...netip.Addr) *VPN {
	return &VPN{Protect: func(uintptr) error { return nil }, NameServers: func() []netip.Addr { return servers }}
}

// It asks as package net does, but would never move on.
func TestASilentNameServerDelaysNoEmptyAnswer(t *testing.T) {
	for records, servers := range [][]netip.Addr{
		{startNameServer(t, time.Hour, 0), startNameServer(t, 0, onlyIPv4)},
		{startNameServer(t, 2*nextServerAfter, 0), startNameServer(t, 0, noRecords)}, // The second hides the name.
	} {
		conn, err := (&Host{VPN: networkWith(servers...)}).Resolver().Dial(t.Context(), "udp", servers[0].String()+":53")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Minute))
		m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("site.test."), Type: dnsmessage.TypeAAAA, Class: dnsmessage.ClassINET}}}
		question, _ := m.Pack()
		conn.Write(question)
		answer := make([]byte, maxUDPAnswer)
		if n, err := conn.Read(answer); err != nil {
			t.Errorf("it waited for the silent server: %v", err)
		} else if m.Unpack(answer[:n]) != nil || len(m.Answers) != records {
			t.Errorf("it got %d records, not %d", len(m.Answers), records)
		}
	}
}

// The stub is imitated: like systemd-resolved, it passes a query on from a socket of its own.
func TestALookupThroughAStubLeavesFromTheBoundAddress(t *testing.T) {
	ip := hosttest.Loopback()
	onward, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(startNameServer(t, 0, 0), 53)))
	if err != nil {
		t.Fatal(err)
	}
	defer onward.Close()
	stub, err := net.ListenPacket("udp", ip+":53")
	if err != nil {
		t.Skip("needs port 53:", err)
	}
	defer stub.Close()
	var passedOn atomic.Bool
	go func() {
		for buf := make([]byte, 1500); ; {
			n, from, err := stub.ReadFrom(buf)
			if err != nil {
				return
			}
			passedOn.Store(true)
			onward.Write(buf[:n])
			n, _ = onward.Read(buf)
			stub.WriteTo(buf[:n], from)
		}
	}()
	h := &Host{Bind: netip.MustParseAddr("127.0.0.9"), BindLookups: true, VPN: networkWith(netip.MustParseAddr(ip))}
	h.Resolver().LookupTXT(t.Context(), "site.test.")
	if from := onward.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(); passedOn.Load() && from != h.Bind {
		t.Errorf("the query left from %v, not %v", from, h.Bind)
	}
}
