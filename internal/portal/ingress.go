package portal

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// An attachment is one uplink of one relay.
type attachment struct {
	*portal
	relay         *relay
	uplink        *uplink.Uplink
	socket        net.Conn // under it
	consent       record.Signature
	private       bool
	detour        netip.Addr
	unread        *quota.Claim
	statusChanged chan struct{}
	grantsChanged chan struct{}
	writes        *rate.Limiter
	roll          *tunnelserver.Roll
	rollCalls     *rate.Limiter
	rosters       uint32 // how many the relay has; belongs to sendStatus
}

// ingressTime returns the clock for the ingress's replay filter. A wall clock that is behind would
// accept handshakes that were recorded before a restart. So until the council has told the time, this
// counts from a random moment of the two centuries before 1970, which relays learn at the enroller.
func ingressTime(clock *host.Clock) func() time.Time {
	const year = 365 * 24 * time.Hour
	opened, origin := time.Now(), time.Unix(0, 0).Add(-year-rand.N(200*year))
	return func() time.Time {
		if !clock.IsSet() {
			return origin.Add(time.Since(opened))
		}
		return clock.Now()
	}
}

func (p *portal) serveIngress(ctx context.Context, v visitor) { p.serveAttach(ctx, v, netip.Addr{}) }

// serveAttach attaches a relay that shows a token, and serves its uplink until that ends.
// Detour is the enroller's address, if the relay has come there because it cannot reach the ingress.
func (p *portal) serveAttach(ctx context.Context, v visitor, detour netip.Addr) {
	var hello uplink.Attach
	if uplink.Receive(v, &hello, uplink.MaxHello) != nil {
		return
	}
	contact, hasToken := p.operator.Tokens.Open(v.Relay, hello.Token)
	welcome := uplink.Decision{Outcome: uplink.Solve}
	if hasToken {
		p.mu.Lock()
		welcome = p.hasRoom(v.Relay, contact)
		if hello.IfSpare && (!p.isFit() || p.draining && !hello.Returning || hello.Optional && p.hasItsShare(hello.Crowd)) {
			welcome = uplink.Decision{Outcome: uplink.Busy}
		}
		welcome.Portal, welcome.Enrollers = p.signer.Key(), p.peers.SiblingEnrollers()
		p.mu.Unlock()
		welcome.Seen, welcome.KeyedBeacons = addrOf(v.RemoteAddr()), true
		welcome.Guessed = !p.clock.IsSet() // before the time is read, since it may be set in between
		welcome.Time = p.clock.Now()
	}
	if detour.IsValid() && welcome.Outcome == uplink.Admitted {
		if place := p.detours.Take(quota.ByAddress(contact.Addr.Addr()), func() { go v.Close() }); place != nil {
			defer place.Close()
		} else {
			welcome.Outcome = uplink.Busy
		}
	}
	if hello.Private && welcome.Outcome == uplink.Admitted {
		if place := p.admitPrivate(v, contact, &welcome); place != nil {
			defer place.Close()
		}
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
	t, unread, err := p.openUplink(v, quota.Owner{notInService, string(v.Relay[:])})
	defer unread.Close()
	if err != nil {
		return
	}
	defer t.Close()
	t.PingWithTraffic()
	a := &attachment{
		portal: p, uplink: t, socket: uplinkserver.Socket(v.Conn.Conn), consent: consent, unread: unread, statusChanged: make(chan struct{}, 1), rosters: hello.Rosters,
		writes: rate.NewLimiter(writesPerSecond, writeBurst), private: hello.Private, grantsChanged: make(chan struct{}, 1),
		roll: new(tunnelserver.Roll), rollCalls: rate.NewLimiter(rate.Every(uplink.RollCallGap), 1), detour: detour,
	}
	if isPunched(&contact) {
		if hello.Drained {
			p.calls.MayLeaveAgain(contact.Public)
		}
		defer p.calls.Attach(contact, hello.BeaconKey, t.Ring)()
	}
	if !a.attach(v.Relay, contact, &hello) {
		return
	}
	defer a.detach()
	p.tasks.Go(func() { a.sendStatus(ctx) })
	if !a.private {
		p.tasks.Go(func() { a.backUpGrants(ctx) })
	}
	p.serveStreams(t, func(purpose uplink.Purpose, stream net.Conn) { a.serveStream(ctx, purpose, stream) })
}

// attach makes this the relay's uplink, in place of any other.
func (a *attachment) attach(key record.Key, contact record.Contact, terms *uplink.Attach) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.hasRoom(key, contact).Outcome != uplink.Admitted { // others may have attached meanwhile
		return false
	}
	r := a.entry(key)
	if r.agreed != nil && !r.agreed.Here { // That may be seconds old.
		r.agreed = nil
		a.council.Follow(key)
	}
	if r.contact == nil {
		r.contact = &contact
	}
	if r.uplink != nil {
		r.place.Close()
		a.tasks.Go(r.uplink.Close)
		r.uplink = nil
	}
	if r.place = a.uplinks.Take(a.uplinkOwner(key, contact), func() { a.tasks.Go(a.uplink.Close) }); r.place == nil {
		return false
	}
	a.relay, r.uplink, r.statusChanged, r.maxClients = r, a.uplink, a.statusChanged, terms.MaxClients
	r.consent, r.private, r.partTime, r.grantsChanged = a.consent, a.private, terms.PartTime, a.grantsChanged
	r.attached, r.attachment, r.refused, r.detour = time.Now(), rand.Uint64(), false, a.detour
	if r.drained = (time.Time{}); terms.Drained {
		r.drained = r.attached
	}
	r.socket, a.reach.doors = a.socket, r.attached
	a.step(liveness.Attached{Relay: key, Prompt: terms.Prompt})
	a.review(r, time.Now())
	a.reportSoon(r)
	return true
}

