package relay

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

// Caps limit what a volunteer gives. Zero means no limit. Bytes are those that the relay sends
// to clients, and for them to its portal, with their padding. About as many come in.
type Caps struct {
	Rate         int64 // bytes a second
	MonthlyBytes int64 // in a calendar month, UTC
	Clients      int   // at once
}

// DefaultCaps are for a volunteer who sets none. They suit a home line or the cheapest rented
// server, and bear 610 users.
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
	// They count as such only for handshakeTime, or idle clients would queue with a crowd that is dialling, and join it.
	handshakeTime = 2 * time.Second
	// Connections take turns by turnBytes, so that datagrams get the same share as large records.
	turnBytes = 2 << 10
	// leastShare is the bytes a second that a connection gets, whoever its neighbours are. Half of the rate
	// gives that to every user whom the caps bear. A client takes under half of it for a stall.
	leastShare = userRate / 2
	// A client whose handshake would wait longer than maxQueue for each turn is told that there is no room.
	maxQueue = 300 * time.Millisecond

	// A frame on an uplink has frameBytes of headers. It takes streamFrames to open and close a stream.
	frameBytes, streamFrames = 48, 3

	// Half of a monthly cap is kept back, and given out evenly over reserveSpan. That is a day more
	// than any month, so no user can use the cap up, which would reveal the relay's successor.
	reserveSpan = 32 * 24 * time.Hour
	// Under leastPaced that would be too slow to use, and people would pay to leave. Such a relay rests instead.
	leastPaced = 20e9
	// To give leastShare, a relay may run maxAhead ahead of that even rate, within the day that it has to spare.
	maxAhead = 8 * time.Hour
	// One part in savedPart of that rate is saved up for handshakes, to as much as the whole gives in savedSpan.
	savedPart, savedSpan = 16, 10 * time.Minute
	// Of half of those savings, one address may have no more than ration in each savedSpan.
	ration = 4 * handshakeBytes

	// The count is saved a step ahead of use, and a crash wastes the rest of that step. It is as much as the relay has
	// sent since it started, so that crashing again and again cannot use the cap up, but within these bounds.
	leastStep, stepsPerMonth = 64 << 10, 1000
	// Traffic waits no longer for any one write, or a slow disk would look like a block.
	savePatience = 250 * time.Millisecond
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

// reserveRate returns the bytes a second that are kept back for the rest of the month, or 0 for none.
func (c Caps) reserveRate() int64 {
	if c.MonthlyBytes < leastPaced {
		return 0
	}
	return c.MonthlyBytes / 2 / int64(reserveSpan.Seconds())
}

// A turn is some bytes that a connection is waiting to send.
type turn struct {
	client    quota.Owner
	bytes     int
	handshake bool
	due       time.Time // by when they must go, if the connection is to have leastShare
}

// A pace is a limit on rate. A client that is kept waiting takes its relay for blocked, and pays to leave.
// So handshakes do not wait behind downloads, and a turn that is overdue waits behind neither.
// They have limits of their own, each a part of the rate, and are also charged to the whole.
type pace struct {
	whole, handshakes *quota.Rate
	overdue           *quota.Rate           // if nil, no turn is ever overdue
	dialling          quota.Counter[string] // by address, the turns of handshakes that may become overdue
}

func (p *pace) wait(ctx context.Context, t turn) error {
	lane, owner, canBeOverdue := p.whole, t.client, p.overdue != nil
	if t.handshake {
		// A flood of handshakes must not crowd out other overdue turns. So each address
		// has one at a time that can be overdue, and all of those have one share.
		lane, owner = p.handshakes, slices.Concat(quota.Owner{"dialling"}, owner)
		if address := t.client[quota.Levels-1]; p.dialling.Add(address, 1) == 1 {
			defer p.dialling.Add(address, -1)
		} else {
			p.dialling.Add(address, -1)
			canBeOverdue = false
		}
	}
	var err error
	if !canBeOverdue {
		err = lane.Wait(ctx, t.client, t.bytes)
	} else if !lane.WaitUntil(ctx, t.client, t.bytes, t.due) {
		if lane, err = p.overdue, ctx.Err(); err == nil {
			err = lane.Wait(ctx, owner, t.bytes)
		}
	}
	if err == nil && lane != p.whole {
		if p.overdue == nil {
			t.client = nil // Nobody misses a turn, since no least share would make up for it.
		}
		p.whole.Charge(t.client, t.bytes)
	}
	return err
}

