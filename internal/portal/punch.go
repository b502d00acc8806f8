package portal

// This file joins package calls to the portal. It dials a relay behind NAT as a client
// does, through a new hole each time, so its handshakes fail whenever a client's would.

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/portal/calls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
)

func isPunched(c *record.Contact) bool { return kinds.Kind(c.Carrier) == kinds.Punched }

// dialerTo returns a dialer from the ingress to one relay, or from the enroller if the relay had to attach there.
func (p *portal) dialerTo(key record.Key, c *record.Contact) carrier.Dialer {
	from := p.ingress
	p.mu.Lock()
	if r := p.relays[key]; r != nil && r.detour.IsValid() {
		from = p.Host.From(r.detour)
	}
	p.mu.Unlock()
	if !isPunched(c) {
		return p.dialer(from)
	}
	direct := *from
	direct.Proxy = nil // The relay opens its hole to the ingress, whose address it knows anyway.
	return punch.Caller{Open: direct.OpenUDP, Send: p.calls.SendTo(*c)}.Through(p.dialer(from), p.calls.Present(*c), time.Time{})
}

// hearBeacons listens at the ingress's address. Without that, only relays whose NATs keep their ports' numbers can be reached.
func (p *portal) hearBeacons(ctx context.Context, ingress net.Addr) {
	listen := p.Host.Sockets().ListenUDP
	if listen == nil {
		return
	}
	socket, err := listen(ingress.String())
	if err != nil {
		p.Log.Warn("cannot listen for UDP at the ingress's port, so some relays behind NAT cannot serve")
		return
	}
	p.calls.Hear(ctx, socket)
}

// hearsSTUN asks from the egress, so the servers learn no more than a web site does. If that fails, the fault may be the egress's.
func (p *portal) hearsSTUN(ctx context.Context) bool {
	return punch.STUNWorks(ctx, p.dialer(p.egress).Sockets.DialUDP, p.Network.Roster().STUN) || p.councilHearsSTUN(ctx)
}

// councilHearsSTUN reports whether enough members to include an honest one do.
func (p *portal) councilHearsSTUN(ctx context.Context) bool {
	const wait = 1500 * time.Millisecond // The call's receipt waits for it.
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	roster := p.Network.Roster()
	var asking sync.WaitGroup
	var hear atomic.Int64
	for _, m := range roster.Members {
		asking.Go(func() {
			var a control.HearsSTUN
			if p.members.Ask(ctx, m.Peer, new(control.AskSTUN), &a) != nil || !a.Hears {
				return
			}
			if hear.Add(1) == int64(roster.HonestAmong()) {
				cancel()
			}
		})
	}
	asking.Wait()
	return hear.Load() >= int64(roster.HonestAmong())
}

// passChecker returns the function that verifies the passes which come with calls to an operator.
func (p *portal) passChecker(operator record.Seed) func(*message.Call) (pass.Serial, error) {
	box := operator.Signer().Box()
	return func(call *message.Call) (pass.Serial, error) {
		epoch, _ := p.epochs()
		return pass.ShownIn(p.Network, box, pass.WeekOf(epoch), call)
	}
}

func (p *portal) collectCalls(ctx context.Context) {
	p.calls.Collect(ctx, p.Network, func(g record.Gateway) calls.Gateway {
		return collector{gatewayhttp.NewForServer(g, p.egress.Dial), p, g.Key}
	})
}

type collector struct {
	*gatewayhttp.Client
	portal  *portal
	gateway record.Key
}

func (c collector) Collect(ctx context.Context, q *control.Collect) (*control.Calls, error) {
	p, waiting := c.portal, new(control.Calls)
	if p.clock.IsSet() {
		c.SetTime(p.clock.Span().Earliest)
	}
	q.Gateway = c.gateway
	reply, err := c.Ask(ctx, control.Sign(p.Network.ID(), p.signer, p.clock.Now(), q))
	return waiting, errors.Join(err, reply.Decode(waiting))
}