func (a *attachment) detach() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r := a.relay; r.uplink == a.uplink {
		r.uplink, r.socket, r.statusChanged, r.grantsChanged = nil, nil, nil, nil
		a.step(liveness.Detached{Relay: r.key})
		r.place.Close()
	}
}

func (a *attachment) serveStream(ctx context.Context, purpose uplink.Purpose, stream net.Conn) {
	switch {
	case purpose == uplink.Forward:
		a.serveClient(stream)
	case purpose == uplink.Release:
		a.serveRelease(ctx, stream)
	case !a.writes.Allow(): // all other requests share one rate limit
	case purpose == uplink.Register:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		var w uplink.Write
		if uplink.Receive(stream, &w, uplink.MaxWrite) != nil {
			return
		}
		if reg, err := record.ParseRegistration(w.Registration); err == nil && a.acceptRegistration(&w, reg) {
			a.count.writes.Inc()
			delivered := a.forwarder.Deliver(ctx, &w.Batch)
			a.noteDelivery(reg.Grant, delivered)
			saving, cancel := context.WithTimeout(ctx, uplink.Timeout)
			defer cancel()
			a.grants.AwaitSaved(saving, reg.Grant) // only now, so that no client waits for the disk
			uplink.Send(stream, delivered)
		}
	case purpose == uplink.PrivateSeat:
		a.servePrivateSeat(ctx, stream)
	case purpose == uplink.Revocations:
		a.serveRevocations(ctx, stream)
	case purpose == uplink.Fronts && a.private:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		uplink.Send(stream, &message.Update{Countersigned: a.Network.Countersigned()})
	case purpose == uplink.Time:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		uplink.Send(stream, new(timebound.Exactly(a.clock.Now())))
	case purpose == uplink.RollCall && a.rollCalls.Allow():
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		uplink.Send(stream, new(uplink.Count(a.roll.Call())))
	case purpose == uplink.NoRoom, purpose == uplink.Starved:
		a.takeShortage(purpose, stream)
	case purpose == uplink.Keep:
		a.serveDeposit(stream)
	case purpose == uplink.Bears:
		a.resize(stream)
	case purpose == uplink.Leave, purpose == uplink.CapReached:
		stream.SetDeadline(time.Now().Add(uplink.Timeout))
		uplink.Send(stream, new(a.leave(purpose)))
	}
}

