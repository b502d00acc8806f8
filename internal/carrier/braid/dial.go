package braid

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
)

const (
	// A lane is one strand after another. A braid starts with fewLanes each way, and gains one
	// for each strand that is spent within busy of opening. Those go again when it is idle.
	fewLanes, mostLanes = 2, 8
	busy                = 2 * time.Second

	dialTimeout = 15 * time.Second
	// trialAfter is how much a braid delivers before it is worth asking whether it is needed.
	trialAfter = 64 << 10
)

// budgets are what is left of 15,500 bytes after each carrier's handshake, its acknowledgements and its end.
var budgets = map[kinds.Kind]uint16{kinds.TCP: 13_500, kinds.TLS: 8_400, kinds.UDP: 6_000, kinds.Punched: 6_000, kinds.Web: 3_000}

// A Dialer opens braids to one relay.
type Dialer struct {
	Kind kinds.Kind
	// Strand opens a connection that begins with first. It calls answered, if that is not nil, as [carrier.Dialer] does.
	Strand func(ctx context.Context, first []byte, answered func()) (net.Conn, error)
	// Thawed is called if the line turns out not to freeze. The braid then goes on with one strand each way.
	Thawed func()
}

type dialing struct {
	*braid
	Dialer
	id     id
	thawed atomic.Bool
	lanes  [up + 1]struct {
		count   atomic.Int32
		settled atomic.Bool // on a strand with no budget
	}
}

// Dial opens a stream that begins with first. The context bounds only the dialing.
func (dialer Dialer) Dial(ctx context.Context, first []byte) (net.Conn, error) {
	d := &dialing{braid: newBraid(context.WithoutCancel(ctx)), Dialer: dialer}
	rand.Read(d.id[:])
	budget := max(int(budgets[d.Kind])-len(first)-writeCost, leastBudget)
	conn, err := d.Strand(ctx, append(d.header(opener, uint16(budget)), first...), func() {
		for range fewLanes {
			d.addLane(down)
			d.addLane(up)
		}
	})
	if err != nil {
		d.end()
		return nil, err
	}
	go d.carry(conn, 0, false) // It ends with the braid, as try does.
	var trying sync.Once
	return d.open(conn, func(total int64) {
		if total >= trialAfter {
			trying.Do(func() { go d.try() })
		}
	}), nil
}

func (d *dialing) header(r role, budget uint16) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, header{mark, r, budget, d.id}) // It cannot fail, since the size is fixed.
	return b
}

func (d *dialing) dial(r role, budget uint16) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.ctx, dialTimeout)
	defer cancel()
	return d.Strand(ctx, d.header(r, budget), nil)
}

// addLane starts a lane, which ends with the braid at the latest.
func (d *dialing) addLane(r role) {
	lanes := &d.lanes[r]
	if lanes.count.Add(1) > mostLanes {
		lanes.count.Add(-1)
		return
	}
	go func() {
		for d.ctx.Err() == nil {
			budget := budgets[d.Kind]
			if d.thawed.Load() {
				if budget = 0; lanes.settled.Swap(true) {
					return
				}
			}
			conn, err := d.dial(r, budget)
			opened := time.Now()
			if err != nil || !d.carry(conn, budget, r == up) {
				d.fail()
				return
			}
			if time.Since(opened) < busy {
				d.addLane(r)
			} else if n := lanes.count.Load(); n > fewLanes && lanes.count.CompareAndSwap(n, n-1) {
				return
			}
		}
	}()
}

// try finds out whether a connection can carry more than a line that freezes would let it.
func (d *dialing) try() {
	conn, err := d.dial(trial, 0)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(d.ctx, func() { conn.Close() })()
	conn.SetReadDeadline(time.Now().Add(dialTimeout))
	if _, err := io.CopyN(io.Discard, conn, trialBytes); err == nil {
		d.thawed.Store(true)
		d.Thawed()
	}
}
