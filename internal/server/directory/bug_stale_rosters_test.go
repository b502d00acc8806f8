package directory_test

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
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

// A mirror starts without the roster under which its directories were signed. By then nobody else has them.
func TestBugAMirrorWithStaleRostersDeletesSoundDirectories(t *testing.T) {
	o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
	p, id, first := o.Network.Params(), o.Network.ID(), o.Network.File()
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
	if err := o.Network.Extend(next); err != nil {
		t.Fatal(err)
	}
	const present = 3
	now := func() time.Time { return time.Now().Add(present * p.Epoch) }
	var lost atomic.Bool
	o.StartCouncil(func(_ context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		reply := directory.Answer(o.Network, func(epoch uint32) *placement.Table {
			if lost.Load() {
				return nil
			}
			return o.Table(epoch).Signed(sign(&next, new(o.Table(epoch).Header()).Statement(id)))
		}, req)
		reply.Time = now()
		return reply
	})
	dir, h := t.TempDir(), &host.Host{NowFunc: now}
	open := func() *directory.Mirror {
		network, err := record.ParseNetwork(first)
		if err != nil {
			t.Fatal(err)
		}
		return directory.Open(directory.Config{Dir: dir, Network: network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)})
	}
	serve := func(m *directory.Mirror, done func() bool) {
		o.Start("mirror", func(ctx context.Context) error { m.Run(ctx); return nil })
		o.Eventually("every directory, and no outdated file", func() bool { return m.Ahead() >= int(p.Ahead) && done() })
		o.Stop("mirror")
	}
	serve(open(), func() bool { return true })

	lost.Store(true)
	os.Remove(filepath.Join(dir, "network.json"))
	outdated := filepath.Join(dir, "directory-0")
	os.WriteFile(outdated, []byte("junk"), 0o600)
	m := open()
	if m.Table(present) != nil {
		t.Fatal("it serves a directory that it cannot verify")
	}
	if _, err := os.Stat(filepath.Join(dir, "directory-3")); err != nil {
		t.Fatal("a sound directory is gone:", err)
	}
	serve(m, func() bool { _, err := os.Stat(outdated); return err != nil })
}
