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

const (
	// What seating is told follows from what one user of a home needs on average.
	userRate    = 8 << 10
	userMonthly = 512 << 20

	// maxCarriers leaves the uplink some streams for registrations.
	maxCarriers = uplink.MaxStreams - 256
	// maxBacklogs bounds the carriers that have bytes waiting for their clients,
	// and so the relay's memory: each can have the uplink's window, of 256 KiB.
	maxBacklogs = 512
	// helpedBytes is more than a handshake, so probes and lost races are not people.
	helpedBytes = 8 << 10
)

func (c Caps) validate() error {
	switch {
	case c.Rate < 0 || c.MonthlyBytes < 0 || c.Clients < 0:
		return errors.New("a cap cannot be negative: leave it out for no limit")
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
	caps   Caps
	memory *memory
	now    func() time.Time
	empty  chan struct{} // nudged when the month's bytes run out
	total  *metrics.Count

	carriers, backlogs *quota.Pool
	// Handshakes need not wait behind downloads, or a relay at its cap would fail
	// its probes. They have a quarter of the rate to wait for, and count in the whole.
	rate, handshakes *quota.Rate

	monthBytes  atomic.Int64
	hourBytes   atomic.Int64
	hourClients atomic.Int64 // connections, since it keeps no record of addresses

	mu    sync.Mutex
	month string
}

func newMeter(caps Caps, memory *memory, now func() time.Time, reg *metrics.Registry) *meter {
	saved := memory.read()
	m := &meter{
		caps: caps, memory: memory, now: now, month: saved.Month, empty: make(chan struct{}, 1),
		total: reg.Counter("relay_bytes_total", "Bytes forwarded, both ways."),
	}
	m.monthBytes.Store(saved.Bytes)
	m.carriers = quota.NewPool(int64(min(cmp.Or(caps.Clients, maxCarriers), maxCarriers)))
	m.backlogs = quota.NewPool(maxBacklogs)
	m.rate, m.handshakes = quota.NewRate(caps.Rate), quota.NewRate(caps.Rate/4)
	reg.GaugeFunc("relay_clients", "Clients connected.", m.carriers.Held)
	return m
}

// thisMonth starts the count afresh if the month has changed.
func (m *meter) thisMonth() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if month := m.now().UTC().Format("2006-01"); month != m.month {
		m.month = month
		m.monthBytes.Store(0)
	}
	return m.month
}

func (m *meter) spent() bool {
	m.thisMonth()
	return m.caps.MonthlyBytes > 0 && m.monthBytes.Load() >= m.caps.MonthlyBytes
}

func (m *meter) save() {
	month, bytes := m.thisMonth(), m.monthBytes.Load()
	if saved := m.memory.read(); saved.Bytes != bytes || saved.Month != month {
		m.memory.update(func(n *notes) { n.Month, n.Bytes = month, bytes })
	}
}

// ownerOf tells clients apart by address, which is all that a relay knows of them.
func ownerOf(remote string) quota.Owner {
	addr, _ := netip.ParseAddrPort(remote)
	return quota.ByAddress(addr.Addr())
}

func (m *meter) hasRoom(remote string) bool { return m.carriers.HasRoom(ownerOf(remote)) }

// closeHour returns the rounded summary of the hour, and begins the next.
func (m *meter) closeHour() Summary {
	return Summary{People: metrics.Round(m.hourClients.Swap(0)), Megabytes: megabytes(m.hourBytes.Swap(0))}
}

func megabytes(n int64) int64 { return (n + 1e6 - 1) / 1e6 }

// A metered is a client's carrier, counted and slowed to its share of the cap.
type metered struct {
	net.Conn
	ctx     context.Context
	meter   *meter
	client  quota.Owner
	backlog *quota.Claim // holds one unit while a Write waits
	giveWay func()       // ends the carrier
	moved   atomic.Int64
}

func (c *metered) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && err == nil {
		err = c.pay(n)
	}
	return n, err
}

func (c *metered) Write(p []byte) (int, error) {
	if !c.backlog.Grow(1) {
		c.giveWay()
		return 0, net.ErrClosed
	}
	defer c.backlog.Shrink(1)
	if err := c.pay(len(p)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

func (c *metered) pay(bytes int) error {
	m, n := c.meter, int64(bytes)
	m.total.Add(n)
	m.hourBytes.Add(n)
	if used := m.monthBytes.Add(n); m.caps.MonthlyBytes > 0 && used >= m.caps.MonthlyBytes {
		host.Wake(m.empty)
		return errSpent
	}
	moved := c.moved.Add(n)
	if moved < helpedBytes {
		err := m.handshakes.Wait(c.ctx, c.client, bytes)
		if err == nil {
			m.rate.Charge(bytes)
		}
		return err
	}
	if moved-n < helpedBytes {
		m.hourClients.Add(1)
	}
	return m.rate.Wait(c.ctx, c.client, bytes)
}

// unproven is the one owner, in the quotas, of all carriers whose addresses may be forged.
var unproven = quota.Owner{"unproven"}

// A proving carrier calls proved when its client has answered, and so has shown
// that it is at its address.
type proving struct {
	net.Conn
	proved func()
	reads  int
}

// Read takes a second Read with data for that answer. So the first must have room
// for all the bytes of the first flight, which anyone could have sent.
func (c *proving) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.reads++
		if c.reads == 2 {
			c.proved()
		}
	}
	return n, err
}
