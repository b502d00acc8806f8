package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
)

const (
	// failoverWait is how long a client is kept waiting while the relay changes portal.
	failoverWait = 3 * time.Second
	// uplinkRecheck is how often a silent uplink is checked, by those that wait for it.
	uplinkRecheck = 150 * time.Millisecond
	// leaveTimeout bounds a withdrawal with the wait for a successor. The disk has the rest of stopTimeout.
	leaveTimeout = 3 * time.Second
	// stopTimeout leaves a second of the 5 within which a relay stops. What is not saved by then is left as a crash would leave it.
	stopTimeout = 4 * time.Second
)

// An instance is a relay at one public address. If the address changes, the relay
// starts a new instance, with a new identity, uplink and seats.
type instance struct {
	*relay
	Identity
	secret            record.Seed   // that the Identity derives from
	skew              time.Duration // of its listener
	addressFromPortal bool          // a portal reported the address, so it may change
	addressChanged    chan struct{}
	askedToLeave      atomic.Pointer[uplink.Status] // that has yet to be acted on
	portalsChanged    chan struct{}
	measured          chan struct{} // the round trips to them have changed
	knownToPortal     atomic.Bool   // the present portal has heard of this relay from the council
	stranger          atomic.Bool   // see uplink.Status
	foundClosed       atomic.Bool   // by the portal that last tried its port
	seats             *seats
	groups            grouper
	conns             sync.Map      // its keys are the clients' *meteredConn
	full              chan struct{} // a client has found no place
	refused           chan struct{} // one has been turned away, for that or any other lack
	starved           atomic.Uint32 // what it has to tell as uplink.Starved, if not zero
	toldUsers         atomic.Uint32 // what the portal takes the relay to bear
	standing          atomic.Pointer[standing]
	standingChanged   chan struct{}
	// The backups are kept in memory alone. A relay that has been down has probably
	// been replaced, which a portal with an empty disk could not know.
	backups uplink.Backups // belongs to receiveStatus

	current     atomic.Pointer[uplink.Uplink] // nil before the first
	confirmedOn atomic.Pointer[uplink.Uplink] // the last on which the council confirmed its seats
	lastStatus  atomic.Pointer[uplink.Status]
	changed     host.Notifier // when the uplink is replaced, or the clock is corrected

	holes *punch.Door // nil unless it is behind NAT

	// Only for a private relay:
	revoked chan struct{}
	granted atomic.Pointer[privateSeats]
	told    host.Notifier // of that, or of a status

	mu      sync.Mutex
	network *record.Network
}

func newInstance(r *relay, secret record.Seed, addr netip.AddrPort, fromPortal bool) *instance {
	in := &instance{relay: r, secret: secret, Identity: NewIdentity(secret, addr, r.Carrier, r.Domain), addressFromPortal: fromPortal, skew: carrier.NewSkew()}
	in.addressChanged, in.revoked = make(chan struct{}, 1), make(chan struct{}, 1)
	in.portalsChanged, in.measured = make(chan struct{}, 1), make(chan struct{}, 1)
	in.full, in.refused = make(chan struct{}, 1), make(chan struct{}, 1)
	in.seats = &seats{instance: in, held: make(map[record.Grant]*seat), released: make(map[record.Grant]*seat)}
	in.standing.Store(in.loadStanding())
	in.standingChanged = make(chan struct{}, 1)
	return in
}

// run serves until ctx ends, the address changes or the monthly cap is reached.
func (in *instance) run(ctx context.Context, ln net.Listener) error {
	// The uplink outlasts ctx, since the withdrawals go through it.
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer in.seats.writers.Wait()
	defer tasks.Wait()
	defer end(nil)
	tasks.Go(func() {
		end(tunnel.ServeRelay(life, ln, tunnel.RelayConfig{Admit: in.admit, Refusing: in.refusing, Strands: in.meter.countStrands, Forward: in.forward}))
	})
	tasks.Go(func() { end(in.stayAttached(life)) })
	tasks.Go(func() { in.measurePortals(life) })
	tasks.Go(func() { in.checkWitness(life) })
	tasks.Go(func() { in.keepStanding(life) })
	tasks.Go(func() { in.callRolls(life) })
	tasks.Go(func() { in.tellRefusals(life) })
	tasks.Go(func() {
		meter, done := in.Host.OpenMeter()
		defer done()
		in.watchPace(life, meter)
	})
	tasks.Go(func() { in.tellRoom(life) })
	tasks.Go(func() { in.keepDeposit(life) })
	if len(in.doors) > 1 {
		tasks.Go(func() { end(in.awaitUselessDoor(life)) })
	}
	if in.mapsPort() {
		tasks.Go(func() { end(in.followRouter(life)) })
	}
	if in.Private != nil {
		tasks.Go(func() { in.keepPrivateSeats(life) })
		compared := make(chan struct{}, 1)
		tasks.Go(func() { in.compareRevocations(life, compared) })
		tasks.Go(func() { in.fetchPrivateSeats(life, compared) })
		tasks.Go(func() { in.watchSecret(life) })
		tasks.Go(func() { in.followFronts(life) })
	}

	for {
		select {
		case <-life.Done():
			return context.Cause(life)
		case <-in.addressChanged:
			in.leave(life, uplink.Leave)
			return errAddressChanged
		case <-in.revoked:
			in.leave(life, uplink.Leave)
			return errRevoked
		case <-in.meter.capReached:
			if in.meter.spent() {
				in.leave(life, uplink.CapReached)
				return errCapReached
			}
		case <-ctx.Done():
			if !errors.Is(context.Cause(ctx), ErrVanish) {
				in.handOver(life)
			}
			return nil
		}
	}
}

