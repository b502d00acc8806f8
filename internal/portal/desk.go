package portal

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/listener"
	"example.com/hopscotch/internal/puzzle"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/server/quota"
	"example.com/hopscotch/internal/trunk"
)

// A visitor is a connection to the desk or the ingress, once it has proved a key.
type visitor struct {
	*listener.Conn
	trunk.Hello
}

// serve hands each visitor of a listener to handle, until ctx ends.
func (p *portal) serve(ctx context.Context, ln net.Listener, limit int, handle func(context.Context, visitor)) {
	host.Serve(ctx, listener.New(ln, limit), func(ctx context.Context, raw net.Conn) {
		raw.SetDeadline(time.Now().Add(trunk.Timeout))
		conn := raw.(*listener.Conn)
		if hello, err := trunk.ReadHello(conn.Conn); err == nil {
			handle(ctx, visitor{conn, hello})
		}
	})
}

// openTrunk makes a visitor's connection a trunk, which is closed if it holds more
// than its owner's share of unread bytes. The caller is to close the claim in any case.
func (p *portal) openTrunk(v visitor, owner quota.Owner, timing trunk.Timing) (*trunk.Trunk, *quota.Claim, error) {
	v.Useful()
	unread := p.unread.Open(owner, func() { go v.Close() })
	t, err := trunk.PortalEnd(v.Conn, v.Shape, timing, unread)
	return t, unread, err
}

// serveStreams gives each stream of a trunk to handle, and then closes it. It returns when the trunk ends.
func (p *portal) serveStreams(t *trunk.Trunk, handle func(trunk.Purpose, net.Conn)) {
	for stream, err := t.Accept(); err == nil; stream, err = t.Accept() {
		p.tasks.Go(func() {
			defer stream.Close()
			if purpose, err := trunk.ReadPurpose(stream); err == nil {
				handle(purpose, stream)
			}
		})
	}
}

func addrOf(a net.Addr) netip.AddrPort {
	addr, _ := netip.ParseAddrPort(a.String()) // a TCP address always parses
	return addr
}

func (p *portal) serveDesk(ctx context.Context, v visitor) {
	if peer := p.peer(v.Relay); peer != nil {
		p.servePeer(v, peer)
		return
	}
	var a trunk.Application
	if trunk.Receive(v, &a, trunk.MaxHello) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, trunk.Timeout)
	defer cancel()
	seen := addrOf(v.RemoteAddr())
	d := p.decide(ctx, v, seen.Addr().Unmap(), &a)
	if d.Outcome == trunk.Admitted {
		d.Ticket, d.Ingress = p.operator.Tickets.Seal(v.Relay, *a.Contact), trunk.Ingress(p.Seed, p.AdvertiseIngress)
	}
	d.Seen, d.Time = seen, p.clock.Now()
	trunk.Send(v, &d)
}

// decide makes the cheap checks first.
func (p *portal) decide(ctx context.Context, v visitor, from netip.Addr, a *trunk.Application) trunk.Decision {
	if a.Contact == nil {
		return trunk.Decision{Outcome: trunk.Refused, Reason: "an application needs a contact"}
	}
	held, ticketed := p.operator.Tickets.Open(v.Relay, a.Ticket)
	ticketed = ticketed && held == *a.Contact
	// Otherwise one machine could enrol at every address that will forward a port to
	// it, such as a CDN's, and have the portal call into its operator's own network.
	fromLocal := from.IsLoopback() || from.IsPrivate()
	if !ticketed && !fromLocal && record.HostPrefix(from) != record.HostPrefix(a.Contact.Addr.Addr()) {
		return trunk.Decision{Outcome: trunk.Refused, Reason: "it must connect from the address that it offers; check --advertise, or give that address with --bind"}
	}
	// Otherwise another's relay would do to answer the call back.
	if !ticketed && !ed25519.Verify(a.Contact.Public[:], trunk.Claim(p.operatorKey, v.Relay, *a.Contact), a.Signature) {
		return trunk.Decision{Outcome: trunk.Refused, Reason: "its application is not signed by its listener's key"}
	}
	p.mu.Lock()
	room := p.hasRoom(v.Relay, *a.Contact)
	p.mu.Unlock()
	if room.Outcome != trunk.Admitted || ticketed {
		return room
	}

	day := uint64(p.clock.Now().Unix()) / (24 * 60 * 60)
	today := p.operator.Puzzle(v.Relay, a.Contact.Addr, day)
	err := puzzle.ErrWrong
	for _, set := range []uint64{day, day - 1} {
		if a.Puzzle == p.operator.Puzzle(v.Relay, a.Contact.Addr, set) {
			err = p.puzzles.Verify(ctx, uint32(set), a.Puzzle[:], p.Price, a.Solution)
		}
	}
	switch {
	case errors.Is(err, puzzle.ErrWrong):
		return trunk.Decision{Outcome: trunk.Solve, Puzzle: today, Price: p.Price}
	case err != nil:
		return trunk.Decision{Outcome: trunk.Busy, Price: p.Price}
	}
	// One application for a key at a time. Otherwise replays of one solution, for an
	// address that is slow to answer, could take up every place for calling back.
	if _, taken := p.applying.LoadOrStore(v.Relay, true); taken {
		return trunk.Decision{Outcome: trunk.Busy}
	}
	defer p.applying.Delete(v.Relay)
	v.Useful()
	return trunk.Decision{Outcome: p.callBack(ctx, v, a.Contact)}
}

// callBack checks that whoever answers at a contact's address holds the key
// that signed the claim. The relay has no trunk yet, so the check goes no further.
// It comes from the desk's address, so that an applicant who fails never learns the ingress.
//
// A solution can be replayed for two days, so the places are shared by where the
// applicants connect from.
func (p *portal) callBack(ctx context.Context, v visitor, contact *record.Contact) trunk.Outcome {
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	place := p.callbacks.Take(quota.ByAddress(addrOf(v.RemoteAddr()).Addr()), giveWay)
	if place == nil {
		return trunk.Busy
	}
	defer place.Close()
	desk := p.Host.From(addrOf(v.LocalAddr()).Addr().Unmap())
	switch {
	case p.listens(ctx, desk, contact, new(trunk.Lag)):
		return trunk.Admitted
	case ctx.Err() != nil:
		return trunk.Busy
	}
	return trunk.Unreachable
}

// hasRoom says whether a relay may attach. The limits on addresses and networks
// are the council's, so the answer says nothing of a stranger's neighbours. The
// caller holds p.mu.
func (p *portal) hasRoom(key record.Key, contact record.Contact) trunk.Decision {
	r := p.relays[key]
	if r != nil && r.contact != nil && *r.contact != contact {
		return trunk.Decision{Outcome: trunk.Refused, Reason: "its key is enrolled at another address"}
	}
	if r != nil && r.trunk != nil {
		return trunk.Decision{}
	}
	full := p.totals.attached >= p.MaxRelays && p.leastWanted(contact) == nil
	// Entries are also made for relays that members name, truly or not.
	noEntryLeft := r == nil && len(p.relays) >= (2*len(p.members)+4)*p.MaxRelays
	if full || noEntryLeft {
		return trunk.Decision{Outcome: trunk.Busy}
	}
	return trunk.Decision{}
}
