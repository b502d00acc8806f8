package braid

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
)

const (
	// A lane is one strand after another. A braid starts with fewLanes each way, and gains one
	// for each strand that is spent within busy of opening. Those go again when it is idle.
	fewLanes, mostLanes = 2, 8
	busy                = 2 * time.Second

	dialTimeout = 15 * time.Second
	// A strand that a busy relay refuses is dialled again after firstRest, and then ever more slowly.
	firstRest = 100 * time.Millisecond
	// FirstPatience is for a dial that cannot afford repeats, and does not know how late its answer will be. Another is dialled if it was lost.
	FirstPatience = 5 * time.Second
)

// Strands are cut for a line that lets a connection carry between these, both ways together.
// Shorter ones would be nearly all handshake, and a relay can make any connection stall.
const LeastAllowance, UsualAllowance = 7_000, 15_500

// overheads are what each carrier's handshake, its acknowledgements and its end may take of that.
var overheads = map[kinds.Kind]int{kinds.TCP: 2_000, kinds.TLS: 7_100, kinds.UDP: 9_500, kinds.Punched: 9_500, kinds.Web: 12_500}

// A Dialer opens braids to one relay.
type Dialer struct {
	Kind kinds.Kind
	// Allowance is what the line is thought to let a connection carry. Zero means UsualAllowance.
	Allowance int
	// Strand opens a connection that begins with first. It calls answered, if that is not nil, as [carrier.Dialer] does,
	// and has the patience of a [carrier.Flight].
	Strand func(ctx context.Context, first []byte, answered func(), patience time.Duration) (net.Conn, error)
	// Tried is called if the braid finds out whether the line freezes. If it does not, the braid goes on with one strand each way.
	Tried func(freezes bool)
}

func (d Dialer) budget() uint16 {
	return uint16(max(min(cmp.Or(d.Allowance, UsualAllowance), UsualAllowance)-overheads[d.Kind], 2*leastBudget))
}

// trialExtra is what takes a trial well beyond the allowance.
func (d Dialer) trialExtra() uint16 {
	return uint16(min(max(d.Allowance*4/3-trialBytes, 0), math.MaxUint16))
}

type dialing struct {
	*braid
	Dialer
	id       id
	patience time.Duration // for later strands; set before any is dialled
	woven    atomic.Bool   // the relay has taken a later strand, so it has room for a trial
	thawed   atomic.Bool
	lanes    [up + 1]struct {
		count   atomic.Int32
		settled atomic.Bool // on a strand with no budget
	}
}

// Dial opens a stream that begins with first. The context bounds only the dialing.
func (dialer Dialer) Dial(ctx context.Context, first []byte) (net.Conn, error) {
	d := &dialing{braid: newBraid(context.WithoutCancel(ctx)), Dialer: dialer}
	rand.Read(d.id[:])
	budget := max(int(d.budget())-len(first)-writeCost, leastBudget)
	began := time.Now()
	conn, err := d.Strand(ctx, append(d.header(opener, uint16(budget)), first...), func() {
		d.patience = min(2*time.Since(began), 2*FirstPatience)
		for range fewLanes {
			d.addLane(down)
			d.addLane(up)
		}
	}, FirstPatience)
	if err != nil || carrier.IsRefusal(conn) {
		d.end()
		return conn, err
	}
	go d.carry(conn, 0, false) // It ends with the braid, as try does.
	var trying sync.Once
	return d.open(conn, func(int64) {
		if d.woven.Load() {
			trying.Do(func() { go d.try() })
		}
	}), nil
}

func (d *dialing) header(r role, budget uint16) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, header{mark, r, budget, d.id}) // It cannot fail, since the size is fixed.
	return b
}

// dial opens a later strand. One that is refused has had no place in the stream, so the braid
// can outlive it. A new braid would cost the relay more handshakes still.
func (d *dialing) dial(r role, budget uint16) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.ctx, dialTimeout)
	defer cancel()
	for rest := firstRest; ctx.Err() == nil; rest *= 2 {
		if conn, err := d.Strand(ctx, d.header(r, budget), nil, d.patience); !carrier.IsRefusal(conn) {
			return conn, err
		}
		host.Sleep(ctx, rest)
	}
	return nil, ctx.Err()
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
			budget := d.budget()
			if d.thawed.Load() {
				if budget = 0; lanes.settled.Swap(true) {
					return
				}
			}
			conn, err := d.dial(r, budget)
			opened := time.Now()
			d.woven.CompareAndSwap(false, err == nil)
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
	conn, err := d.dial(trial, d.trialExtra())
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(d.ctx, func() { conn.Close() })()
	deadline := time.Now().Add(dialTimeout)
	conn.SetReadDeadline(deadline)
	if _, err := io.CopyN(io.Discard, conn, trialBytes+int64(d.trialExtra())); err == nil {
		d.thawed.Store(true)
		d.Tried(false)
	} else if host.Sleep(d.ctx, time.Until(deadline)) { // Any other fault would have ended the braid too.
		d.Tried(true)
	}
}
