package directory_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/varnia/standin"
)

// The cost grows with the square of this. The decoder takes up to keyspace.MaxNodes.
var junkNodes = flag.Int("junk-nodes", keyspace.MaxNodes/2, "nodes in the hostile member's directory")

// junkDirectory is a genuine header, followed by made-up nodes in the given number of /16s.
// With fewer than seven, placing each shard scans the whole list twice.
func junkDirectory(header keyspace.Header, nodes, prefixes int) *placement.Directory {
	d := &placement.Directory{Header: header, Nodes: make([]record.Peer, nodes), Prefix4: 24, Prefix6: 48}
	for i := range d.Nodes {
		binary.BigEndian.PutUint32(d.Nodes[i].Key[:], uint32(i))
		d.Nodes[i].Addr = fmt.Sprintf("1.%d.0.1:1", i%prefixes)
	}
	return d
}

// One member of four answers a single request for a directory with junk. The mirror of a gateway or
// a portal must refuse that, and get the directory from another member.
func TestOneJunkDirectoryDoesNotStallAMirror(t *testing.T) {
	for _, test := range []struct {
		name  string
		nodes int
	}{{"control, a short list", 100}, {"a long list", *junkNodes}} {
		t.Run(test.name, func(t *testing.T) {
			o := standin.NewOverlay(t, 9, time.Hour, time.Minute)
			junk := message.Answer(junkDirectory(o.Table(0).Header(), test.nodes, 6))
			// Members are asked in a random order. So that the test does not depend on
			// that, whichever is first asked for epoch 0 plays the hostile one.
			var sent atomic.Bool
			o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
				var q control.AskDirectory
				if req.Kind == message.KindDirectory && req.Decode(&q) == nil && q.Epoch == 0 && !sent.Swap(true) {
					return junk
				}
				return o.Answer(ctx, from, req)
			})
			h := new(host.Host)
			m := directory.Open(directory.Config{Dir: t.TempDir(), Network: o.Network, Clock: h.NewClock(), Client: o.Client, Dial: h.Dial, Log: slog.New(slog.DiscardHandler)})
			began := time.Now()
			o.Start("mirror", func(ctx context.Context) error { m.Run(ctx); return nil })
			for m.Table(0) == nil && time.Since(began) < 9*time.Minute {
				time.Sleep(10 * time.Millisecond)
			}
			took := time.Since(began).Round(10 * time.Millisecond)
			t.Logf("one answer of %d bytes; the present epoch's directory came after %v", len(junk.Body), took)
			if took > 5*time.Second {
				t.Errorf("the mirror had no directory for %v, though three honest members offered it", took)
			}
		})
	}
}
