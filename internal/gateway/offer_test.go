package gateway_test

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// The gateway's network file is older than the portal's place in the roster, and each directory takes two requests.
func TestAPortalSuppliesAnEmptyGateway(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, control.MaxOfferedNodes+2, time.Hour, time.Minute)
	cfg, portal := o.GatewayConfig(), standin.Seed("portal", 1).Signer()
	cfg.Network, _ = record.NewNetwork(*o.Network.Roster())
	next := *o.Network.Roster()
	next.Version, next.Portals = 1, []record.Portal{{Key: portal.Key()}}
	for i, m := range next.Members {
		next.Signatures = append(next.Signatures, record.Vote{Member: m.ID, Signature: standin.Seed("council", i).Signer().Sign(next.Statement(o.Network.ID()))})
	}
	if err := o.Network.Extend(next); err != nil {
		t.Fatal(err)
	}

	h, last := new(host.Host), o.Network.Params().Ahead
	mirror := directory.Open(directory.Config{
		Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler),
	})
	o.StartCouncil(o.Answer)
	o.Start("portal", func(ctx context.Context) error { mirror.Run(ctx); return nil })
	o.Eventually("the portal's directories", func() bool { return mirror.Ahead() >= int(last) })
	o.Stop("portal")
	o.StopCouncil()

	o.StartGateway(cfg)
	o.Eventually("a supply", func() bool { return mirror.Supply(t.Context(), next.Gateways[0], portal) == nil })
	o.StartGateway(cfg)
	awaitShard(t, o, 0)
	awaitShard(t, o, last)
}

func TestAGatewayTakesOnlySoundOffers(t *testing.T) {
	o := newOverlay(t)
	h := new(host.Host)
	mirror := directory.Open(directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Log: slog.New(slog.DiscardHandler)})
	offers, portal := mirror.TakeOffers(), standin.Seed("portal", 0).Signer()
	offer := func(by record.Signer, epoch uint32, change func(*control.OfferDirectory)) error {
		d := o.Table(epoch).Directory()
		q := &control.OfferDirectory{Header: d.Header, Prefix4: d.Prefix4, Prefix6: d.Prefix6, Total: record.Replicas, Nodes: slices.Clone(d.Nodes)}
		change(q)
		return offers.Answer(message.Encode(control.Sign(o.Network.ID(), by, time.Now(), q))).Decode(nil)
	}
	whole := func(*control.OfferDirectory) {}
	for name, err := range map[string]error{
		"a stranger's":       offer(record.NewSeed().Signer(), 0, whole),
		"a far epoch's":      offer(portal, 100, whole),
		"an uncertified one": offer(portal, 0, func(q *control.OfferDirectory) { q.Header.Signatures, q.Nodes = nil, q.Nodes[:1] }),
		"an endless one":     offer(portal, 0, func(q *control.OfferDirectory) { q.Total++ }),
		"other nodes":        offer(portal, 0, func(q *control.OfferDirectory) { q.Nodes[0].Addr = "127.0.0.1:1" }),
	} {
		if err == nil || mirror.Table(0) != nil {
			t.Errorf("it took %s", name)
		}
	}
	// Another gateway passes on the first part, between the later ones.
	for _, part := range [][2]uint32{{0, 2}, {2, 4}, {0, 2}, {4, record.Replicas}} {
		if err := offer(portal, 0, func(q *control.OfferDirectory) { q.From, q.Nodes = part[0], q.Nodes[part[0]:part[1]] }); err != nil {
			t.Fatal(part, err)
		}
	}
	if mirror.Table(0) == nil {
		t.Error("it did not take a sound one")
	}
}

func TestAGatewayTakesADraftWithAThousandPortals(t *testing.T) {
	o := newOverlay(t)
	o.StartCouncil(o.Answer)
	o.StartGateway(o.GatewayConfig())
	next := *o.Network.Roster()
	next.Version, next.Portals = 1, nil
	for i := range record.MaxPortals {
		next.Portals = append(next.Portals, record.Portal{Key: record.Key{byte(i), byte(i >> 8)}})
	}
	deposit := &control.Deposit{Height: 1, Checkpoint: make([]byte, 8<<10), Draft: &next}
	o.Eventually("a receipt", func() bool {
		var held control.Deposit
		reply, err := o.Front.Ask(t.Context(), control.Sign(o.Network.EraID(), standin.Seed("council", 0).Signer(), time.Now(), deposit))
		return err == nil && reply.Decode(&held) == nil && held.Draft != nil && held.Draft.Hash() == next.Hash()
	})
}
