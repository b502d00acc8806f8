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
		connects := func() {
			t.Helper()
			s := w.openConfig(cfg, d, 0)
			defer s.Close()
			w.dial(s)
		}
		connects()
		former := recordtest.Seed("operator").Signer().Key()
		d.edit(t, func(saved *wallet.Wallet) { saved.Relays[0].Operator = former })
		connects()                                                                      // The link is newer than the wallet.
		d.edit(t, func(saved *wallet.Wallet) { saved.Relays[0].Operator = heir.Key() }) // as from a registration
		cfg.Private.Relay.Operator = former
		connects() // It is older.
	})
}