// leave withdraws every registration, and has the council find a successor. It reports whether one is on its way.
func (in *instance) leave(ctx context.Context, why uplink.Purpose) bool {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	var depositing sync.WaitGroup
	defer depositing.Wait()
	depositing.Go(func() { in.deposit(ctx, in.current.Load()) })
	if !in.seats.withdraw(ctx) {
		in.Log.Warn("could not withdraw in time; the registrations will run out by themselves")
	}
	return in.sayLeaving(ctx, why)
}

// sayLeaving tells the portal, and reports whether the relay is still needed. If it fails, the portal notices the silence.
func (in *instance) sayLeaving(ctx context.Context, why uplink.Purpose) bool {
	u, needed := in.current.Load(), uplink.Needed(false)
	return u.Silence() < uplink.Quiet && u.Call(ctx, why, nil, &needed) == nil && bool(needed)
}

// handOver leaves, but carries the relay's clients until its successor can.
func (in *instance) handOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	if in.hasClients() {
		in.Log.Info("stopping in a few seconds, once this relay's users have another")
	}
	needed := in.leave(ctx, uplink.Leave)
	for needed && in.hasClients() && host.Sleep(ctx, uplinkRecheck) {
		needed = in.sayLeaving(ctx, uplink.Leave)
	}
}

func (in *instance) hasClients() bool {
	for range in.conns.Range {
		return true
	}
	return false
}

// forward copies a client's connection to and from the portal, until either ends or the client is evicted.
func (in *instance) forward(ctx context.Context, conn net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	evict := func() { in.refusing(); end() }
	client := ownerOf(conn.RemoteAddr().String())
	// Whoever has the secret can forge the source of a datagram. So connections over udp
	// share one quota until their clients answer, and are evicted before the others.
	holder := client
	if in.Carrier.OverUDP() {
		holder = slices.Concat(quota.Owner{"unverified"}, client)
	}
	slot := in.meter.clients.Take(holder, evict)
	if slot == nil {
		evict()
		return
	}
	defer slot.Close()
	if in.Carrier.OverUDP() {
		conn = &verifyingConn{Conn: conn, verified: func() { slot.Move(client) }}
	}
	backlog := in.meter.backlogs.Open(client, evict)
	defer backlog.Close()
	groups := in.groups.add(client)
	defer in.groups.remove(client)

	opening, cancel := context.WithTimeout(ctx, failoverWait)
	defer cancel()
	u, err := in.awaitUplink(opening)
	if err != nil {
		return
	}
	stream, err := u.OpenForward(opening, groups)
	if err != nil {
		return
	}
	if in.Hooks.Client != nil {
		conn = in.Hooks.Client(conn)
	}
	defer context.AfterFunc(ctx, func() {
		conn.Close()
		stream.Close()
	})()
	metered := &meteredConn{Conn: conn, ctx: ctx, history: in.meter.history, client: client, pay: in.meter.account(client), backlog: backlog, stream: stream, evict: evict}
	in.conns.Store(metered, nil)
	defer in.conns.Delete(metered)
	tunnel.Join(metered, stream)
}

// awaitUplink waits for an uplink that is not silent.
func (in *instance) awaitUplink(ctx context.Context) (*uplink.Uplink, error) {
	for {
		changed := in.changed.Next()
		if u := in.current.Load(); u.Silence() < uplink.Quiet {
			return u, nil
		}
		if !host.Await(ctx, uplinkRecheck, changed, nil) {
			return nil, ctx.Err()
		}
	}
}

