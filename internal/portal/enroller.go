package portal

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/listener"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// A visitor is a connection to the enroller or the ingress, once it has proved a key.
type visitor struct {
	*listener.Conn
	uplink.Hello
}

// serve hands each visitor of a listener to handle, until ctx ends.
func (p *portal) serve(ctx context.Context, ln net.Listener, limit int, handle func(context.Context, visitor)) {
	host.Serve(ctx, listener.New(ln, limit), func(ctx context.Context, raw net.Conn) {
		raw.SetDeadline(time.Now().Add(uplink.Timeout))
		conn := raw.(*listener.Conn)
		if hello, err := uplinkserver.ReadHello(conn.Conn); err == nil {
			handle(ctx, visitor{conn, hello})
		}
	})
}

// openUplink makes a visitor's connection an uplink, which is closed if it holds more
// than its owner's share of unread bytes. The caller is to close the claim in any case.
func (p *portal) openUplink(v visitor, owner quota.Owner, timing uplink.Timing) (*uplink.Uplink, *quota.Claim, error) {
	v.Useful()
	unread := p.unread.Open(owner, func() { go v.Close() })
	t, err := uplinkserver.PortalEnd(v.Conn, v.Shape, timing, unread)
	return t, unread, err
}

// serveStreams gives each stream of an uplink to handle, and then closes it. It returns when the uplink ends.
func (p *portal) serveStreams(t *uplink.Uplink, handle func(uplink.Purpose, net.Conn)) {
	for stream, err := t.Accept(); err == nil; stream, err = t.Accept() {
		p.tasks.Go(func() {
			defer stream.Close()
			if purpose, err := uplink.ReadPurpose(stream); err == nil {
				handle(purpose, stream)
			}
		})
	}
}

func addrOf(a net.Addr) netip.AddrPort {
	addr, _ := netip.ParseAddrPort(a.String()) // a TCP address always parses
	return addr
}

func (p *portal) serveEnroller(ctx context.Context, v visitor) {
	if peer := p.peer(v.Relay); peer != nil {
		p.servePeer(v, peer)
		return
	}
	var a uplink.Application
	if uplink.Receive(v, &a, uplink.MaxHello) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	seen := addrOf(v.RemoteAddr())
	d := p.decide(ctx, v, seen.Addr().Unmap(), &a)
	if d.Outcome == uplink.Admitted {
		d.Token, d.Ingress = p.operator.Tokens.Seal(v.Relay, *a.Contact), uplinkserver.Ingress(p.Seed, p.AdvertiseIngress)
	}
	d.Seen, d.Time = seen, p.clock.Now()
	uplink.Send(v, &d)
}

// decide makes the cheap checks first.
func (p *portal) decide(ctx context.Context, v visitor, from netip.Addr, a *uplink.Application) uplink.Decision {
	if a.Contact == nil {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "an application needs a contact"}
	}
	held, hasToken := p.operator.Tokens.Open(v.Relay, a.Token)
	hasToken = hasToken && held == *a.Contact
	// Otherwise one machine could enrol at every address that will forward a port to
	// it, such as a CDN's, and have the portal call into its operator's own network.
	fromLocal := from.IsLoopback() || from.IsPrivate()
	if !hasToken && !fromLocal && record.HostPrefix(from) != record.HostPrefix(a.Contact.Addr.Addr()) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "it must connect from the address that it offers; check --advertise, or give that address with --bind"}
	}
	// Otherwise another's relay would do to answer the call back.
	if !hasToken && !ed25519.Verify(a.Contact.Public[:], uplink.Claim(p.operatorKey, v.Relay, *a.Contact), a.Signature) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "its application is not signed by its listener's key"}
	}
	p.mu.Lock()
	room := p.hasRoom(v.Relay, *a.Contact)
	p.mu.Unlock()
	if room.Outcome != uplink.Admitted || hasToken {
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
		return uplink.Decision{Outcome: uplink.Solve, Puzzle: today, Price: p.Price}
	case err != nil:
		return uplink.Decision{Outcome: uplink.Busy, Price: p.Price}
	}
	// One application for a key at a time. Otherwise replays of one solution, for an
	// address that is slow to answer, could take up every place for calling back.
	if _, taken := p.applying.LoadOrStore(v.Relay, true); taken {
		return uplink.Decision{Outcome: uplink.Busy}
	}
	defer p.applying.Delete(v.Relay)
	v.Useful()
	return uplink.Decision{Outcome: p.callBack(ctx, v, a.Contact)}
}

// callBack checks that whoever answers at a contact's address holds the key
// that signed the claim. The relay has no uplink yet, so the check goes no further.
// It comes from the enroller's address, so that an applicant who fails never learns the ingress.
//
// A solution can be replayed for two days, so the places are shared by where the
// applicants connect from.
func (p *portal) callBack(ctx context.Context, v visitor, contact *record.Contact) uplink.Outcome {
	ctx, giveWay := context.WithCancel(ctx)
	defer giveWay()
	place := p.callbacks.Take(quota.ByAddress(addrOf(v.RemoteAddr()).Addr()), giveWay)
	if place == nil {
		return uplink.Busy
	}
	defer place.Close()
	enroller := p.Host.From(addrOf(v.LocalAddr()).Addr().Unmap())
	switch {
	case p.listens(ctx, enroller, contact, new(uplink.Lag)):
		return uplink.Admitted
	case ctx.Err() != nil:
		return uplink.Busy
	}
	return uplink.Unreachable
}

// hasRoom says whether a relay may attach. The limits on addresses and networks
// are the council's, so the answer says nothing of an applicant's neighbours. The
// caller holds p.mu.
func (p *portal) hasRoom(key record.Key, contact record.Contact) uplink.Decision {
	r := p.relays[key]
	if r != nil && r.contact != nil && *r.contact != contact {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "its key is enrolled at another address"}
	}
	if r != nil && r.uplink != nil {
		return uplink.Decision{}
	}
	full := p.totals.attached >= p.MaxRelays && p.leastWanted(contact) == nil
	// Entries are also made for relays that members name, truly or not.
	noEntryLeft := r == nil && len(p.relays) >= (2*len(p.members)+4)*p.MaxRelays
	if full || noEntryLeft {
		return uplink.Decision{Outcome: uplink.Busy}
	}
	return uplink.Decision{}
}
