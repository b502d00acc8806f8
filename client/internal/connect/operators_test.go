package connect_test

import (
	"slices"
	"testing"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/bulletin"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

func TestAPrivateLinkWithANewOperatorNeedsNoFront(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, heir := newWorld(t), recordtest.Seed("heir").Signer()
		d := w.restarted()
		portal, _ := tunnelserver.New(tunnelserver.Config{Key: heir.Private(), Dial: w.dialOrEcho, Time: trueTime, Bulletin: (&bulletin.Board{Network: w.council.Network}).Read})
		t.Cleanup(portal.Close)
		w.portal.Store(portal)
		cfg := w.privateLink(1)
		w.with(func() {
			next := *w.council.Roster()
			next.Version++
			next.Portals = append(slices.Clone(next.Portals), record.Portal{Key: recordtest.Seed("new portal").Signer().Key(), Operator: heir.Key()})
			next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
			if err := w.council.Extend(next); err != nil {
				t.Fatal(err)
			}
			for _, g := range next.Gateways {
				w.blocked[g.DialAddr()] = true
			}
			cfg.Private.Relay = &record.PrivateRelay{Key: w.relays[1][0].Signer.Key(), Operator: heir.Key(), Contact: w.relays[1][0].Contact}
		})
		w.dial(w.openConfig(cfg, d, 0))
	})
}

func TestOnlyANewLinkChangesAKnownRelaysOperator(t *testing.T) {
	w := new(wallet.Wallet)
	open := func(link, want byte) {
		t.Helper()
		w, _ = wallet.Decode(w.Encode())
		if w.AddRelay(record.PrivateRelay{Operator: record.Key{link}}); len(w.Relays) != 1 || w.Relays[0].Operator != (record.Key{want}) {
			t.Fatalf("with operator %d in the link, it does not use %d", link, want)
		}
	}
	open(1, 1)
	open(2, 2)
	w.Relays[0].Operator = record.Key{3} // from a later registration
	open(2, 3)
}