// receiveStatus handles the portal's status messages, in order, until the uplink closes. The portal's own calls come from caller.
func (in *instance) receiveStatus(ctx context.Context, u *uplink.Uplink, ingress netip.AddrPort, caller netip.Addr, beaconKey record.Seed) {
	var punching sync.WaitGroup
	defer punching.Wait()
	attached, detach := context.WithCancel(ctx)
	defer detach()
	defer u.Close()
	if in.holes != nil {
		punching.Go(func() { in.holes.Beacon(attached, ingress, beaconKey) })
		punching.Go(u.WatchClosely)
	}
	for {
		stream, err := u.Accept()
		if err != nil {
			return
		}
		purpose, err := uplink.ReadPurpose(stream)
		if err == nil && purpose == uplink.Punch {
			punching.Go(func() { in.answerRing(attached, stream, caller) })
			continue
		}
		if err == nil && purpose != uplink.SendStatus {
			in.serveBackups(purpose, stream)
			stream.Close()
			continue
		}
		var status uplink.Status
		if err != nil || uplink.Receive(stream, &status, uplink.MaxAnswer) != nil {
			return
		}
		fresh := in.checkClock(ctx, u, &status)
		stream.Close() // only now, so that the portal sees any delay that made it stale
		if !fresh {
			// While the message was delayed, this relay may have been found gone and replaced.
			// Registering now would show the home one relay too many. The portal will send another.
			in.addRosters(status.Rosters)
			continue
		}
		if err := in.applyStatus(ctx, u, &status); err != nil {
			in.reporter.set(Connecting, "the portal's status message does not fit the link; ask its operator for a current one: "+err.Error(), 0)
		}
	}
}

// serveBackups takes the portal's backups, or gives them back. It ignores a purpose of a later revision.
func (in *instance) serveBackups(purpose uplink.Purpose, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	switch purpose {
	case uplink.BackUp:
		var backups uplink.Backups
		if uplink.Receive(stream, &backups, uplink.MaxAnswer) == nil {
			in.backups = backups
		}
	case uplink.Recall:
		for _, b := range in.backups {
			if uplink.Send(stream, &b) != nil {
				return
			}
		}
	}
}

// applyStatus takes the rosters and seats in a status message, and tells the volunteer the state.
func (in *instance) applyStatus(ctx context.Context, u *uplink.Uplink, status *uplink.Status) error {
	network, err := in.addRosters(status.Rosters)
	if err != nil {
		return err
	}
	in.knownToPortal.Store(len(status.Seats) > 0 || status.Final)
	in.stranger.Store(status.Stranger)
	in.lastStatus.Store(status)
	in.foundClosed.Store(status.Failing)
	in.notePlace(status)
	in.notePortals(status.Portals)
	if status.TrySibling {
		in.askedToLeave.Store(status)
	}
	if in.Private != nil { // It takes no seat but its own, whatever a portal offers.
		in.told.Notify()
		return nil
	}
	if status.Final {
		in.seats.releaseUnlisted(status.Seats)
		in.confirmedOn.Store(u)
		in.noteStanding(status)
	}
	for i := range status.Seats {
		if err := in.seats.take(ctx, network, &status.Seats[i]); err != nil {
			in.Log.Warn("ignored a seat that does not verify", "err", err)
		}
	}
	homes := in.seats.homes()
	state, reason := describe(status, homes, in.advice())
	if in.holes != nil && state != Unreachable && state != Connecting {
		reason += "; people reach it through holes punched in your router, and an open port would let more of them in"
	}
	if in.isDisplaced() && awaitsPlace(status) {
		state, reason = Unreachable, in.advice()
	}
	if !in.answers() {
		state, reason = Connecting, noTime
	}
	in.reporter.noteLeft(status.Left)
	in.reporter.set(state, withAge(network, reason), homes)
	return nil
}

// withAge puts first in a status that the volunteer must update, if that is so.
func withAge(network *record.Network, reason string) string {
	if network.TooOld() {
		return "this version of Hopscotch is too old for the network, so please update it; " + reason
	}
	return reason
}

// addRosters adds rosters to the network, whose first must be the one in the link.
func (in *instance) addRosters(rosters []record.Roster) (*record.Network, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.network != nil {
		return in.network, in.network.Extend(rosters...)
	}
	var err error
	in.network, err = record.NamedNetwork(in.Link.Network, rosters)
	return in.network, err
}

// rosterCount counts the versions of the roster that the relay need not be sent.
func (in *instance) rosterCount() uint32 {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.network == nil {
		return 0
	}
	return in.network.Settled()
}
