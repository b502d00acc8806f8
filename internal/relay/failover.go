package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/uplink"
)

const (
	// Portals are tried in turn, hedgeDelay apart. No client is waiting for a relay that
	// has just started, so that gives each portal firstHedgeDelay, and tends to keep its own.
	hedgeDelay      = 250 * time.Millisecond
	firstHedgeDelay = 2 * time.Second

	// attachTimeout is short so that, once a partition heals, the relay makes new
	// connections and does not wait for TCP's backoff on old ones.
	attachTimeout = 4 * time.Second

	// Each false alarm doubles the silence that starts a failover, up to
	// maxSilence, until there has been none for falseAlarmMemory.
	maxSilence       = 4 * uplink.Quiet
	falseAlarmMemory = time.Minute

	// A relay behind NAT must be back within timing.CloseFailover. So it bears less silence, and
	// does not wait for TCP to repeat a first packet, as long as its portal may be waiting for it.
	maxCloseSilence = timing.Settle - uplink.CloseWatch - timing.Beat
	knockEvery      = 400 * time.Millisecond
	knockFor        = uplink.CloseWatch + timing.CloseFailover // after the portal was last heard

	// An uplink has lasted if it was still heard so long after it began.
	lasting = 10 * time.Second

	// returnAfter is how long a relay stays with a portal that does not know it,
	// before it tries the last one that did.
	returnAfter = 5 * time.Second

	// unlistedAfter keeps a passing fault of the nodes or the council from the volunteer.
	unlistedAfter = time.Minute
)

var errRecovered = errors.New("the old uplink was heard again")

// A portalAddr says how to reach a portal. If ingress is zero, the enroller is asked for it.
type portalAddr struct {
	enroller string
	ingress  uplink.Endpoint
	detour   bool      // the enroller is to carry the uplink, since the ingress cannot be reached
	awaited  time.Time // until when to wait for a path to the ingress, before dialling it
}

// An attacher keeps an instance attached to one of its operator's portals.
type attacher struct {
	*instance
	uplink     *uplink.Uplink
	portal     portalAddr // at the other end of uplink
	portalKey  record.Key
	onDetour   bool // the uplink ends at its enroller
	receiving  sync.WaitGroup
	attachedAt time.Time
	// letDown has the enrollers of the portals whose uplinks have not lasted, the latest last, since one did.
	letDown []string
	shaky   bool // the uplink before this one did not last. One alone may be chance.

	silenceLimit time.Duration // the silence that starts a failover
	falseAlarmAt time.Time     // when that last proved too short
	returnAt     time.Time     // when to try the last portal that knew the relay
	enrolled     bool          // since it started
	// visited has the enrollers of the portals that did not know a relay which has just enrolled. It is otherwise nil.
	visited   map[string]bool
	siblingAt time.Time // before which it does not leave a portal that is only overloaded
	drained   drained
	evictions int       // see choice.Ranking.Instead
	wishAt    time.Time // before which it seeks no nearer portal
	wishes    backoff
	listedAt  time.Time // when it last had no reason to think that lookups miss it
}

// stayAttached keeps an uplink until ctx ends or the address changes. It closes a silent
// uplink only once it has another, because a failover breaks every client's connection.
func (in *instance) stayAttached(ctx context.Context) error {
	a := &attacher{instance: in, silenceLimit: uplink.Quiet, listedAt: time.Now(), wishes: backoff{firstWish}}
	defer a.detach()
	var silent *uplink.Uplink // in whose silence no other portal was found
	for retry := new(backoff); ctx.Err() == nil; {
		if a.uplink.Silence() < a.silenceLimit {
			*retry = backoff{}
			if a.uplink == silent {
				in.reporter.setNoPortal(nil)
			}
			silent = nil
			sound := in.search.sound
			if in.endSearch(); a.uplink.IsOwed() { // A portal may be heard and yet hear nothing, so a detour may still be needed.
				in.search.sound = sound
			}
			if a.hasLasted() {
				a.letDown, a.shaky = nil, false
			}
			// Silence counts from a write, but shows only once a ping has followed
			// that write. Checking twice in each uplink.Quiet leaves time for the ping.
			host.Await(ctx, min(a.silenceLimit-a.uplink.Silence(), uplink.Quiet/2), a.uplink.Done(), nil)
			if time.Since(a.falseAlarmAt) > falseAlarmMemory {
				a.silenceLimit = uplink.Quiet
			}
			a.seekGrants(ctx)
			a.saveOrReturn(ctx)
			a.leaveIfAsked(ctx)
			a.seekNearer(ctx)
			a.reviewSeats()
			continue
		}
		if a.shaky && !a.hasLasted() {
			a.letDown = append(without(a.letDown, a.portal.enroller), a.portal.enroller)
		}
		in.search.attaching = true
		switch err := a.attach(ctx, a.uplink, a.candidates(in.search.round()), uplink.Attach{}); {
		case errors.Is(err, errAddressChanged):
			return err
		case errors.Is(err, errNoToken):
			if err := in.enrol(ctx); err != nil {
				return err
			}
			a.enrolled, a.visited = true, map[string]bool{}
			continue
		case errors.Is(err, errRecovered):
			// More handshakes would add to the load that made the uplink slow.
			a.silenceLimit, a.falseAlarmAt = min(2*a.silenceLimit, a.mostSilence()), time.Now()
		case err != nil:
			silent = a.uplink
			if in.reportNoPortal(ctx, err); in.search.widen(ctx) {
				continue
			}
		default:
			in.endSearch() // The line may drop again during the sleep.
		}
		host.Sleep(ctx, retry.next(maxRetry))
	}
	return ctx.Err()
}

