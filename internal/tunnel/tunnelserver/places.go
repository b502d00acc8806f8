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

// givesWayAt is how many places there must be before any is needed. Until then such streams are kept beside the open ones.
const givesWayAt = 2*maxStreams - maxStreams/8

// maxSpares bounds the places beyond maxStreams. They are for what the client needs itself, such as its handovers, and never lead to a site.
const maxSpares = 16

var errGaveWay = errors.New("a new stream needs the place")

// A place is what one stream holds of its session's maxStreams.
type place struct {
	stream  *meteredStream
	ctx     context.Context // ends once the place is free
	free    context.CancelCauseFunc
	site    atomic.Pointer[net.Conn] // nil while it is being dialled
	spare   bool                     // see maxSpares
	vacated atomic.Bool              // its stream goes on without it
}

// delivered reports whether the site has taken all of the client's bytes, or has yet to answer the dial.
func (p *place) delivered() bool {
	site := p.site.Load()
	return site == nil || p.stream.drained.Load() && tunnel.AllSent(*site)
}

// places belongs to [session.accept].
type places []*place

// take returns a place for a new stream, or nil if the client is using them all.
func (ps *places) take(ctx context.Context, stream *meteredStream) *place {
	*ps = slices.DeleteFunc(*ps, func(p *place) bool { return p.ctx.Err() != nil || p.vacated.Load() })
	spare := len(*ps) >= maxStreams && ps.open() >= maxStreams
	if spare && ps.spares() >= maxSpares {
		return nil
	}
	if !spare && len(*ps) >= givesWayAt {
		if abandoned := ps.longestAbandoned(); abandoned != nil {
			abandoned.free(errGaveWay)
		}
	}
	p := &place{stream: stream, spare: spare}
	p.ctx, p.free = context.WithCancelCause(ctx)
	*ps = append(*ps, p)
	return p
}

func (ps places) spares() (n int) {
	for _, p := range ps {
		if p.spare {
			n++
		}
	}
	return n
}

// open counts all but the spares, those that only have an upload left to deliver, and those that may have been closed.
func (ps places) open() (n int) {
	for _, p := range ps {
		if !p.spare && p.stream.Live() && !(p.stream.finished() && p.delivered()) {
			n++
		}
	}
	return n
}

// longestAbandoned never returns a stream whose site has yet to take some of its bytes.
func (ps places) longestAbandoned() (found *place) {
	longest := time.Duration(-1)
	for _, p := range ps {
		silence := p.stream.silence()
		abandoned := p.stream.Fate() != tunnel.Present || p.stream.finished() && silence >= givesWayAfter
		if abandoned && silence > longest && p.delivered() {
			found, longest = p, silence
		}
	}
	return found
}
