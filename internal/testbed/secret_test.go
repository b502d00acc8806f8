package testbed_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/uplink"
)

// attachCopy volunteers at every portal with all of a contact but its address and its key. It answers each call with a false receipt.
func attachCopy(w *testbed.World, contact record.Contact) {
	check := func(err error) {
		if w.T.Helper(); err != nil {
			w.T.Fatal(err)
		}
	}
	ctx, h, self := w.T.Context(), w.Net.Host("10.250.0.1"), record.NewSeed().Signer()
	network, operator := w.Network().ID(), w.Network().Roster().Portals[0].Operator
	contact.Addr, contact.Public = netip.MustParseAddrPort("10.250.0.1:443"), self.Key()
	a := &uplink.Application{Contact: &contact, Signature: ed25519.Sign(self.Private(), uplink.ListenerProof(operator, self.Key(), contact))}
	for _, portal := range w.Portals {
		var d, welcome uplink.Decision
		for range 2 {
			conn, err := uplink.Dial(ctx, h, uplink.Enroller(network, operator, portal.Addr.String()), self, time.Now())
			check(err)
			check(uplink.Exchange(ctx, conn, a, &d))
			if conn.Close(); d.Outcome == uplink.Solve {
				a.Puzzle = d.Puzzle
				a.Solution, err = puzzle.Solve(ctx, d.Puzzle[:], d.Price)
				check(err)
			}
		}
		conn, err := uplink.Dial(ctx, h, d.Ingress, self, d.ForIngress())
		check(err)
		check(uplink.Exchange(ctx, conn, &uplink.Attach{Token: d.Token}, &welcome))
		check(uplink.Send(conn, new(self.Sign(message.Consent(network, welcome.Portal)))))
		u, err := uplink.RelayEnd(conn, uplink.Shape(self))
		check(err)
		w.T.Cleanup(u.Close)
		go func() {
			for stream, err := u.Accept(); err == nil; stream, err = u.Accept() {
				if purpose, _ := uplink.ReadPurpose(stream); purpose == uplink.Punch {
					uplink.Receive(stream, new(uplink.Ring), uplink.MaxHello)
					uplink.Send(stream, new(uplink.Rung))
				}
				stream.Close()
			}
		}()
	}
}

func TestAVolunteerWithARelaysSecretGetsNoneOfItsCalls(t *testing.T) {
	t.Parallel()
	testbed.Run(t, behindNAT, func(w *testbed.World) {
		p := w.People[0]
		w.Delay(20*time.Millisecond, p.Relay()) // The copy's receipts would come first.
		attachCopy(w, p.Wallet().Relays[0].Contact)
		p.Open()
		p.AwaitRelay(5 * time.Second)
		time.Sleep(100 * time.Second)
		w.Expect(testbed.Cost{})
	})
}

func TestAUserCannotWriteItsRelaysBeacons(t *testing.T) {
	t.Parallel()
	var hosts sync.Map
	plan := behindNAT
	plan.Relay = func(i int, cfg *relay.Config) { hosts.Store(i, cfg.Host) }
	testbed.Run(t, plan, func(w *testbed.World) {
		p := w.People[0]
		neighbour, _ := hosts.Load(p.Relay().Index)
		tomorrow := binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(24*time.Hour).UnixNano()))
		for _, portal := range w.Portals {
			conn, err := neighbour.(*host.Host).DialUDPFunc(w.T.Context(), netip.AddrPortFrom(portal.Addr.Addr(), 8443).String())
			if err != nil {
				w.T.Fatal(err)
			}
			conn.Write(carrier.Secret(p.Wallet().Relays[0].Contact.Secret).Box("a beacon").Seal(nil, tomorrow, nil))
			conn.Close()
		}
		p.Open()
		p.AwaitRelay(5 * time.Second)
		w.Expect(testbed.Cost{})
	})
}