// savings are bytes that need not wait. Half are rationed, so that
// those who dial again and again leave some for those who seldom do.
type savings struct {
	common, rationed *quota.Rate

	mu    sync.Mutex
	since time.Time
	drawn map[string]int // by address, for at most maxClients
}

func (s *savings) allow(t turn) bool {
	if s.common.Allow(t.bytes) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) >= savedSpan {
		s.since, s.drawn = time.Now(), make(map[string]int)
	}
	address := t.client[quota.Levels-1]
	if s.drawn[address]+t.bytes > ration || len(s.drawn) >= maxClients || !s.rationed.Allow(t.bytes) {
		return false
	}
	s.drawn[address] += t.bytes
	return true
}

// A meter counts what a relay sends, and holds it to its caps.
type meter struct {
	caps       Caps
	saved      *store
	now        func() time.Time // zero while the date is unknown
	capReached chan struct{}    // signalled when the month's bytes run out
	total      *metrics.Count
	history    *history

	clients, backlogs *quota.Pool
	rate, reserve     pace        // the second holds as well while only the reserve is left
	line              *quota.Rate // all that rate has passed, so that what its lanes have saved does not leave at once
	savings           savings     // of the reserve, for handshakes

	monthBytes atomic.Int64
	covered    atomic.Int64 // monthBytes may rise to this before it must be saved again
	saving     sync.Mutex
	writing    atomic.Pointer[time.Time] // since when, or nil
	written    host.Notifier

	mu    sync.Mutex
	month string
	// What was loaded as that month's for certain, until the date is first known. What is carried meanwhile may be a later month's.
	loaded *int64
}

func newMeter(caps Caps, saved *store, now func() time.Time, reg *metrics.Registry) *meter {
	state := saved.read()
	m := &meter{
		caps: caps, saved: saved, now: now, month: state.Month, loaded: new(state.Bytes - state.Undated), capReached: make(chan struct{}, 1),
		total: reg.Counter("relay_bytes_total", "Bytes sent to clients, and for them to the portal."),
	}
	m.monthBytes.Store(state.Bytes)
	m.history = &history{connections: make(map[string]int), days: state.Days}
	m.clients = quota.NewPool(int64(min(cmp.Or(caps.Clients, maxClients), maxClients, carrier.MaxOpenFiles()/2)))
	m.backlogs = quota.NewPool(maxBacklogs)
	m.rate = pace{whole: quota.NewRate(caps.Rate), overdue: quota.NewRate(caps.Rate / 2)}
	m.rate.handshakes = quota.NewRateWithBurst(caps.Rate/4, caps.Rate/3*2) // After a restart all the users dial at once.
	m.line = quota.NewRateWithBurst(caps.Rate, max(caps.Rate/8, 2*quota.MaxPiece))
	even := caps.reserveRate()
	m.reserve = pace{whole: quota.NewRate(even - even/savedPart), handshakes: quota.NewRate(even / 2)}
	half := func() *quota.Rate { return quota.NewRateWithBurst(even/savedPart/2, even*int64(savedSpan.Seconds())/2) }
	m.savings = savings{common: half(), rationed: half()}
	reg.GaugeFunc("relay_clients", "Clients connected.", m.clients.Held)
	return m
}

