package braid

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
)

// A Loom is a relay's side: it joins the strands that arrive into their braids. It is safe for concurrent use.
type Loom struct {
	strands  *quota.Pool
	refusing func()
	carrying func(remote string, change int)

	mu     sync.Mutex
	braids map[id]*woven
}

type woven struct {
	*braid
	strands int         // under the loom's lock
	expiry  *time.Timer // ends it, unless its opener has come
	opened  bool
}

// NewLoom returns a loom that holds a bounded number of strands, and shares them among networks.
// It calls refusing before it ends a braid for lack of room, and carrying with 1 and -1 around each strand but an opener.
func NewLoom(refusing func(), carrying func(remote string, change int)) *Loom {
	return &Loom{refusing: refusing, carrying: carrying, strands: quota.NewPool(int64(min(2048, carrier.MaxOpenFiles()/4))), braids: map[id]*woven{}}
}

// IsStrand reports whether a connection that begins so is a strand.
func IsStrand(first []byte) bool { return len(first) > 0 && first[0] == mark }

// Take takes a strand, whose first bytes have been read. If that opens a braid, Take returns the stream, which the
// caller must close, and its own first bytes. Otherwise it returns nil, once the strand is of no more use or ctx has ended.
func (l *Loom) Take(ctx context.Context, conn net.Conn, first []byte) (_ net.Conn, itsFirst []byte) {
	var h header
	n, err := binary.Decode(first, binary.BigEndian, &h)
	if err != nil || h.Role > trial {
		return nil, nil
	}
	from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	w, opens := l.join(ctx, h)
	evict := func() { l.refusing(); w.end() }
	place := l.strands.Take(quota.ByAddress(from.Addr()), evict)
	if place == nil {
		evict()
		l.leave(w)
		return nil, nil
	}
	run := func() {
		defer l.leave(w)
		defer place.Close()
		if h.Role != trial {
			w.carry(conn, h.Budget, h.Role != up)
			return
		}
		defer context.AfterFunc(w.ctx, func() { conn.Close() })()
		defer time.AfterFunc(dialTimeout, func() { conn.Close() }).Stop()
		conn.Write(make([]byte, trialBytes+int(h.Budget))) // If this fails, so does the trial.
		io.CopyN(io.Discard, conn, 1)
	}
	if !opens {
		remote := conn.RemoteAddr().String()
		l.carrying(remote, 1)
		defer l.carrying(remote, -1)
		run()
		return nil, nil
	}
	go run() // It ends with the braid.
	return w.open(conn, func(int64) {}), first[n:]
}

// join finds or makes a strand's braid. The others may overtake the opener.
func (l *Loom) join(ctx context.Context, h header) (w *woven, opens bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w = l.braids[h.Braid]; w == nil {
		w = &woven{braid: newBraid(ctx)}
		l.braids[h.Braid], w.expiry = w, time.AfterFunc(dialTimeout, w.end)
		context.AfterFunc(w.ctx, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			w.expiry.Stop()
			delete(l.braids, h.Braid)
		})
	}
	w.strands++
	if opens = h.Role == opener && w.expiry.Stop(); opens {
		w.opened = true
	}
	return w, opens
}

// leave ends a braid that nothing counts: one with no opener and no strand.
func (l *Loom) leave(w *woven) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.strands--; w.strands == 0 && !w.opened {
		w.end()
	}
}
