package connect

import (
	"context"
	"io"
	"sync"
	"time"

	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// A trickle is less than tunnel.TestBytes in testTime: four fifths of what a relay at its cap gives each connection.
	testTime = 20 * time.Second
	// A line that is gauged in gaugeTime carries over twice as much.
	gaugeTime = 6 * time.Second
)

// compare does [machine.Compare]. The line is gauged first, so that a slow one is spared the download.
// It is gauged again behind what is left of that, in case it has slowed, or passes only bursts.
func (c *Client) compare(ctx context.Context) machine.Narrow {
	if !c.servers.Gauge(ctx, gaugeTime) {
		return machine.MaybeTheLine
	}
	before, began, braided := c.tunnel.Status(), time.Now(), c.snapshot().Frozen
	testing, cancel := context.WithTimeout(ctx, testTime)
	defer cancel()
	downloadInPieces(testing, c.tunnel)
	after, took, braided := c.tunnel.Status(), time.Since(began), braided || c.snapshot().Frozen
	ample := after.Received >= before.Received+tunnel.TestBytes || after.Sent >= before.Sent+tunnel.TestBytes // The person's own bytes count too.
	switch {
	case ample && (!braided || took < testTime/4 || !c.strandsTrickle(ctx)):
		return machine.Nowhere
	case (ample || took >= testTime) && c.servers.Gauge(ctx, gaugeTime):
		return machine.TheRelay
	}
	return machine.MaybeTheLine
}

// strandsTrickle reports whether a braid only adds up trickles: a plain
// connection neither finishes the download, as at a sound relay, nor falls silent, as on a line that freezes.
func (c *Client) strandsTrickle(ctx context.Context) bool {
	w := c.snapshot()
	if len(w.Relays) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*testTime)
	defer cancel()
	conn, err := c.dialRelay(ctx, w.Relays[0], 1, freezeGuess{}, nil)
	if err != nil {
		return false
	}
	plain := tunnel.Over(conn)
	defer plain.Close()
	c.wg.Go(func() { download(ctx, plain) })
	host.Sleep(ctx, testTime/2)
	carried := conn.Carried()
	return host.Sleep(ctx, testTime/2) && conn.Carried() > carried && plain.Status().Received < tunnel.TestBytes
}

// download fetches tunnel.TestBytes, or as many as come before ctx ends.
func download(ctx context.Context, t *tunnel.Client) {
	fetchZeros(ctx, t, tunnel.TestTarget, tunnel.TestBytes)
}

// downloadInPieces is download, for a tunnel that is in use. The person's bytes queue behind
// all that has been asked for. Two pieces at a time halve that, and still keep a slow path full.
func downloadInPieces(ctx context.Context, t *tunnel.Client) {
	const atOnce = 2
	var fetching sync.WaitGroup
	defer fetching.Wait()
	for range atOnce {
		fetching.Go(func() {
			for range tunnel.TestBytes / tunnel.PieceBytes / atOnce {
				fetchZeros(ctx, t, tunnel.PieceTarget, tunnel.PieceBytes)
			}
		})
	}
}

func fetchZeros(ctx context.Context, t *tunnel.Client, target string, size int64) {
	if stream, err := t.Open(ctx, target); err == nil {
		defer stream.Close()
		defer context.AfterFunc(ctx, stream.Abort)()
		io.CopyN(io.Discard, stream, size)
	}
}