// thisMonth starts the count afresh if a later month has begun. A count that bears a month
// still to come was dated by a wrong clock, and is taken for this month's.
func (m *meter) thisMonth() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := m.now(); !now.IsZero() {
		month := monthOf(now)
		if m.month != "" && month > m.month {
			m.monthBytes.Add(-*cmp.Or(m.loaded, new(m.monthBytes.Load())))
		}
		if month != m.month {
			m.covered.Store(0)
		}
		m.month, m.loaded = month, nil
	}
	return m.month
}

func (m *meter) spent() bool {
	m.thisMonth()
	return m.caps.MonthlyBytes > 0 && m.monthBytes.Load() >= m.caps.MonthlyBytes
}

// onReserve reports whether all that is left is what was kept back for the rest of the month.
func (m *meter) onReserve() bool { return m.isAhead(0) }

// isAhead reports whether what is left would, at the reserve's rate, run out that much early.
// While the date is unknown, it may have to last the whole month.
func (m *meter) isAhead(by time.Duration) bool {
	rate := m.caps.reserveRate()
	if rate == 0 || m.monthBytes.Load() < m.caps.MonthlyBytes/2 {
		return false
	}
	m.thisMonth()
	span := reserveSpan
	if now := m.now().UTC(); !now.IsZero() {
		span = time.Date(now.Year(), now.Month()+1, 2, 0, 0, 0, 0, time.UTC).Sub(now)
	}
	return m.caps.MonthlyBytes-m.monthBytes.Load() <= rate*int64((span-by).Seconds())
}

// save writes the exact count, for when the relay has stopped sending.
func (m *meter) save() {
	m.saving.Lock()
	m.covered.Store(0)
	m.write(0)
}

// checkpoint is save for while it is sending, and leaves the count as far ahead as it was.
func (m *meter) checkpoint() {
	m.saving.Lock()
	m.write(0)
}

// cover returns once no crash can forget the bytes that have been counted, unless the disk fails or is slow.
// The relay then goes on, since to stop would reveal its successor.
func (m *meter) cover(ctx context.Context) {
	uncovered := func() bool { return m.caps.MonthlyBytes > 0 && m.monthBytes.Load() > m.covered.Load() }
	for uncovered() {
		written, wait := m.written.Next(), savePatience
		if !uncovered() {
			return
		}
		if m.saving.TryLock() { // The last save waits for this lock, and so for the goroutine.
			go m.write(max(min(m.total.Value(), m.caps.MonthlyBytes/stepsPerMonth), leastStep))
		} else if since := m.writing.Load(); since != nil {
			wait -= time.Since(*since)
		}
		if wait <= 0 || !host.Await(ctx, wait, written, nil) {
			return
		}
	}
}

// write saves a count that is some bytes ahead. The caller has locked saving, and write unlocks it.
func (m *meter) write(ahead int64) {
	m.writing.Store(new(time.Now()))
	defer m.written.Notify()
	defer m.saving.Unlock()
	defer m.writing.Store(nil)
	m.thisMonth()
	m.mu.Lock()
	month, bytes := m.month, max(m.monthBytes.Load()+ahead, m.covered.Load())
	undated := bytes - *cmp.Or(m.loaded, &bytes)
	m.mu.Unlock()
	_, days := m.history.update(m.now(), m.total.Value)
	saved := m.saved.read()
	if saved.Bytes != bytes || saved.Month != month || saved.Undated != undated || !slices.Equal(saved.Days, days) || m.saved.disk.Check() != nil {
		m.saved.update(func(s *savedState) { s.Month, s.Bytes, s.Undated, s.Days = month, bytes, undated, days })
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.month == month {
		m.covered.Store(bytes)
	}
}

// ownerOf tells clients apart by address, which is all that a relay knows of them.
func ownerOf(remote string) quota.Owner {
	addr, _ := netip.ParseAddrPort(remote)
	return quota.ByAddress(addr.Addr())
}

// admit reports whether there is room for one more connection, and pays for its stream if so.
// A client that is told of no room comes back later. One that is left in a queue dials again, and then pays to leave.
func (m *meter) admit(remote string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), maxQueue)
	defer cancel()
	client := ownerOf(remote)
	return m.clients.HasRoom(client) && m.pay(ctx, client, streamFrames*uplinkCost(0), true) == nil
}

