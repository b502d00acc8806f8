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
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/uplink"
)

var contact = record.Contact{Addr: netip.MustParseAddrPort("192.0.2.9:5000"), Secret: record.Seed{1}}

var beaconKey = record.Seed{3}

func TestOnlyTheRelaysOwnNewBeaconMovesItsPort(t *testing.T) {
	beacon := func(secret record.Seed, sent uint64) []byte {
		return carrier.Secret(secret).Box("a beacon").Seal(nil, binary.BigEndian.AppendUint64(nil, sent), nil)
	}
	e := NewExchange(nil)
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
		e := NewExchange(nil)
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
		if _, err := e.pass(t.Context(), "honest", r, &message.Call{Proof: [16]byte{1}, Sealed: message.SealedCall{1}}, port); err != nil || r.ringing.Add("hostile", 0) != maxPerGateway {
			t.Errorf("%v, beside %d hostile calls", err, r.ringing.Add("hostile", 0))
		}
	})
}

func TestThePortalsFirstCallAwaitsTheFirstBeacon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, call := NewExchange(nil), new(punch.Call)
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
