package calls

import (
	"context"
	"encoding/binary"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/uplink"
)

var contact = record.Contact{Addr: netip.MustParseAddrPort("192.0.2.9:5000"), Secret: record.Seed{1}}

var noTag = string(make([]byte, len(punch.Tag{})))

var beaconKey = record.Seed{3}

func TestOnlyTheRelaysOwnNewBeaconMovesItsPort(t *testing.T) {
	beacon := func(secret record.Seed, sent uint64) []byte {
		return carrier.Secret(secret).Box("a beacon").Seal(nil, binary.BigEndian.AppendUint64(nil, sent), nil)
	}
	e := NewExchange(nil, nil)
	e.Attach(contact, beaconKey, nil)
	for _, c := range []struct {
		what, from string
		datagram   []byte
		port       uint16
	}{
		{"a stranger's", "192.0.2.9:1", beacon(record.Seed{2}, 9), 5000},
		{"a user's", "192.0.2.9:1", beacon(contact.Secret, 9), 5000},
		{"its own", "192.0.2.9:2", beacon(beaconKey, 5), 2},
		{"a replay", "192.0.2.9:3", beacon(beaconKey, 5), 2},
		{"one that was sent on from elsewhere", "192.0.2.8:4", beacon(beaconKey, 6), 2},
		{"its next", "192.0.2.9:5", beacon(beaconKey, 6), 5},
	} {
		if e.hear(c.datagram, netip.MustParseAddrPort(c.from)); e.Present(contact).Addr.Port() != c.port {
			t.Errorf("after %s it is at %v", c.what, e.Present(contact).Addr)
		}
	}
}

func TestOneGatewayCannotCrowdTheOthersFromARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := NewExchange(nil, nil)
		e.Attach(contact, beaconKey, func(ctx context.Context, ring *uplink.Ring) (uplink.Rung, error) {
			if ring.Sealed[0] == 0 {
				<-ctx.Done()
			}
			return uplink.Rung{}, ctx.Err()
		})
		r, port := e.attachedAs(contact)
		for range 2 * maxPerGateway {
			go e.pass(t.Context(), "hostile", r, &message.Call{}, port)
		}
		synctest.Wait()
		if _, err := e.pass(t.Context(), "honest", r, &message.Call{Proof: [16]byte{1}, Sealed: message.SealedCall{1}}, port); err != nil || r.ringing.Add(noTag+"hostile", 0) != maxPerGateway {
			t.Errorf("%v, beside %d hostile calls", err, r.ringing.Add(noTag+"hostile", 0))
		}
	})
}

func TestThePortalsFirstCallAwaitsTheFirstBeacon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, call := NewExchange(nil, nil), new(punch.Call)
		e.Attach(contact, beaconKey, func(_ context.Context, ring *uplink.Ring) (uplink.Rung, error) {
			return uplink.Rung{Receipt: message.Receipt{Port: ring.Port}}, nil
		})
		time.AfterFunc(firstBeaconWait/2, func() {
			e.hear(carrier.Secret(beaconKey).Box("a beacon").Seal(nil, make([]byte, 8), nil), netip.MustParseAddrPort("192.0.2.9:2"))
		})
		if r, err := e.SendTo(contact)(t.Context(), call); err != nil || r.Port != 2 {
			t.Errorf("it dials port %d: %v", r.Port, err)
		}
	})
}

func TestAPassGetsPastAFloodAndAGatewayThatStripsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := NewExchange(nil, func(call *message.Call) (pass.Serial, error) { return pass.Serial{call.Pass[0]}, nil })
		var tags []punch.Tag
		e.Attach(contact, beaconKey, func(ctx context.Context, ring *uplink.Ring) (uplink.Rung, error) {
			if ring.Sealed[0] == 0 {
				<-ctx.Done()
			} else {
				tags = append(tags, ring.Tag)
			}
			return uplink.Rung{Crowded: ring.Tag == punch.Tag{}}, ctx.Err()
		})
		r, port := e.attachedAs(contact)
		for i := range 4 * maxPerGateway {
			go e.pass(t.Context(), "honest", r, &message.Call{Proof: [16]byte{0, byte(i), byte(i >> 8)}, Pass: make([]byte, i%2)}, port)
		}
		time.Sleep(time.Second)
		call := message.Call{Proof: [16]byte{1}, Sealed: message.SealedCall{1}}
		if _, err := e.pass(t.Context(), "hostile", r, &call, port); err != punch.ErrCrowded {
			t.Fatalf("with no pass it gets %v", err)
		}
		for range 2 {
			call.Pass = []byte{1}
			if _, err := e.pass(t.Context(), "honest", r, &call, port); err != nil {
				t.Fatalf("with one it gets %v", err)
			}
			call.Proof[0]++
			time.Sleep(tagLife)
		}
		if len(tags) != 3 || tags[1] == tags[2] {
			t.Errorf("the relay saw the tags %x", tags)
		}
	})
}