// takeShortage takes the relay's word that it lacks room or processors. It may stand still before it has said for how long.
func (a *attachment) takeShortage(purpose uplink.Purpose, stream net.Conn) {
	word := liveness.Strained{Relay: a.relay.key, Drops: purpose == uplink.Starved}
	a.observe(word)
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	uplink.Send(stream, new(uplink.Count)) // One of revision 4 never says, and waits for this.
	var seconds uplink.Count
	if word.Drops && uplink.Receive(stream, &seconds, uplink.MaxHello) == nil && seconds > 1 {
		word.For = time.Duration(seconds-1) * time.Second
		a.observe(word)
	}
}

// resize takes the number of users that the relay now bears, and echoes it. The next review tells the council.
func (a *attachment) resize(stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var users uplink.Count
	if uplink.Receive(stream, &users, uplink.MaxHello) != nil {
		return
	}
	a.mu.Lock()
	if a.relay.uplink == a.uplink {
		a.relay.maxClients = uint32(users)
	}
	a.mu.Unlock()
	uplink.Send(stream, &users)
}

// serveClient serves a connection that the relay has forwarded.
func (a *attachment) serveClient(stream net.Conn) {
	groups, err := uplink.ReadClientGroups(stream)
	if err != nil {
		return
	}
	a.observe(liveness.Brought{Relay: a.relay.key})
	from := a.origin(a.relay, groups)
	a.unread.Move(from.Relay) // A relay comes into service without attaching again.
	from.Roll = a.roll
	a.serveTunnel(stream, from)
}

// acceptRegistration reports whether to carry a registration to its replicas. It queues a copy for the council.
func (a *attachment) acceptRegistration(w *uplink.Write, reg *record.Registration) bool {
	if reg.Grant.Relay != a.relay.key || !a.forReplicas(&w.Batch, reg.Grant) {
		return false
	}
	if reg.Grant.Private() {
		return a.private // The council has no use for a copy.
	}
	withdrawal := false
	if reg.Sealed == nil {
		_, err := reg.Verify(a.Network)
		withdrawal = err == nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.mayRegister(a.relay, reg.Grant) {
		return withdrawal // a relay may give up any seat that it once had
	}
	if a.relay.unshown {
		a.relay.unshown = false
		a.noteListing(a.relay)
	}
	if reg.Sealed != nil && reg.Signature != (record.Signature{}) && reg.Expires.After(a.relay.registered) {
		a.relay.registered = reg.Expires
		a.noteRegistration(a.relay, a.clock.Now())
	}
	// A member that has restarted has lost its copy, and needs it if clients are complaining.
	wanted := !w.Repeat || a.liveness.Watched(a.relay.key) && reg.Signature != record.Signature{}
	if out := &a.outbox; wanted && len(out.registrations) < maxUnsent {
		out.registrations = append(out.registrations, copied{w.Registration, a.escrowOf(a.relay, reg.Grant)})
		host.Wake(out.news)
	}
	return true
}

// forReplicas reports whether a batch goes only to the replicas of a grant's region, and once
// to each. The portal cannot see what is in it, so this is what bounds the work that it can cause.
func (p *portal) forReplicas(b *message.Batch, g record.Grant) bool {
	table := p.mirror.Table(g.Epoch)
	if table == nil || b.Epoch != g.Epoch {
		return false
	}
	shard, seen := keyspace.ShardOf(g.Region, table.Header().Shards), map[record.Key]bool{}
	for _, request := range b.SealedRequests {
		if seen[request.To] || !slices.Contains(table.ShardsOf(request.To), shard) {
			return false
		}
		seen[request.To] = true
	}
	return true
}

// leave has the relay reported as withdrawn. Its users still need it until the council says that they have another, or will get none.
func (a *attachment) leave(why uplink.Purpose) uplink.Needed {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	if r.uplink == a.uplink && a.liveness.State(r.key) != liveness.Withdrawn {
		r.spent = why == uplink.CapReached
		a.step(liveness.Withdrew{Relay: r.key})
	}
	return uplink.Needed(a.conditions.quorum && r.seated() && (!r.agreed.Gone || r.agreed.Needed))
}