func (a *attacher) mostSilence() time.Duration {
	if a.holes != nil {
		return maxCloseSilence
	}
	return maxSilence
}

func (a *attacher) hasLasted() bool { return a.uplink.Heard().Sub(a.attachedAt) >= lasting }

// saveOrReturn saves the present portal as the one to use after a restart, once the council has confirmed the relay
// there. Until then it tries now and then to return to the last such portal: while the council is down, any other
// has older grants, or none. A relay that has just enrolled knows of no such portal, and saves any that has grants.
func (a *attacher) saveOrReturn(ctx context.Context) {
	best := a.confirmedOn.Load() == a.uplink || a.knownToPortal.Load() && (a.Private != nil || a.enrolled && a.confirmedOn.Load() == nil)
	switch last := a.savedPortal(); {
	case last == a.portal || ctx.Err() != nil:
	case best || last.enroller == a.portal.enroller:
		a.saved.update(func(s *savedState) { s.Enroller, s.Ingress = a.portal.enroller, a.portal.ingress })
	case time.Now().After(a.returnAt) && a.uplink.Silence() < a.silenceLimit:
		a.attach(ctx, nil, []portalAddr{last, {enroller: last.enroller}}, uplink.Attach{})
		a.returnAt = time.Now().Add(returnAfter)
	}
}

// seekGrants visits each other portal of its circle once, while the council is down. A relay
// that has just enrolled may have lost its disk, and with it the name of the one that has its grants.
func (a *attacher) seekGrants(ctx context.Context) {
	if a.knownToPortal.Load() || a.Private != nil {
		a.visited = nil
	}
	if a.visited == nil || !a.stranger.Load() || time.Now().Before(a.returnAt) {
		return
	}
	a.visited[a.portal.enroller] = true
	if left := slices.DeleteFunc(a.circle(), func(enroller string) bool { return a.visited[enroller] }); len(left) > 0 {
		a.attach(ctx, nil, []portalAddr{{enroller: left[0]}}, uplink.Attach{})
		a.returnAt = time.Now().Add(returnAfter)
	}
}

// reviewSeats tells the volunteer if a registration has long gone unsaved, or the portal has long had no seat to give a relay in service.
func (a *attacher) reviewSeats() {
	seats, status := a.seats.all(), a.lastStatus.Load()
	seatless := len(seats) == 0 && a.Private == nil && status != nil && status.State == message.Serving && !status.Final
	if !seatless && !slices.ContainsFunc(seats, func(s *seat) bool { return s.unsaved.Load() }) {
		a.listedAt = time.Now()
	}
	a.reporter.setUnlisted(time.Since(a.listedAt) > unlistedAfter)
}

func (a *attacher) savedPortal() portalAddr {
	saved := a.saved.read()
	return portalAddr{enroller: saved.Enroller, ingress: saved.Ingress}
}

func (a *attacher) detach() {
	if a.uplink != nil {
		a.uplink.Close()
	}
	a.receiving.Wait()
}

