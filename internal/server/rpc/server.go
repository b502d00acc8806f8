package rpc

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/server/listener"
)

// A Handler answers one request. It runs in its own goroutine and may block,
// but must bound its own time: ctx ends only with the connection. An error marks the
// request as junk, so that the connection stays among the first to be closed in a flood.
// A reply that comes with an error is still sent.
type Handler func(ctx context.Context, from netip.AddrPort, request []byte) ([]byte, error)

// ServerConfig sets a server's bounds. Zero means the default in brackets.
type ServerConfig struct {
	MaxConns    int            // open connections [1024]
	MaxInFlight int            // handlers running, long polls included [1024]
	MaxRequest  int            // bytes in one request [1 MiB]
	MaxBuffered int            // bytes in large requests that are arriving, and again in those that have [16 MiB]
	MaxUnsent   int            // bytes in replies [MaxBuffered]
	Room        admission.Room // for requests that wait for a processor [the usual]
	OnShed      func()         // if set, called for each request that is shed unread

	// Quick, if set, takes some requests from the Handler.
	Quick Quick
	// Opening, if set, is the length of the requests that begin a series: see [admission.Priority].
	Opening int
	// IsPeer, if set, names the addresses whose large requests strangers must not crowd out.
	IsPeer func(netip.Addr) bool
}

const (
	unprovenIdle = 15 * time.Second
	provenIdle   = 15 * time.Minute // longer than a Pool keeps a connection
	bodyTimeout  = 20 * time.Second

	// unprovenShare is how much of each budget is open to connections that
	// have never carried a valid request.
	unprovenShare = 0.5
	// crowdBuffer is for reading from a connection that has had many requests open at once.
	crowdBuffer = 32 << 10
)

type server struct {
	ServerConfig
	handler           Handler
	gate              admission.Gate
	inFlight, inbound budget
	arriving, unsent  *quota.Pool
	quick             lanes
	tasks             sync.WaitGroup
}

// Serve answers requests on ln until ctx ends. It then closes ln and every
// connection, and returns nil once all handlers have returned.
func Serve(ctx context.Context, ln net.Listener, cfg ServerConfig, h Handler) error {
	s := &server{ServerConfig: cfg, handler: h}
	s.MaxRequest = cmp.Or(cfg.MaxRequest, 1<<20)
	s.inFlight.limit = cmp.Or(cfg.MaxInFlight, 1024)
	s.inbound.limit = cmp.Or(cfg.MaxBuffered, 16<<20)
	s.unsent = quota.NewPool(int64(cmp.Or(cfg.MaxUnsent, s.inbound.limit)))
	s.quick.places.Limit = maxQuick
	s.arriving = quota.NewPool(int64(s.inbound.limit))

	s.gate.MakeRoom(cfg.Room)
	defer s.gate.Wait()
	defer s.tasks.Wait()
	return host.Serve(ctx, listener.New(ln, cmp.Or(cfg.MaxConns, 1024)), s.serve)
}

// A caller is one connection to a server.
type caller struct {
	*server
	conn    *listener.Conn
	from    netip.AddrPort
	owner   quota.Owner
	out     outbox
	open    atomic.Int64 // frames read and not answered
	running atomic.Int64
	queued  queued

	lanes   [Slow]lane
	hasTurn bool // it has one, or waits for one at the gate
}

func (s *server) serve(ctx context.Context, conn net.Conn) {
	c := &caller{server: s, conn: conn.(*listener.Conn)}
	c.from, _ = netip.ParseAddrPort(conn.RemoteAddr().String())
	c.owner = quota.ByAddress(c.from.Addr())
	unsent := s.unsent.Open(c.owner, func() { conn.Close() }) // Whoever leaves the most unread loses a connection, and not whoever is sent more next.
	defer unsent.Close()
	c.out = outbox{conn: conn, memory: unsent, writers: &s.tasks}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.out.close()
	r := bufio.NewReaderSize(c.conn, 2048)
	c.conn.SetReadDeadline(time.Now().Add(unprovenIdle))
	for c.next(ctx, r) == nil {
		if r.Buffered() == 0 && r.Size() < crowdBuffer && c.open.Load() >= perTurn && c.conn.Proven() {
			r = bufio.NewReaderSize(c.conn, crowdBuffer)
		}
		if r.Buffered() == 0 {
			c.conn.SetReadDeadline(time.Now().Add(provenIdle))
		}
	}
}

