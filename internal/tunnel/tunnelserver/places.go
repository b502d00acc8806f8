package tunnelserver

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// A program that has closed a connection looks like one that has half-closed, and waits for its answer.
// So such a stream is kept until its place is needed.

// givesWayAfter is the silence after which it may be taken for closed.
const givesWayAfter = time.Second

var errGaveWay = errors.New("a new stream needs the place")

// A place is what one stream holds of its session's maxStreams.
type place struct {
	stream *meteredStream
	ctx    context.Context // ends once the place is free
	free   context.CancelCauseFunc
	site   atomic.Pointer[net.Conn] // nil while it is being dialled
}

// places belongs to [session.accept].
type places []*place

// take returns a place for a new stream, or nil if the client is using them all.
func (ps *places) take(ctx context.Context, stream *meteredStream) *place {
	*ps = slices.DeleteFunc(*ps, func(p *place) bool { return p.ctx.Err() != nil })
	if len(*ps) >= maxStreams {
		if abandoned := ps.longestAbandoned(); abandoned != nil {
			abandoned.free(errGaveWay)
		} else if ps.open() >= maxStreams {
			return nil
		}
	}
	p := &place{stream: stream}
	p.ctx, p.free = context.WithCancelCause(ctx)
	*ps = append(*ps, p)
	return p
}

// open counts all but those that only have an upload left to deliver.
func (ps places) open() (n int) {
	for _, p := range ps {
		if p.stream.Live() {
			n++
		}
	}
	return n
}

// longestAbandoned never returns a stream whose site has yet to take some of its bytes.
func (ps places) longestAbandoned() (found *place) {
	longest := time.Duration(-1)
	for _, p := range ps {
		silence, site := p.stream.silence(), p.site.Load()
		abandoned := p.stream.Fate() != tunnel.Present || p.stream.finished() && silence >= givesWayAfter
		if abandoned && silence > longest && (site == nil || p.stream.drained.Load() && tunnel.AllSent(*site)) {
			found, longest = p, silence
		}
	}
	return found
}
