package portal

import (
	"context"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/portal/enroller"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/message"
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
	if p.peers.Lists(v.Relay) {
		p.servePeer(ctx, v)
		return
	}
	var a uplink.Application
	if uplink.Receive(v, &a, uplink.MaxHello) != nil {
		return
	}
	door := addrOf(v.LocalAddr()).Addr().Unmap()
	if a.Detour {
		p.serveAttach(ctx, v, door)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	seen := addrOf(v.RemoteAddr())
	d := p.desk.Decide(ctx, enroller.Applicant{Relay: v.Relay, From: seen.Addr().Unmap(), Enroller: p.Host.From(door), MarkProven: v.MarkProven}, &a)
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

func (p *portal) newDesk() *enroller.Desk {
	return enroller.NewDesk(enroller.Config{
		Operator: p.operator, OperatorKey: p.operatorKey, Clock: p.clock, Price: p.price, CallsOut: p.peers.CallsOut,
		Room: func(key record.Key, contact record.Contact) uplink.Decision {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.hasRoom(key, contact)
		},
		Call: func(ctx context.Context, from *host.Host, contact *record.Contact, skew time.Duration) error {
			dialer := p.dialer(from)
			dialer.Skew = skew
			return p.provesKey(ctx, dialer, contact, 0)
		},
	})
}

func (p *portal) hostOf(r *relay) string {
	return string(enrolment.Host(p.Network.Params(), r.contact.Addr))
}

// needsTag reports whether r lacks only a tag to be enrolled. The council keeps
// the tags of those that it knows, so they fail over and return without one.
func (p *portal) needsTag(r *relay) bool {
	notEnrolled := r.agreed != nil && r.agreed.State == message.NotEnrolled
	if !notEnrolled || r.private || p.liveness.State(r.key) != liveness.Serving || !r.heard() {
		return false
	}
	_, tagged := p.tags.Of(p.hostOf(r))
	return !tagged
}

// queueForTag has r reported once it has one. The caller holds p.mu.
func (p *portal) queueForTag(r *relay) {
	p.tags.Queue(p.rosterLife, p.hostOf(r), record.WidePrefix(r.contact.Addr.Addr()), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.reportSoon(r)
	})
}
