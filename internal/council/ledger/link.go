package ledger

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/wire"
)

// A frame is: u32 length of the body | u8 kind | body. The kinds not named here
// are CometBFT's channels.
const (
	kindBeat   = 1 // a beat
	kindEntry  = 2 // u64 height at which it was submitted | entry
	kindFetch  = 3 // a fetch
	kindCommit = 4 // the votes that decided a block
	kindBlock  = 5

	maxFrame = maxBlock + 1024

	linkQueue = 2048 // frames or entries
	// linkBacklog bounds the bytes of entries queued for, or from, one member.
	linkBacklog = 4 << 20
	// linkTimeout is how long a silent or stuck link is kept.
	linkTimeout = 4 * time.Second
)

var errFrame = errors.New("malformed frame")

func frame(kind byte, body []byte) []byte {
	f := binary.BigEndian.AppendUint32(make([]byte, 0, 5+len(body)), uint32(len(body)))
	return append(append(f, kind), body...)
}

func entryFrame(height int64, entry []byte) []byte {
	return frame(kindEntry, append(binary.BigEndian.AppendUint64(nil, uint64(height)), entry...))
}

func readFrame(r io.Reader) (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > maxFrame {
		return 0, nil, errFrame
	}
	body = make([]byte, size)
	_, err = io.ReadFull(r, body)
	return head[4], body, err
}

// A link carries heartbeats, entries and consensus between two members. Entries
// queue apart in both directions, so that they cannot hold up votes.
type link struct {
	key     Key
	conn    *tls.Conn
	opened  time.Time
	close   context.CancelFunc
	gone    chan struct{} // closed once the engine has forgotten the link
	control chan []byte
	out, in backlog
	last    atomic.Pointer[beat]
}

// A backlog is a queue of entries that drops what it has no room for.
type backlog struct {
	c     chan []byte
	bytes atomic.Int64
}

func (q *backlog) put(b []byte) {
	if q.bytes.Add(int64(len(b))) <= linkBacklog {
		select {
		case q.c <- b:
			return
		default:
		}
	}
	q.took(b)
}

func (q *backlog) took(b []byte) []byte {
	q.bytes.Add(-int64(len(b)))
	return b
}

// offer queues the frame of an entry if there is room.
func (k *link) offer(frame []byte) { k.out.put(frame) }

// send queues a frame that must not be lost: if there is no room, the link is
// closed and the next one starts afresh.
func (k *link) send(frame []byte) bool {
	select {
	case k.control <- frame:
		return true
	default:
		k.close()
		return false
	}
}

func (s *session) runLink(ctx context.Context, key Key, conn *tls.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer closeWith(ctx, conn.NetConn())()
	k := &link{key: key, conn: conn, opened: time.Now(), close: cancel, gone: make(chan struct{}), control: make(chan []byte, linkQueue)}
	k.out.c, k.in.c = make(chan []byte, linkQueue), make(chan []byte, linkQueue)
	s.addLink(k)
	defer s.removeLink(k)

	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { k.write(ctx); cancel() })
	wg.Go(func() { s.beatTo(ctx, k); cancel() })
	var peer *cometPeer
	if s.engine != nil {
		peer = s.engine.attach(k)
		defer peer.detach()
		wg.Go(func() { s.admit(ctx, k) })
	}
	err := k.read(peer)
	s.cfg.Log.Debug("a link to a member ended", "err", err)
}

// addLink makes k the only link to its member.
func (s *session) addLink(k *link) {
	for {
		s.mu.Lock()
		old := s.links[k.key]
		if old == nil {
			s.links[k.key] = k
		}
		s.mu.Unlock()
		if old == nil {
			return
		}
		old.close()
		<-old.gone
	}
}

func (s *session) removeLink(k *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.links, k.key)
	close(k.gone)
}

func (k *link) write(ctx context.Context) {
	w := bufio.NewWriterSize(k.conn, 32<<10)
	for {
		var f []byte
		select {
		case f = <-k.control:
		default:
			select {
			case f = <-k.control:
			case f = <-k.out.c:
				k.out.took(f)
			case <-ctx.Done():
				return
			}
		}
		k.conn.SetWriteDeadline(time.Now().Add(linkTimeout))
		_, err := w.Write(f)
		if len(k.control)+len(k.out.c) == 0 {
			err = w.Flush()
		}
		if err != nil {
			return
		}
	}
}

// read handles frames until the link fails. The peer is nil without an engine.
func (k *link) read(peer *cometPeer) error {
	r := bufio.NewReaderSize(k.conn, 32<<10)
	for {
		k.conn.SetReadDeadline(time.Now().Add(linkTimeout))
		kind, body, err := readFrame(r)
		switch {
		case err != nil:
		case kind == kindBeat:
			b := &beat{from: k.key, at: time.Now()}
			if err = wire.Unmarshal(body, b); err == nil {
				b.after = k.opened.Add(min(b.Echo, b.at.Sub(k.opened)))
				k.last.Store(b)
			}
		case peer == nil:
		case kind == kindEntry && len(body) > 8:
			k.in.put(body)
		default:
			err = peer.receive(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

// admit moves a member's entries into the pool.
func (s *session) admit(ctx context.Context, k *link) {
	for {
		select {
		case body := <-k.in.c:
			k.in.took(body)
			// An entry that is refused costs only its sender.
			_, _ = s.engine.pool.add(k.key, int64(binary.BigEndian.Uint64(body)), body[8:])
		case <-ctx.Done():
			return
		}
	}
}
