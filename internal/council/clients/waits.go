package clients

import (
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

const (
	// Someone who has not asked for waitEnds has their relay back, has given up, or is solving a puzzle.
	waitEnds = 2 * timing.AskEvery
	// Waits are kept in so many parts, of maxWaits each, so that a scrape holds up few requests. All take about 50 MiB.
	waitParts, maxWaits = 64, 1 << 14
)

// waits are those of the people who have no working relay, for the operator to see. Nothing is decided by them.
type waits struct {
	ended *metrics.Histogram
	parts [waitParts]waitPart
}

type waitPart struct {
	mu    sync.Mutex
	of    map[uint64]wait // by how an identity's key begins
	swept int64
}

// A wait's times are in milliseconds since 1970. It is known to have lasted from first to last, and is forgotten at until.
type wait struct{ first, last, until int64 }

func (ws *waits) publish(r *metrics.Registry) {
	ws.ended = r.Histogram("council_wait_seconds", "Time from a person's first question to being given another relay.")
	r.WaitsFunc("council_people_waiting", "People who are asking for a relay, by how long they have.", func(yield func(time.Duration) bool) {
		now := time.Now().UnixMilli()
		for i := range ws.parts {
			for _, waited := range ws.parts[i].lengths(now) {
				if !yield(waited) {
					return
				}
			}
		}
	})
}

// endsWait reports whether a home's standing gives a person another relay, or they have moved to one.
func endsWait(q *message.Question, whole *message.Standing) bool {
	return whole.Left || whole.Relay != q.Have && len(whole.Record) > 0
}

func (ws *waits) lock(identity record.Key) (*waitPart, uint64) {
	p := &ws.parts[identity[8]%waitParts]
	p.mu.Lock()
	return p, binary.LittleEndian.Uint64(identity[:])
}

// note says that someone is waiting, and has been told to ask again after a hint.
func (ws *waits) note(identity record.Key, hint time.Duration) {
	p, key := ws.lock(identity)
	defer p.mu.Unlock()
	now := time.Now().UnixMilli()
	p.sweep(now)
	w, known := p.of[key]
	if !known && len(p.of) >= maxWaits {
		return
	}
	if now >= w.until {
		w.first = now
	}
	p.of[key] = wait{w.first, now, max(w.until, now+(hint+waitEnds).Milliseconds())}
}

// end says that someone has been given a relay.
func (ws *waits) end(identity record.Key) {
	p, key := ws.lock(identity)
	w := p.of[key]
	delete(p.of, key)
	p.mu.Unlock()
	if time.Now().UnixMilli() < w.until {
		ws.ended.ObserveSince(time.UnixMilli(w.first))
	}
}

// sweep forgets the waits that are over, now and then. The lock must be held.
func (p *waitPart) sweep(now int64) {
	if now-p.swept < waitEnds.Milliseconds() {
		return
	}
	p.swept = now
	maps.DeleteFunc(p.of, func(_ uint64, w wait) bool { return now >= w.until })
	if len(p.of) == 0 { // A wave's memory is given back.
		p.of = map[uint64]wait{}
	}
}

func (p *waitPart) lengths(now int64) (all []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweep(now)
	for _, w := range p.of {
		if now < w.until {
			all = append(all, time.Duration(w.last-w.first)*time.Millisecond)
		}
	}
	return all
}
