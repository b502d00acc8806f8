package household

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

// A tray has WireGuard's own buffers while that waits for packets, so that the stacks can write straight into them.
type tray struct {
	sending *gate

	mu             sync.Mutex // is held from next to put
	offered, ready sync.Cond
	bufs           [][]byte // as many as are still to be filled
	sizes          []int
	offset, filled int
	closed         bool
}

func newTray(sending *gate) *tray {
	t := &tray{sending: sending}
	t.offered.L, t.ready.L = &t.mu, &t.mu
	return t
}

// collect returns once some of bufs are filled. It has one caller.
func (t *tray) collect(bufs [][]byte, sizes []int, offset int) (n int, err error) {
	t.sending.await()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bufs, t.sizes, t.offset = bufs, sizes, offset
	t.offered.Broadcast()
	for t.filled == 0 && !t.closed {
		t.ready.Wait()
	}
	if t.closed {
		return 0, os.ErrClosed
	}
	n, t.filled, t.bufs = t.filled, 0, nil
	return n, nil
}

// next must not be called after close.
func (t *tray) next() []byte {
	t.mu.Lock()
	for len(t.bufs) == 0 {
		t.offered.Wait()
	}
	return t.bufs[0][t.offset:][:mtu]
}

// put follows next. No packet joins the batch of one that is the last.
func (t *tray) put(size int, last bool) {
	defer t.mu.Unlock()
	t.sending.enter(1)
	t.sizes[t.filled], t.bufs = size, t.bufs[1:]
	t.filled++
	if last {
		t.bufs = nil
	}
	t.ready.Signal()
}

// drain waits for what has been put to be sent, but not while others go on putting.
func (t *tray) drain() {
	for range 4 {
		if t.sending.inside.Load() > 0 {
			time.Sleep(lostAfter)
		}
	}
}

func (t *tray) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	t.ready.Signal()
}

const (
	mostQueued = 4 * batch
	lostAfter  = 5 * time.Millisecond
)

// A gate bounds the packets that are within wireguard-go, in one direction. That gives each
// 64 KiB, and would queue 1,024 batches. It does not tell which it drops, so those are taken for
// dropped once none has come out for a while, or once it uses their buffers again.
type gate struct {
	inside atomic.Int64
	stalls atomic.Int64 // times that it has waited in vain
	left   chan struct{}
}

func newGate() *gate { return &gate{left: make(chan struct{}, 1)} }

func (g *gate) enter(packets int) { g.inside.Add(int64(packets)) }

func (g *gate) leave(packets int) {
	if g.inside.Add(-int64(packets)) < 0 {
		g.inside.Store(0)
	}
	host.Wake(g.left)
}

// tagOf returns the last byte of the buffer that a packet is in, which no sound packet reaches. That is 1 while it counts as having been received.
func tagOf(packet []byte) *byte { return &packet[:cap(packet)][cap(packet)-1] }

// reclaim lets out the packets that were received into these buffers, unless they have left.
func (g *gate) reclaim(buffers [][]byte) {
	tagged := 0
	for _, buffer := range buffers {
		tagged += int(*tagOf(buffer))
		*tagOf(buffer) = 0
	}
	if tagged > 0 {
		g.leave(tagged)
	}
}

// await returns once there is room for a batch.
func (g *gate) await() {
	for before := g.inside.Load(); before >= mostQueued; before = g.inside.Load() {
		select {
		case <-g.left:
		case <-time.After(lostAfter):
			g.inside.CompareAndSwap(before, 0)
			g.stalls.Add(1)
		}
	}
}
