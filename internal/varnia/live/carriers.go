package live

import (
	"context"
	"errors"
	"net"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/varnia/border"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

// frozenAfter is how many bytes, both ways together, a frozen line lets a connection carry.
const frozenAfter = 16_000

// looks says what the border takes each carrier for.
var looks = map[kinds.Kind]border.Look{kinds.TCP: border.Opaque, kinds.UDP: border.Datagrams, kinds.Punched: border.Datagrams, kinds.Web: border.TLS, kinds.TLS: border.TLS}

func (c *country) carrierOf(relay *plan.Member) kinds.Kind {
	kind, ok := c.carriers.Load(relay)
	if !ok {
		kind, _ = c.carriers.LoadOrStore(relay, kinds.Kind(c.Identity(relay).Contact.Carrier))
	}
	return kind.(kinds.Kind)
}

// takesDatagrams reports whether a member listens by UDP.
func (c *country) takesDatagrams(m *plan.Member) bool {
	return m.Role == scenario.Relay && looks[c.carrierOf(m)] == border.Datagrams
}

// findCommonest returns the carrier that most honest founders use.
func (c *country) findCommonest() (commonest kinds.Kind) {
	users := map[kinds.Kind]int{}
	for _, m := range c.Founders(scenario.Relay) {
		if !m.Hostile {
			users[c.carrierOf(m)]++
		}
	}
	for _, kind := range kinds.All() {
		if users[kind] > users[commonest] {
			commonest = kind
		}
	}
	return commonest
}

// filter adds to a client's link what its ISP does to traffic by its look and
// its length. Fronts are too costly to block, and so are known and spared.
func (p *person) filter(link border.Conditions, to *plan.Member) border.Conditions {
	if to != nil && to.Role.Fronted() {
		return link
	}
	state := p.state()
	if state.CarrierBlocked {
		link.Blocks = looks[p.commonest()]
	}
	if state.LineFrozen {
		link.Allowance = frozenAfter
	}
	return link
}

// runRelay runs a relay in this process. When it is crashed its code still closes
// each connection. Over TCP a dead process's kernel would do as much, but over
// UDP nobody would be told, so those last datagrams are dropped.
func runRelay(ctx context.Context, cfg relay.Config) error {
	mortal, listen := *cfg.Host, cfg.Host.Sockets().ListenUDP
	mortal.ListenUDPFunc = func(addr string) (net.PacketConn, error) {
		socket, err := listen(addr)
		if err != nil {
			return nil, err
		}
		return mortalSocket{socket, ctx}, nil
	}
	cfg.Host = &mortal
	return relay.Run(ctx, cfg)
}

type mortalSocket struct {
	net.PacketConn
	life context.Context
}

func (s mortalSocket) WriteTo(p []byte, to net.Addr) (int, error) {
	if s.life.Err() != nil && errors.Is(context.Cause(s.life), relay.ErrVanish) {
		return len(p), nil
	}
	return s.PacketConn.WriteTo(p, to)
}

func (s mortalSocket) SetReadBuffer(bytes int) error {
	if udp, ok := s.PacketConn.(interface{ SetReadBuffer(int) error }); ok {
		return udp.SetReadBuffer(bytes)
	}
	return nil
}

// A dialer connects to addr by "tcp" or "udp".
type dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// host returns a Host that dials only by d.
func (d dialer) host() *host.Host {
	return &host.Host{
		DialFunc:    func(ctx context.Context, addr string) (net.Conn, error) { return d(ctx, "tcp", addr) },
		DialUDPFunc: func(ctx context.Context, addr string) (net.Conn, error) { return d(ctx, "udp", addr) },
	}
}
