package portal

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// An attachment is one uplink of one relay.
type attachment struct {
	*portal
	relay         *relay
	uplink        *uplink.Uplink
	lag           *uplink.Lag
	consent       record.Signature
	unread        *quota.Claim
	statusChanged chan struct{}
	writes        *rate.Limiter
	rosters       uint32 // how many the relay has; belongs to sendStatus
}

// ingressTime returns the clock by which the ingress tells a new first flight from
// a replay. A wall clock that is behind would let in the last run's flights, so it
// is used only once the council has had a moment to correct it.
func ingressTime(clock *host.Clock) func() time.Time {
	opened := time.Now()
	return func() time.Time {
		if !clock.IsSet() && time.Since(opened) < starting {
			return time.Time{}
		}
		return clock.Now()
	}
}

func (p *portal) serveIngress(ctx context.Context, v visitor) {
	var hello uplink.Attach
	if uplink.Receive(v, &hello, uplink.MaxHello) != nil {
		return
	}
	contact, hasToken := p.operator.Tokens.Open(v.Relay, hello.Token)
	welcome := uplink.Decision{Outcome: uplink.Solve}
	if hasToken {
		p.mu.Lock()
		welcome = p.hasRoom(v.Relay, contact)
		p.mu.Unlock()
		welcome.Portal, welcome.Enrollers = p.signer.Key(), p.Siblings
		welcome.Seen = addrOf(v.RemoteAddr())
		welcome.Time = p.clock.Now()
	}
	if uplink.Send(v, &welcome) != nil || welcome.Outcome != uplink.Admitted {
		return
	}
	var consent record.Signature
	if uplink.Receive(v, &consent, uplink.MaxHello) != nil {
		return
	}
	if !v.Relay.Verify(message.Consent(p.Network.ID(), p.signer.Key()), consent) {
		return
	}
	lag := new(uplink.Lag)
	timing := uplink.Timing{Lag: lag, Overdue: p.doubts, Margin: liveness.Overdue}
	t, unread, err := p.openUplink(v, quota.Owner{notInService, string(v.Relay[:])}, timing)
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	a := &attachment{
		portal: p, uplink: t, lag: lag, consent: consent, unread: unread, statusChanged: make(chan struct{}, 1), rosters: hello.Rosters,
		writes: rate.NewLimiter(writesPerSecond, writeBurst),
	}
	if !a.attach(ctx, v.Relay, contact, hello.MaxClients) {
		return
	}
	defer a.detach()
	p.tasks.Go(func() { a.sendStatus(ctx) })
	p.serveStreams(t, func(purpose uplink.Purpose, stream net.Conn) { a.serveStream(ctx, purpose, stream) })
}

// attach makes this the relay's uplink, in place of any other.
func (a *attachment) attach(ctx context.Context, key record.Key, contact record.Contact, maxClients uint32) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.hasRoom(key, contact).Outcome != uplink.Admitted { // others may have attached meanwhile
		return false
	}
	r := a.entry(key)
	if r.contact == nil {
		r.contact = &contact
	}
	if r.uplink == nil {
		a.makeRoom(contact)
		a.totals.attached++
	} else {
		a.tasks.Go(r.uplink.Close)
	}
	a.relay, r.uplink, r.statusChanged, r.maxClients = r, a.uplink, a.statusChanged, maxClients
	r.lag, r.consent = a.lag, a.consent
	r.attached = time.Now()
	r.startAfresh()
	a.review(ctx, r, time.Now())
	a.reportSoon(r)
	return true
}

func (a *attachment) detach() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.relay; r.uplink == a.uplink {
		r.uplink, r.statusChanged = nil, nil
		r.probeAt = time.Now().Add(recheckProbe) // by when it should have found a sibling
		a.totals.attached--
		host.Wake(a.doubts)
	}
}

func (a *attachment) serveStream(ctx context.Context, purpose uplink.Purpose, stream net.Conn) {
	switch {
	case purpose == uplink.Forward:
		a.carry(stream)
	case !a.writes.Allow():
	case purpose == uplink.Register:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		var w uplink.Write
		if uplink.Receive(stream, &w, uplink.MaxWrite) == nil && a.admit(w.Registration) {
			a.count.writes.Inc()
			uplink.Send(stream, a.forwarder.Deliver(ctx, &w.Batch))
		}
	case purpose == uplink.Time:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		uplink.Send(stream, new(timebound.Exactly(a.clock.Now())))
	case purpose == uplink.Leave, purpose == uplink.CapReached:
		a.leave(purpose)
	}
}

