package relay

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// Caps limit what a volunteer gives. Zero means no limit. Bytes are those
// forwarded, both ways together; each passes the volunteer's line twice.
type Caps struct {
	Rate         int64 // bytes a second
	MonthlyBytes int64 // in a calendar month, UTC
	Clients      int   // at once
}

// DefaultCaps are for a volunteer who sets none. They suit a home line or the cheapest rented
// server, and bear 610 users. Whoever wants to use up the month's bytes needs over a day.
var DefaultCaps = Caps{Rate: 5e6, MonthlyBytes: 500e9}

const (
	// What one user needs on average. The council is told how many users the caps allow.
	userRate    = 8 << 10
	userMonthly = 512 << 20

	// maxClients leaves the uplink some streams for registrations.
	maxClients = uplink.MaxStreams - 256
	// maxBacklogs bounds the connections that have bytes waiting for their clients,
	// and so the relay's memory: each can have the uplink's window, of 256 KiB.
	maxBacklogs = 512
	// handshakeBytes is more than a handshake or a probe needs.
	handshakeBytes = 8 << 10
)

func (c Caps) validate() error {
	switch {
	case c.Rate < 0 || c.MonthlyBytes < 0 || c.Clients < 0:
		return errors.New("a cap cannot be negative: 0 means no limit")
	case c.Rate > 0 && c.Rate < 2*quota.MaxPiece:
		return errors.New("the cap on rate is too low to be of use: allow at least 32 KiB a second")
	}
	return nil
}

// users returns the most users that the caps can bear, or 0 for no limit.
func (c Caps) users() uint32 {
	if c == (Caps{}) {
		return 0
	}
	users := int64(math.MaxUint32)
	for _, limit := range [][2]int64{{int64(c.Clients), 1}, {c.Rate, userRate}, {c.MonthlyBytes, userMonthly}} {
		if limit[0] > 0 {
			users = min(users, max(limit[0]/limit[1], 1))
		}
	}
	return uint32(users)
}

// A meter counts what a relay forwards, and holds it to its caps.
type meter struct {
	caps       Caps
	saved      *store
	now        func() time.Time // zero while the date is unknown
	capReached chan struct{}    // signalled when the month's bytes run out
	total      *metrics.Count
	history    *history

	clients, backlogs *quota.Pool
	// Handshakes do not wait behind downloads, or a relay at its cap would fail its probes.
	// They have their own limit, a quarter of the rate, and are also charged to the whole.
	rate, handshakes *quota.Rate

	monthBytes atomic.Int64

	mu    sync.Mutex
	month string
	// The count that was loaded, until the date is first known. What is carried meanwhile may be a later month's.
	loaded *int64
}

func newMeter(caps Caps, saved *store, now func() time.Time, reg *metrics.Registry) *meter {
	state := saved.read()
	m := &meter{
		caps: caps, saved: saved, now: now, month: state.Month, loaded: &state.Bytes, capReached: make(chan struct{}, 1),
		total: reg.Counter("relay_bytes_total", "Bytes forwarded, both ways."),
	}
	m.monthBytes.Store(state.Bytes)
	m.history = &history{connections: make(map[string]int), days: state.Days}
	m.clients = quota.NewPool(int64(min(cmp.Or(caps.Clients, maxClients), maxClients)))
	m.backlogs = quota.NewPool(maxBacklogs)
	m.rate, m.handshakes = quota.NewRate(caps.Rate), quota.NewRate(caps.Rate/4)
	reg.GaugeFunc("relay_clients", "Clients connected.", m.clients.Held)
	return m
}

// thisMonth starts the count afresh if a later month has begun. A count that bears a month
// still to come was dated by a wrong clock, and is taken for this month's.
func (m *meter) thisMonth() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := m.now(); !now.IsZero() {
		month := now.UTC().Format("2006-01")
		if m.month != "" && month > m.month {
			m.monthBytes.Add(-*cmp.Or(m.loaded, new(m.monthBytes.Load())))
		}
		m.month, m.loaded = month, nil
	}
	return m.month
}

func (m *meter) spent() bool {
	m.thisMonth()
	return m.caps.MonthlyBytes > 0 && m.monthBytes.Load() >= m.caps.MonthlyBytes
}

func (m *meter) save() {
	month, bytes := m.thisMonth(), m.monthBytes.Load()
	_, days := m.history.update(m.now(), m.total.Value)
	if saved := m.saved.read(); saved.Bytes != bytes || saved.Month != month || m.saved.disk.Check() != nil {
		m.saved.update(func(s *savedState) { s.Month, s.Bytes, s.Days = month, bytes, days })
	}
}

// ownerOf tells clients apart by address, which is all that a relay knows of them.
func ownerOf(remote string) quota.Owner {
	addr, _ := netip.ParseAddrPort(remote)
	return quota.ByAddress(addr.Addr())
}

func (m *meter) hasRoom(remote string) bool { return m.clients.HasRoom(ownerOf(remote)) }

// A meteredConn is a client's connection, counted and slowed to its share of the cap.
type meteredConn struct {
	net.Conn
	ctx     context.Context
	meter   *meter
	client  quota.Owner
	backlog *quota.Claim // holds one unit while a Write waits
	evict   func()       // ends the connection
	moved   atomic.Int64
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && err == nil {
		err = c.pay(n)
	}
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if !c.backlog.Grow(1) {
		c.evict()
		return 0, net.ErrClosed
	}
	defer c.backlog.Shrink(1)
	if err := c.pay(len(p)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// pay counts bytes, and waits until the cap on rate allows them.
func (c *meteredConn) pay(bytes int) error {
	m, n := c.meter, int64(bytes)
	m.total.Add(n)
	if used := m.monthBytes.Add(n); m.caps.MonthlyBytes > 0 && used >= m.caps.MonthlyBytes {
		host.Wake(m.capReached)
		return errCapReached
	}
	moved := c.moved.Add(n)
	if moved < handshakeBytes {
		err := m.handshakes.Wait(c.ctx, c.client, bytes)
		if err == nil {
			m.rate.Charge(bytes)
		}
		return err
	}
	if moved-n < handshakeBytes { // It has just shown that it is not a probe.
		context.AfterFunc(c.ctx, m.history.arrive(c.client[quota.Levels-1]))
	}
	return m.rate.Wait(c.ctx, c.client, bytes)
}

// A verifyingConn calls verified when its client has answered, and so has shown
// that it is at its address.
type verifyingConn struct {
	net.Conn
	verified func()
	reads    int
}

// Read counts the second call that returns data as that answer. So the first call's buffer
// must have room for all of the first flight, which anyone could have sent.
func (c *verifyingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.reads++
		if c.reads == 2 {
			c.verified()
		}
	}
	return n, err
}
