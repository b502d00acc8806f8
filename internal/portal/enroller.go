package portal

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/listener"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// controlTimeout lets a failed call and two controls end before the applicant gives up.
const controlTimeout = time.Second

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
func (p *portal) openUplink(v visitor, owner quota.Owner) (*uplink.Uplink, *quota.Claim, error) {
	v.MarkProven()
	unread := p.unread.Open(owner, func() { go v.Close() })
	t, err := uplinkserver.PortalEnd(v.Conn, v.Shape, unread)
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

// serveEnroller answers one relay's application for a token. Other portals connect here too.
func (p *portal) serveEnroller(ctx context.Context, v visitor) {
	if peer := p.peer(v.Relay); peer != nil {
		p.servePeer(ctx, v, peer)
		return
	}
	var a uplink.Application
	if uplink.Receive(v, &a, uplink.MaxHello) != nil {
		return
	}
	if a.Detour {
		p.serveAttach(ctx, v, addrOf(v.LocalAddr()).Addr().Unmap())
		return
	}
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	seen := addrOf(v.RemoteAddr())
	d := p.decide(ctx, v, seen.Addr().Unmap(), &a)
	d.Sound = d.Sound && p.doorsAreOpen()
	if d.Outcome == uplink.Admitted {
		d.Token, d.Ingress = p.operator.Tokens.Seal(v.Relay, *a.Contact), uplinkserver.Ingress(p.Seed, p.AdvertiseIngress)
	}
	d.Guessed = !p.clock.IsSet() // before the time is read, since it may be set in between
	d.Seen, d.Time = seen, p.clock.Now()
	if d.Guessed && d.Outcome == uplink.Admitted {
		d.IngressTime = p.ingressTime().UnixNano()
	}
	uplink.Send(v, &d)
}

// decide judges an application, with the cheap checks first. A relay that has no token
// yet must solve a puzzle, and answer a call to its public port.
func (p *portal) decide(ctx context.Context, v visitor, from netip.Addr, a *uplink.Application) uplink.Decision {
	if a.Contact == nil {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "an application needs a contact"}
	}
	held, hasToken := p.operator.Tokens.Open(v.Relay, a.Token)
	hasToken = hasToken && held == *a.Contact
	// Without this check one machine could enrol at every address that will forward a port to
	// it, such as a CDN's, and have the portal call into its operator's own network.
	fromLocal := from.IsLoopback() || from.IsPrivate()
	if !hasToken && !fromLocal && record.HostPrefix(from) != record.HostPrefix(a.Contact.Addr.Addr()) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "it must connect from the address that it offers; check --advertise, or give that address with --bind", Sound: true}
	}
	// Without this one an applicant could offer somebody else's relay, and let that answer the call.
	if !hasToken && !ed25519.Verify(a.Contact.Public[:], uplink.ListenerProof(p.operatorKey, v.Relay, *a.Contact), a.Signature) {
		return uplink.Decision{Outcome: uplink.Refused, Reason: "its application is not signed by its listener's key"}
	}
	p.mu.Lock()
	room := p.hasRoom(v.Relay, *a.Contact)
	p.mu.Unlock()
	// A lack of STUN servers is the whole network's. A sibling may have more room, or the other family of address.
	room.Sound = room.Outcome == uplink.Admitted || room.Outcome == uplink.Unreachable
	if room.Outcome != uplink.Admitted || hasToken {
		return room
	}

	day := uint64(p.clock.Now().Unix()) / (24 * 60 * 60)
	today := p.operator.Puzzle(v.Relay, a.Contact.Addr, day)
	price, err := p.price(), puzzle.ErrWrong
	for _, set := range []uint64{day, day - 1} {
		if a.Puzzle == p.operator.Puzzle(v.Relay, a.Contact.Addr, set) {
			err = p.puzzles.Verify(ctx, uint32(set), a.Puzzle[:], price, a.Solution)
		}
	}
	switch {
	case errors.Is(err, puzzle.ErrWrong):
		return uplink.Decision{Outcome: uplink.Solve, Puzzle: today, Price: price}
	case err != nil:
		return uplink.Decision{Outcome: uplink.Busy, Price: price}
	}
	v.MarkProven()
	if isPunched(a.Contact) { // It can be called only through an uplink. It must still pass a probe to be enrolled.
		return room
	}
	return p.callBack(ctx, v, a.Contact)
}

// callBack checks that whoever answers at a contact's address holds the key
// that signed the application. The relay has no uplink yet, so the check goes no further.
// It comes from the enroller's address, so that an applicant who fails never learns the ingress.
//
// A solution can be replayed for two days, so the places are shared by where the
// applicants connect from.
func (p *portal) callBack(ctx context.Context, v visitor, contact *record.Contact) uplink.Decision {
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	place := p.callbacks.Take(quota.ByAddress(addrOf(v.RemoteAddr()).Addr()), evict)
	if place == nil {
		return uplink.Decision{Outcome: uplink.Busy}
	}
	defer place.Close()
	enroller := p.Host.From(addrOf(v.LocalAddr()).Addr().Unmap())
	switch {
	case p.provesKey(ctx, p.dialer(enroller), contact, 0) == nil:
		return uplink.Decision{Outcome: uplink.Admitted, Sound: true}
	case ctx.Err() != nil:
		return uplink.Decision{Outcome: uplink.Busy}
	}
	return uplink.Decision{Outcome: uplink.Unreachable, Sound: p.callsOut(ctx, enroller)}
}

// callsOut is the control for a call that has failed. It reports whether a sibling's enroller takes a connection from this one.
func (p *portal) callsOut(ctx context.Context, enroller *host.Host) bool {
	return slices.ContainsFunc(siblings.Witnesses(p.siblings(), p.signer.Key()), func(s siblings.Sibling) bool {
		peer := p.peer(s.Key)
		if peer == nil || peer.proven.Load() == nil {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, controlTimeout)
		defer cancel()
		conn, err := enroller.Dial(ctx, peer.proven.Load().Addr.String())
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}
