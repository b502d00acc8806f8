package connect

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/carrier"
)

// askPortalTheTime reports whether a portal told the clock the time. If the
// tunnel is down it dials all the given relays, and takes the first answer.
func (s *Seeker) askPortalTheTime(ctx context.Context, relays []wallet.Relay) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*s.patience())
	defer cancel()
	if session := (inside{s}).session(); attached(session) {
		return s.hearPortal(ctx, session)
	}
	var dials sync.WaitGroup
	var told atomic.Bool
	for i, relay := range relays {
		if slices.ContainsFunc(relays[:i], relay.Is) || s.runner.Network().Removed(relay.Operator) {
			continue
		}
		dials.Go(func() {
			carrier, err := tunnel.Dial(ctx, s.dialer(), routeTo(relay.Updated(relays)), nil)
			if err != nil {
				return
			}
			session := tunnel.Over(carrier)
			defer session.Close()
			if s.hearPortal(ctx, session) {
				told.Store(true)
				cancel()
			}
		})
	}
	dials.Wait()
	return told.Load()
}

// hearPortal takes one portal's word alone. Its operator is in the roster, and
// has proved its key in the tunnel.
func (s *Seeker) hearPortal(ctx context.Context, session *tunnel.Client) bool {
	sent := host.Steady()
	said, err := session.Time(ctx)
	witness := timebound.Witness{Said: said, Sent: sent, Received: host.Steady()}
	return err == nil && s.clock.Hear([]timebound.Witness{witness}, 1, 0)
}

// dialer returns what dials relays, over the client's line and by its clock.
func (s *Seeker) dialer() carrier.Dialer {
	return carrier.Dialer{Sockets: s.runner.Line().Sockets(s.cfg.Host.Sockets()), Now: s.clock.Now, Span: s.clock.Span}
}

func routeTo(relay wallet.Relay) tunnel.Route {
	route := tunnel.RouteTo(relay.Contact, relay.Operator)
	route.Seen = relay.Seen
	return route
}
