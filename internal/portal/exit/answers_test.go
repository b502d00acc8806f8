package exit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/tunnel"
)

// resolverWith returns a resolver that touches no network. Each of its name servers turns a query into its answer by reply.
func resolverWith(reply func(m *dnsmessage.Message, network string)) *resolver {
	return &resolver{spare: make(chan struct{}, maxSpare), dial: func(_ context.Context, _ netip.Addr, _ *resolverGuard, network, _ string) (net.Conn, error) {
		conn, server := net.Pipe()
		go func() {
			var m dnsmessage.Message
			if query, _ := readMessage(server, network); m.Unpack(query) != nil {
				return
			}
			m.Response = true
			reply(&m, network)
			packed, _ := m.Pack()
			if packed = bytes.ReplaceAll(packed, []byte("first_last"), []byte("first.last")); network == "tcp" {
				packed = append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...)
			}
			server.Write(packed)
		}()
		return conn, nil
	}}
}

func recordsFor(m *dnsmessage.Message, body dnsmessage.ResourceBody) []dnsmessage.Resource {
	return []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}, Body: body}}
}

func TestUnusualAnswersAreUnderstood(t *testing.T) {
	name, public := dnsmessage.MustNewName, netip.MustParseAddr("192.0.2.1")
	inHostsFile(t.Context(), "site.example") // Package net makes a channel at its first use, which must not be in a bubble.
	var referred atomic.Bool
	for what, c := range map[string]struct {
		name      string
		addresses int
		reply     func(m *dnsmessage.Message, network string)
	}{
		"a mailbox with a dot": {"site.example", 0, func(m *dnsmessage.Message, _ string) {
			m.Authorities = recordsFor(m, &dnsmessage.SOAResource{NS: name("ns.example."), MBox: name("first_last.example.")})
		}},
		"a referral": {"site.example", 1, func(m *dnsmessage.Message, _ string) {
			if referred.Swap(true) {
				m.Answers = recordsFor(m, &dnsmessage.AResource{A: public.As4()})
			} else {
				m.Authorities = recordsFor(m, &dnsmessage.NSResource{NS: name("ns.example.")})
			}
		}},
		"a long one": {"site.example", 301, func(m *dnsmessage.Message, network string) {
			if m.Truncated = network == "udp"; !m.Truncated {
				m.Answers = slices.Repeat(recordsFor(m, &dnsmessage.AResource{A: public.As4()}), 301)
			}
		}},
		"a neighbour at Amazon": {"ec2-192-0-2-1.compute-1.amazonaws.com", 1, func(m *dnsmessage.Message, _ string) {
			m.Answers = recordsFor(m, &dnsmessage.AResource{A: [4]byte{10, 0, 0, 1}})
		}},
	} {
		t.Run(what, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ips, err := resolverWith(c.reply).resolve(t.Context(), c.name, dnsmessage.TypeA)
				if err != nil || !slices.Equal(ips, slices.Repeat([]netip.Addr{public}, c.addresses)) {
					t.Errorf("got %v, %v", ips, err)
				}
			})
		})
	}
}

func TestHintsShowNoPrivateAddress(t *testing.T) {
	for hint, shown := range map[string]bool{"192.0.2.1": true, "2001:db8::1": true, "10.1.2.3": false, "fd00::1": false} {
		ip, key, https := netip.MustParseAddr(hint), dnsmessage.SVCParamIPv4Hint, new(dnsmessage.HTTPSResource)
		if ip.Is6() {
			key = dnsmessage.SVCParamIPv6Hint
		}
		https.SetParam(key, ip.AsSlice())
		for _, body := range []dnsmessage.ResourceBody{https, &https.SVCBResource} {
			query := &dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("site.example."), Type: dnsmessage.TypeHTTPS, Class: dnsmessage.ClassINET}}}
			e := exitWith(nil, nil)
			e.ask = func(context.Context, dnsmessage.Question, bool) (*dnsmessage.Message, error) {
				return &dnsmessage.Message{Answers: recordsFor(query, body)}, nil
			}
			if got := e.answer(t.Context(), query).Answers; (len(got) > 0) != shown {
				t.Errorf("%s in a %T is shown: %v", hint, body, !shown)
			}
		}
	}
}

// The hosts file would drop the second dot, after the list of denied names had missed it.
func TestANameWithAnEmptyLabelIsRefused(t *testing.T) {
	e := exitWith(map[string][]netip.Addr{"shop.example.": {netip.MustParseAddr("192.0.2.1")}}, func(context.Context, string) (net.Conn, error) { return nil, nil })
	e.policy = denying((*Denied).AddSite, "shop.example")
	for _, target := range []string{"shop.example..:80", "shop.example。。:80"} {
		if _, err := e.Open(t.Context(), target); !errors.Is(err, tunnel.ErrNotAllowed) {
			t.Errorf("%s: got %v", target, err)
		}
	}
}
