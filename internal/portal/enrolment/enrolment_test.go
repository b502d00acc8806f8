package enrolment

import (
	"bytes"
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

var contact = record.Contact{Addr: netip.MustParseAddrPort("203.0.113.7:443")}

func FuzzToken(f *testing.F) {
	o, relay := NewOperator(record.Seed{1}).Tokens, record.Key{2}
	token := o.Seal(relay, contact)
	if len(token) > message.MaxToken {
		f.Fatalf("a token has %d bytes", len(token))
	}
	f.Add(token)
	f.Add(o.Seal(record.Key{3}, contact))
	f.Add(NewOperator(record.Seed{4}).Tokens.Seal(relay, contact))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, ok := o.Open(relay, b); ok != bytes.Equal(b, token) || ok && got != contact {
			t.Errorf("%x opens as %v, %v", b, got, ok)
		}
	})
}

func TestTags(t *testing.T) {
	for _, c := range []struct {
		a, b                     string
		shared                   bool
		address, prefix, network bool // are the same
	}{
		{"9.1.1.1:443", "9.1.1.1:80", false, true, true, true},
		{"9.1.1.1:443", "[::ffff:9.1.1.1]:80", false, true, true, true},
		{"9.1.1.1:443", "9.1.1.2:443", false, false, true, true},
		{"9.1.1.1:443", "9.1.2.1:443", false, false, false, true},
		{"9.1.1.1:443", "9.2.1.1:443", false, false, false, false},
		{"127.1.1.1:443", "127.1.1.1:80", false, true, true, true},
		{"[2001:db8:1:1::1]:443", "[2001:db8:1:1::2]:443", false, true, true, true},
		{"[2001:db8:1:1::1]:443", "[2001:db8:1:2::1]:443", false, false, true, true},
		{"[2001:db8:1:1::1]:443", "[2001:db8:2:1::1]:443", false, false, false, true},
		{"9.1.1.1:443", "9.1.1.1:80", true, false, false, false},
	} {
		p := record.Params{Prefix4: 24, Prefix6: 48, SharedHosts: c.shared}
		tags := func(portal byte, text string) control.Tags {
			addr := netip.MustParseAddrPort(text)
			return Tags(record.Seed{portal}, p, addr, record.Digest(Host(p, addr)))
		}
		a, b := tags(1, c.a), tags(1, c.b)
		if (a.Address == b.Address) != c.address || (a.Prefix == b.Prefix) != c.prefix || (a.WidePrefix == b.WidePrefix) != c.network {
			t.Errorf("%+v: the tags are %x and %x", c, a, b)
		}
		sibling := tags(2, c.a)
		if a.Prefix == sibling.Prefix || a.WidePrefix == sibling.WidePrefix {
			t.Errorf("two portals give %s the same tag", c.a)
		}
	}
}