// next reads one frame and sets about answering it.
func (c *caller) next(ctx context.Context, r *bufio.Reader) error {
	h, err := readHeader(r, c.MaxRequest)
	if err != nil {
		return err
	}
	if h.kind == kindWithdraw && h.size == 0 {
		c.queued.withdraw(h.id)
		return nil
	}
	switch c.open.Add(1); {
	case h.kind == kindPing && h.size == 0:
		c.answer(kindReply, h.id, nil)
		return nil
	case h.kind != kindRequest:
		return errBadFrame
	}
	if h.size > r.Buffered() {
		c.conn.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	request, err := c.readRequest(r, h.size)
	held := max(h.size-smallBody, 0)
	if err == errNoRoom || err == nil && held > 0 && !c.inbound.take(held, c.share()) {
		c.shed(h.id, h.size)
		return nil
	} else if err != nil {
		return err
	}
	if c.Quick != nil && held == 0 {
		if lane := c.Quick.Lane(request); lane != Slow {
			c.queueQuick(ctx, lane, h.id, request)
			return nil
		}
	}
	run := func() {
		defer c.inbound.give(held)
		if c.dequeue(h.id) {
			c.handle(ctx, h.id, request)
		}
	}
	refuse := func() {
		c.inbound.give(held)
		if c.dequeue(h.id) {
			c.shed(h.id, h.size)
		}
	}
	var leave func() // Only this goroutine reads withdrawals, so it is set before any.
	c.queued.add(h.id, func() { leave() })
	leave = c.gate.Submit(c.priority(h.id, h.size), run, refuse)
	return nil
}

// dequeue reports whether a request that leaves the gate is still wanted. If not, it answers it.
func (c *caller) dequeue(id uint64) bool {
	withdrawn := c.queued.remove(id)
	if withdrawn {
		c.answer(kindRefused, id, nil)
	}
	return !withdrawn
}

// readRequest reads a request's body. The sender chooses how long a large one takes to arrive, so when room
// is short, whoever holds the most loses a request. Its connection stays open, since others may share it.
func (c *caller) readRequest(r io.Reader, size int) ([]byte, error) {
	if size <= smallBody {
		return readBody(r, size, nil)
	}
	var mu sync.Mutex
	var ended, evicted bool
	group := "stranger"
	if c.IsPeer != nil && c.IsPeer(c.from.Addr()) {
		group = "peer"
	}
	claim := c.arriving.Open(append(quota.Owner{group}, c.owner...), func() {
		mu.Lock()
		defer mu.Unlock()
		if evicted = !ended; evicted {
			c.conn.SetReadDeadline(time.Now())
		}
	})
	rest := &io.LimitedReader{R: r, N: int64(size)}
	body, err := readBody(rest, size, func(n int) bool { return claim.Grow(int64(n)) })
	claim.Close()
	mu.Lock()
	ended = true
	mu.Unlock()
	if !evicted && err != errNoRoom {
		return body, err
	}
	c.conn.SetReadDeadline(time.Now().Add(bodyTimeout))
	if _, err := io.CopyN(io.Discard, r, rest.N); err != nil {
		return nil, err
	}
	return nil, errNoRoom
}

func (c *caller) priority(id uint64, size int) admission.Priority {
	return admission.Priority{Known: c.conn.Proven(), Opening: size > 0 && size == c.Opening, Owner: c.owner, Rank: uint16(id >> rankShift)}
}

func (c *caller) shed(id uint64, size int) {
	if c.OnShed != nil {
		c.OnShed()
	}
	c.answer(kindBusy, id, encodeHint(c.gate.HintFor(c.priority(id, size))))
}

func (c *caller) share() float64 {
	if c.conn.Proven() {
		return 1
	}
	return unprovenShare
}

// admit claims a place for one handler. A connection may hold no more places
// than remain free, so a greedy one always leaves room for a modest one.
func (c *caller) admit() bool {
	free := int64(c.inFlight.limit) - c.inFlight.used.Load()
	if c.running.Load() >= free || !c.inFlight.take(1, c.share()) {
		return false
	}
	c.running.Add(1)
	return true
}

func (c *caller) handle(ctx context.Context, id uint64, request []byte) {
	if ctx.Err() != nil { // the connection ended while it waited
		return
	}
	if !c.admit() {
		c.shed(id, len(request))
		return
	}
	reply, err := c.handler(ctx, c.from, request)
	c.running.Add(-1)
	c.inFlight.give(1)
	if err == nil {
		c.conn.MarkProven()
	}
	if err == nil || reply != nil {
		c.answer(kindReply, id, reply)
	} else {
		c.answer(kindRefused, id, nil)
	}
}

// answer sends a frame, or hangs up on a peer that asks without reading.
func (c *caller) answer(k kind, id uint64, body []byte) {
	if !c.out.send(k, id, body, c.open.Add(-1) >= busyCalls) {
		c.out.close()
	}
}