func (a *attachment) carry(stream net.Conn) {
	groups, err := uplink.ReadClientGroups(stream)
	if err != nil {
		return
	}
	from := a.origin(a.relay, groups)
	a.unread.Move(from.Relay) // A relay comes into service without attaching again.
	a.tunnels.Serve(stream, from)
}

// admit reports whether to carry a registration to its replicas, and has it sent to the council too.
func (a *attachment) admit(raw []byte) bool {
	reg, err := record.ParseRegistration(raw)
	if err != nil || reg.Grant.Relay != a.relay.key {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.mayRegister(a.relay, reg.Grant) {
		return reg.Sealed == nil // a withdrawal does no harm
	}
	if out := &a.outbox; len(out.registrations) < maxUnsent {
		out.registrations = append(out.registrations, raw)
		host.Wake(out.news)
	}
	return true
}

func (a *attachment) leave(why uplink.Purpose) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.relay; r.uplink == a.uplink && r.health != withdrawn {
		r.spent = why == uplink.CapReached
		a.lose(r, withdrawn)
	}
}

// repeatAfter spaces the repeats of a late status message, whose seats the relay may have
// ignored. They grow rarer because on a slow uplink every one is late.
var repeatAfter = []time.Duration{0, 0, time.Second, 4 * time.Second, 16 * time.Second, time.Minute}

// sendStatus keeps the relay informed for as long as the uplink lasts. It repeats
// itself now and then, for the sake of the relay's clock.
func (a *attachment) sendStatus(ctx context.Context) {
	defer a.uplink.Close()
	var told gist
	var due time.Time
	for repeats := 0; ; {
		b := a.status()
		if told.update(b) {
			repeats, due = 0, time.Time{}
		}
		if sent := time.Now(); !sent.Before(due) {
			b.Time = a.clock.Now()
			if a.uplink.Call(ctx, uplink.SendStatus, b, nil) != nil {
				return
			}
			a.rosters += uint32(len(b.Rosters))
			wait := a.Network.Params().Lease
			if late := time.Since(sent) > uplink.MaxStatusDelay; late && repeats < len(repeatAfter) {
				wait, repeats = min(wait, repeatAfter[repeats]), repeats+1
			}
			if due = time.Now().Add(a.uplink.Pace(wait)); len(b.Rosters) == uplink.MaxRosters {
				continue
			}
		}
		select {
		case <-a.statusChanged:
		case <-time.After(time.Until(due)):
		case <-a.uplink.Done():
			return
		}
	}
}

// A gist is what a relay has been told. It leaves out whatever one member could change
// at will, to cause endless status messages: its signature, and whether it still stands by that.
type gist struct {
	rest      []byte // the status message, without endorsements
	endorsers map[endorser]bool
}

type endorser struct {
	seat   int
	member uint16
}

// update takes in a status message, and reports whether it has news.
func (g *gist) update(b *uplink.Status) (news bool) {
	rest := *b
	rest.Seats = slices.Clone(b.Seats)
	for i := range rest.Seats {
		rest.Seats[i].Endorsements = nil
	}
	if encoded := wire.Marshal(&rest); !bytes.Equal(encoded, g.rest) {
		news, *g = true, gist{encoded, map[endorser]bool{}}
	}
	known := len(g.endorsers)
	for i, seat := range b.Seats {
		for _, vote := range seat.Endorsements {
			g.endorsers[endorser{i, vote.Member}] = true
		}
	}
	return news || len(g.endorsers) > known
}

func (a *attachment) status() *uplink.Status {
	rosters := a.Network.Rosters(a.rosters)
	b := &uplink.Status{Rosters: rosters[:min(len(rosters), uplink.MaxRosters)]}
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	b.State, b.Reason = r.state()
	h := a.conditions
	b.Failing, b.Timed = r.port == closed, a.clock.IsSet()
	b.Final = r.confirmed() && h.quorum && b.Timed && h.directories == [2]bool{true, true}
	b.Seats = a.seats(r)
	return b
}