// candidates lists the portals to try: the last ingress, and then the enrollers. Enrollers
// come last because their addresses are public, so a censor may watch who visits them.
func (a *attacher) candidates(enrollers []string) (portals []portalAddr) {
	if a.uplink != nil {
		portals = []portalAddr{a.portal}
		enrollers = append(enrollers[1:], enrollers[0]) // Its own enroller has probably failed with its ingress.
	} else if last := a.savedPortal(); last.ingress.Addr != "" {
		portals = []portalAddr{last}
	}
	for _, enroller := range enrollers {
		portals = append(portals, portalAddr{enroller: enroller})
	}
	if until := a.uplink.Heard().Add(knockFor); a.holes != nil && time.Now().Before(until) {
		again := a.portal
		again.awaited = until
		portals = append(portals, again)
	}
	// If they are sound, it is the paths to their ingresses that fail, and other portals might be no better.
	// A relay that has never attached is left to tell its volunteer, who has probably yet to open a firewall.
	if a.search.soundOf(enrollers) >= witnesses && len(a.saved.read().Portals) > 0 {
		for _, enroller := range enrollers {
			if a.search.soundOf([]string{enroller}) > 0 {
				portals = append(portals, portalAddr{enroller: enroller, detour: true})
			}
		}
	}
	// The first to admit the relay gets it, so one that then stalls must not stay first.
	slices.SortStableFunc(portals, func(p, q portalAddr) int {
		return slices.Index(a.letDown, p.enroller) - slices.Index(a.letDown, q.enroller)
	})
	return portals
}

// attach replaces the uplink. It returns errRecovered if old, which may be nil, is heard first.
// Terms has just the conditions on which the relay wants the new portal.
func (a *attacher) attach(ctx context.Context, old *uplink.Uplink, portals []portalAddr, terms uplink.Attach) error {
	token := a.saved.read().Token
	if token == nil {
		return errNoToken
	}
	var failures error
	for terms.Token = token; len(portals) > 0; {
		first := a.dialFirst(ctx, old, portals, token)
		if errors.Is(first.err, errRecovered) {
			return first.err
		} else if first.err != nil {
			return errors.Join(failures, first.err)
		}
		err := a.attachAt(ctx, first, terms)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
		a.search.note(first.portal.enroller, false) // Its ingress was reached, and would not do.
		portals = slices.DeleteFunc(portals, func(p portalAddr) bool { return p.enroller == first.portal.enroller })
	}
	return failures
}

// attachAt makes a connection to an ingress the uplink, or closes it.
func (a *attacher) attachAt(ctx context.Context, first dialed, terms uplink.Attach) error {
	terms.BeaconKey = record.NewSeed()
	u, welcome, err := a.startUplink(ctx, first.conn, &terms)
	if err != nil {
		first.conn.Close()
		return err
	}
	if !welcome.KeyedBeacons {
		terms.BeaconKey = a.Contact.Secret
	}
	a.detach()
	if a.drained.from = ""; terms.Drained {
		a.drained.from = a.portal.enroller
	}
	a.shaky = a.uplink != nil && !a.hasLasted()
	a.attachedAt, a.portalKey, a.onDetour = time.Now(), welcome.Portal, first.door != first.portal.ingress
	a.uplink, a.portal, a.returnAt = u, first.portal, time.Now().Add(returnAfter)
	a.knownToPortal.Store(false)
	a.stranger.Store(false)
	a.askedToLeave.Store(nil)
	a.current.Store(u)
	a.changed.Notify()
	ingress, caller := ingressAddr(first.portal.ingress, first.conn), ingressAddr(first.door, first.conn).Addr()
	a.receiving.Go(func() { a.receiveStatus(ctx, u, ingress, caller, terms.BeaconKey) })
	if a.addressHasChanged(welcome.Seen.Addr()) {
		host.Wake(a.addressChanged) // The uplink stays, to carry the withdrawals.
	}
	return nil
}

// startUplink presents the token to an ingress.
func (in *instance) startUplink(ctx context.Context, conn net.Conn, attach *uplink.Attach) (_ *uplink.Uplink, d uplink.Decision, _ error) {
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	attach.MaxClients, attach.Rosters, attach.Private, attach.PartTime = in.meter.users(), in.rosterCount(), in.Private != nil, in.PartTime
	attach.Prompt = claimPrompt && in.holes != nil
	sent := time.Now()
	if err := uplink.Exchange(ctx, conn, attach, &d); err != nil {
		return nil, d, err
	}
	if err := in.refusalIn(&d); err != nil {
		return nil, d, err
	}
	in.takeTime(&d, sent)
	in.saved.update(func(s *savedState) { s.Siblings = d.Enrollers })
	consent := in.Signer.Sign(message.Consent(in.Link.Network, d.Portal))
	if err := uplink.Send(conn, &consent); err != nil {
		return nil, d, err
	}
	in.toldUsers.Store(attach.MaxClients)
	u, err := uplink.RelayEnd(conn, uplink.Shape(in.Signer))
	return u, d, err
}

