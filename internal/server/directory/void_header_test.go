package directory_test

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// The mirror fetches a directory, and then a roster whose date voids its signatures. The new council signs it again.
func TestAMirrorReplacesAVoidHeader(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	p, id := o.Network.Params(), o.Network.ID()
	sign := func(r *record.Roster, statement []byte) (votes []record.Vote) {
		for i, m := range r.Members {
			votes = append(votes, record.Vote{Member: m.ID, Signature: standin.Seed("council", i).Signer().Sign(statement)})
		}
		return votes
	}
	next := *o.Network.Roster()
	next.Version, next.Members = 1, slices.Clone(next.Members)
	for i := range next.Members {
		next.Members[i].ID += 100
	}
	next.Signatures = sign(o.Network.Roster(), next.Statement(id))

	const present = 3
	now := func() time.Time { return time.Now().Add(present * p.Epoch) }
	var amended atomic.Bool
	o.StartCouncil(func(_ context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := directory.Answer(o.Network, func(epoch uint32) *placement.Table {
			if amended.Load() {
				return o.Table(epoch).Signed(sign(&next, new(o.Table(epoch).Header()).Statement(id)))
			}
			return o.Table(epoch)
		}, req)
		reply.Time = now()
		return reply
	})
	h := &host.Host{NowFunc: now}
	cfg := directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)}
	a := directory.Open(cfg)
	run := func(ctx context.Context) error { a.Run(ctx); return nil } // a Mirror asks at once when it starts
	o.Start("mirror", run)
	o.Eventually("every directory", func() bool { return a.Ahead() >= int(p.Ahead) })
	o.Stop("mirror")

	certified := func(m *directory.Mirror) bool {
		table := m.Table(present + p.Ahead)
		if table == nil {
			return false
		}
		_, err := table.Header().Verify(o.Network)
		return err == nil
	}
	if err := o.Network.Extend(next); err != nil || certified(a) {
		t.Fatalf("the roster did not void the header: %v", err)
	}
	amended.Store(true)
	o.Start("mirror", run)
	o.Eventually("the header is replaced", func() bool { return certified(a) })
	o.Stop("mirror")
	if !certified(directory.Open(cfg)) {
		t.Error("the new header was not saved")
	}
}
