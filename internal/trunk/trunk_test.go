package trunk

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire/wiretest"
)

var (
	contact = record.Contact{Addr: netip.MustParseAddrPort("203.0.113.7:443")}
	link    = Link{Network: record.Hash{1}, Operator: record.Key{2}, Desks: []string{"desk.example:443", "[2001:db8::1]:443"}}
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		&Application{Contact: &contact, Signature: []byte("signature"), Ticket: []byte("ticket")},
		&Hello{},
		&Decision{Ingress: Endpoint{Addr: "192.0.2.1:1"}},
		&Attach{Ticket: []byte("ticket")},
		&Decision{Outcome: Refused, Reason: "no", Desks: link.Desks},
		&Briefing{Rosters: make([]record.Roster, 1), Seats: make([]Seat, 2)},
		&Write{Registration: []byte("raw"), Batch: message.Batch{Parcels: make([]message.Addressed, 2)}},
	)
}

func FuzzReceive(f *testing.F) {
	var framed bytes.Buffer
	Send(&framed, &Attach{Ticket: []byte("ticket")})
	f.Add(framed.Bytes())
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, b []byte) {
		var a Attach
		if Receive(bytes.NewReader(b), &a, MaxHello) != nil {
			return
		}
		var again bytes.Buffer
		if Send(&again, &a); !bytes.HasPrefix(b, again.Bytes()) {
			t.Errorf("%x was read as %x", b, again.Bytes())
		}
	})
}

func FuzzParseLink(f *testing.F) {
	if got, err := ParseLink(link.String() + "\n"); err != nil || !reflect.DeepEqual(got, link) {
		f.Fatalf("got %v, %v", got, err)
	}
	f.Add(link.String())
	f.Add(Link{}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if l, err := ParseLink(text); err == nil && l.Validate() != nil {
			t.Errorf("accepted %q", text)
		}
	})
}

func FuzzTicket(f *testing.F) {
	o, relay := NewOperator(record.Seed{1}).Tickets, record.Key{2}
	ticket := o.Seal(relay, contact)
	if len(ticket) > message.MaxTicket {
		f.Fatalf("a ticket has %d bytes", len(ticket))
	}
	f.Add(ticket)
	f.Add(o.Seal(record.Key{3}, contact))
	f.Add(NewOperator(record.Seed{4}).Tickets.Seal(relay, contact))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, ok := o.Open(relay, b); ok != bytes.Equal(b, ticket) || ok && got != contact {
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
		tags := func(portal byte, text string) message.Tags {
			addr := netip.MustParseAddrPort(text)
			return Tags(record.Seed{portal}, p, addr, record.Digest(Host(p, addr)))
		}
		a, b := tags(1, c.a), tags(1, c.b)
		if (a.Address == b.Address) != c.address || (a.Prefix == b.Prefix) != c.prefix || (a.Network == b.Network) != c.network {
			t.Errorf("%+v: the tags are %x and %x", c, a, b)
		}
		sibling := tags(2, c.a)
		if a.Prefix == sibling.Prefix || a.Network == sibling.Network {
			t.Errorf("two portals give %s the same tag", c.a)
		}
	}
}