// A dialed is the result of connecting to one portal's ingress.
type dialed struct {
	portal portalAddr
	door   uplink.Endpoint // that ingress, or on a detour the enroller
	conn   net.Conn        // nil if err is not
	err    error
}

// dialFirst returns a connection to the first ingress that answers, unless old is heard first.
func (in *instance) dialFirst(ctx context.Context, old *uplink.Uplink, portals []portalAddr, token []byte) dialed {
	delay := hedgeDelay
	if old == nil {
		delay = firstHedgeDelay
	}
	ctx, cancel := context.WithCancel(ctx)
	results, running := make(chan dialed, len(portals)), 0
	defer func() {
		for cancel(); running > 0; running-- {
			if loser := <-results; loser.err == nil {
				loser.conn.Close()
			}
		}
	}()
	var failures error
	for old.Silence() >= uplink.Quiet {
		if len(portals) > 0 {
			go func(portal portalAddr) { results <- in.dialIngress(ctx, portal, token) }(portals[0])
			portals, running = portals[1:], running+1
		} else if running == 0 {
			return dialed{err: failures}
		}
		select {
		case <-time.After(delay):
		case result := <-results:
			running--
			if result.err == nil && old.Silence() < uplink.Quiet {
				result.conn.Close()
			} else if result.err == nil || errors.Is(result.err, errAddressChanged) {
				return result
			}
			failures = errors.Join(failures, result.err)
		}
	}
	return dialed{err: errRecovered}
}

func (in *instance) dialIngress(ctx context.Context, portal portalAddr, token []byte) dialed {
	if !portal.awaited.IsZero() {
		if err := in.awaitPath(ctx, portal.ingress.Addr, portal.awaited); err != nil {
			return dialed{err: err}
		}
		portal.awaited = time.Time{}
	}
	timestamp := in.timeForIngress()
	if portal.ingress.Addr == "" { // That takes three round trips, and the ingress two. A far portal's would not fit in one timeout.
		applying, cancel := context.WithTimeout(ctx, attachTimeout)
		d, err := in.apply(applying, portal.enroller, in.Application(in.Link.Operator, token))
		cancel()
		if err != nil {
			return dialed{err: err}
		}
		portal.ingress, timestamp = d.Ingress, d.ForIngress()
	}
	ctx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	if !portal.detour {
		conn, err := in.dial(ctx, portal.ingress, in.Signer, timestamp)
		return dialed{portal, portal.ingress, conn, err}
	}
	portal.detour = false // It is the same portal, and its ingress is the first to try next time.
	door := uplink.Enroller(in.Link.Network, in.Link.Operator, portal.enroller)
	conn, err := in.dial(ctx, door, in.Signer, in.clock.Now())
	if err != nil {
		return dialed{err: err}
	}
	if err := uplink.Send(conn, &uplink.Application{Detour: true}); err != nil {
		conn.Close()
		return dialed{err: err}
	}
	return dialed{portal, door, conn, nil}
}

// awaitPath returns nil as soon as the machine at addr answers. It makes no handshake, since a portal that is silent may be
// overloaded. Its dials overlap, since a round trip may be longer than the time between them.
func (in *instance) awaitPath(ctx context.Context, addr string, until time.Time) error {
	var knocks sync.WaitGroup
	defer knocks.Wait()
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	answers := make(chan error, 1)
	for {
		knocks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, uplink.Quiet)
			defer cancel()
			conn, err := in.Host.Sockets().DialTCP(ctx, addr)
			if err == nil {
				conn.Close()
			} else if !host.IsRefused(err) {
				return
			}
			select {
			case answers <- err:
			default:
			}
		})
		var err error
		select {
		case <-time.After(knockEvery):
			continue
		case err = <-answers:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("%w: %w", uplink.ErrNoConnection, err)
		}
		return nil
	}
}

// claimPrompt has a relay behind NAT replaced after 7 s of silence, and not 20, which gives its people a successor 16 s sooner.
// It is off, since a sound relay that is slow to reach a far or overloaded sibling is then replaced too. Turn it on once
// a sibling can say that a relay is on its way in. See journal 2932.
const claimPrompt = false
