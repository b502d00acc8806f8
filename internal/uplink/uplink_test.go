package uplink

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

var (
	contact = record.Contact{Addr: netip.MustParseAddrPort("203.0.113.7:443")}
	link    = Link{Network: record.Hash{1}, Operator: record.Key{2}, Enrollers: []string{"enroller.example:443", "[2001:db8::1]:443"}}
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		&Application{Contact: &contact, Signature: []byte("signature"), Token: []byte("token")},
		&Hello{},
		&Decision{Ingress: Endpoint{Addr: "192.0.2.1:1"}},
		&Attach{Token: []byte("token")},
		&Decision{Outcome: Refused, Reason: "no", Enrollers: link.Enrollers},
		&Status{Rosters: make([]record.Roster, 1), Seats: make([]Seat, 2)},
		&Write{Registration: []byte("raw"), Batch: message.Batch{SealedRequests: make([]message.Addressed, 2)}},
	)
}

func FuzzReceive(f *testing.F) {
	var framed bytes.Buffer
	Send(&framed, &Attach{Token: []byte("token")})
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