// forPeer is [carrier.ListenConfig.Meter].
func (m *meter) forPeer(peer net.Addr) carrier.Pay { return m.account(ownerOf(peer.String())) }

// account returns the way to pay for one direction of one connection.
func (m *meter) account(client quota.Owner) carrier.Pay {
	var paid atomic.Int64
	opened := time.Now()
	return func(ctx context.Context, bytes int) error {
		for ; bytes > 0; bytes -= turnBytes {
			n := min(bytes, turnBytes)
			handshake := paid.Add(int64(n))-int64(n) < handshakeBytes && time.Since(opened) < handshakeTime
			if err := m.pay(ctx, client, n, handshake); err != nil {
				return err
			}
		}
		return nil
	}
}

// pay waits until the caps allow some bytes. It counts them only then, so a client that hangs up uses none.
func (m *meter) pay(ctx context.Context, client quota.Owner, bytes int, handshake bool) error {
	t := turn{client, bytes, handshake, time.Now().Add(time.Duration(bytes) * time.Second / leastShare)}
	if err := m.waitForReserve(ctx, t); err != nil {
		return err
	}
	if err := m.rate.wait(ctx, t); err != nil {
		return err
	}
	if err := m.line.Wait(ctx, client, bytes); err != nil {
		return err
	}
	m.total.Add(int64(bytes))
	if used := m.monthBytes.Add(int64(bytes)); m.caps.MonthlyBytes > 0 && used >= m.caps.MonthlyBytes {
		host.Wake(m.capReached)
		return errCapReached
	}
	m.cover(ctx)
	return nil
}

// waitForReserve holds a turn to the reserve's rate. That is an average over weeks,
// so while the month can afford it, nobody is made to wait as if for a blocked relay.
func (m *meter) waitForReserve(ctx context.Context, t turn) error {
	if !m.onReserve() {
		return nil
	}
	if !t.handshake && !m.isAhead(maxAhead) {
		m.reserve.whole.WaitUntil(ctx, t.client, t.bytes, t.due)
		return ctx.Err()
	}
	t.handshake = t.handshake || t.bytes <= uplinkCost(0) // A ping that is late would cost a handshake.
	if t.handshake && m.savings.allow(t) {
		return nil
	}
	return m.reserve.wait(ctx, t)
}

// uplinkCost returns the most that is sent to pass on one read of n bytes. Each has a padded record of its own.
func uplinkCost(n int) int { return carrier.MostSent(n + frameBytes) }

// A meteredConn is a client's connection. It pays for what it reads, since that goes
// on to the portal. The listener pays for what it writes.
type meteredConn struct {
	net.Conn
	ctx     context.Context
	history *history
	client  quota.Owner
	pay     carrier.Pay
	backlog *quota.Claim // holds one unit while a Write waits
	evict   func()       // ends the connection
	moved   atomic.Int64
}

func (c *meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n == 0 {
		return 0, err
	}
	if err := c.pay(c.ctx, uplinkCost(n)); err != nil {
		return 0, err
	}
	c.note(n)
	return n, err
}

func (c *meteredConn) Write(p []byte) (int, error) {
	if !c.backlog.Grow(1) {
		c.evict()
		return 0, net.ErrClosed
	}
	defer c.backlog.Shrink(1)
	c.note(len(p))
	return c.Conn.Write(p)
}

// note counts the connection as a person's, once it has shown that it is not a probe.
func (c *meteredConn) note(bytes int) {
	if moved := c.moved.Add(int64(bytes)); moved >= handshakeBytes && moved-int64(bytes) < handshakeBytes {
		context.AfterFunc(c.ctx, c.history.arrive(c.client[quota.Levels-1]))
	}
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
