// Package exit opens clients' connections from a portal's egress. It trusts no client and no name server: neither
// may reach the operator's own network, or learn the portal's secret ingress by what answers or who asks.
package exit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/host/socksudp"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A Policy says where clients may go. The zero policy allows every public
// address but the portal's own. The roster's gateways get no exemption from it:
// whoever controls a gateway's name could point that at the operator's network.
// Every field but Controls is off by default. Their flags in cmd/hopscotchd/servers.go say why, and when to set them.
type Policy struct {
	// Allow lists private, loopback or own addresses that clients may reach
	// all the same.
	Allow []netip.Prefix
	// AllowPorts lists single ports on such addresses, such as a gateway on the portal's machine.
	AllowPorts []netip.AddrPort
	// Denied returns what clients may not reach at present, even if it is allowed. Open connections are not judged again.
	Denied func() *Denied
	// Bridge, if set, is the host:port of a Tor bridge. Every stream but
	// those to gateways then goes there, whatever the client asked for, and UDP is refused.
	Bridge string
	// Controls are the host:port of sites that show whether the exit works, while clients' connections mostly fail.
	// Without any, an exit that reaches no site is not noticed. With NoControl, nor is a dead name server.
	Controls []string
}

const (
	exitTimeout = 20 * time.Second
	// attemptGap is how long one address has before the next is tried too. Some of a name's may be dead.
	attemptGap = 250 * time.Millisecond
)

func within(prefixes []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// An Exit opens clients' connections from the egress.
type Exit struct {
	policy        Policy
	own           []netip.Prefix
	sources       []netip.Prefix                 // those of own that sites may see
	machine       func(netip.Addr) (bool, error) // whether an address reaches it now
	ingress       map[netip.AddrPort]string      // where the ingress listens, by each address at which a stranger finds it
	isGateway     func(target string) bool
	resolve       func(ctx context.Context, name string, family dnsmessage.Type) ([]netip.Addr, error)
	ask           func(ctx context.Context, q dnsmessage.Question, signed bool) (*dnsmessage.Message, error)
	first, v4, v6 *egress       // first is one of the others, of which one may be nil
	spare         chan struct{} // see [race]
	nat64         translators
	guard         *resolverGuard
	names         *silence
	sites         silence
	users         census // of sites
}

// An egress dials from one address.
type egress struct {
	dial    tunnelserver.DialFunc
	dialUDP tunnelserver.DialFunc // nil if it has no UDP
}

func egressOf(h *host.Host) *egress { return &egress{h.DialResetting, socksudp.Sockets(h).DialUDP} }

// Config describes the portal.
type Config struct {
	Policy      Policy
	Host        *host.Host // dials from the egress
	Egress      netip.Addr // zero if it is the machine's default address
	OtherEgress netip.Addr // of the other family, or zero
	IsGateway   func(target string) bool

	// Where each listens, and what others are told. One that is given by name is zero.
	Ingress, AdvertisedIngress   netip.AddrPort
	Enroller, AdvertisedEnroller netip.AddrPort
}

// New returns a portal's Exit.
func New(cfg Config) *Exit {
	own, _ := interfaceAddresses() // without them, those that follow still stand
	for _, addr := range []netip.AddrPort{cfg.Ingress, cfg.AdvertisedIngress, cfg.Enroller, cfg.AdvertisedEnroller} {
		own = append(own, just(addr.Addr()))
	}
	guard, local := cfg.newResolverGuard(cfg.Ingress.Addr()), cfg.Ingress.String()
	names := &resolver{dial: dialNameServer, guard: guard, spare: make(chan struct{}, maxSpare)}
	e := &Exit{
		policy: cfg.Policy, own: append(own, just(cfg.Egress), just(cfg.OtherEgress)), machine: reachesMachine, isGateway: cfg.IsGateway,
		ingress: map[netip.AddrPort]string{cfg.Ingress: local, cfg.AdvertisedIngress: local},
		resolve: names.resolve, ask: names.ask, spare: names.spare, guard: guard, names: &names.silence, first: egressOf(cfg.Host),
	}
	if e.sources = []netip.Prefix{just(cfg.Egress), just(cfg.OtherEgress)}; !cfg.Egress.IsValid() || cfg.Egress == cfg.Ingress.Addr() {
		e.sources = e.own // The ingress is then no secret.
	}
	var other *egress
	switch {
	case cfg.Host != nil && cfg.Host.Proxy != nil: // The egress only leads to the proxy.
		other, names.egresses = e.first, []netip.Addr{cfg.Egress}
	case cfg.OtherEgress.IsValid() || !cfg.Egress.IsValid() || cfg.Egress == cfg.Ingress.Addr():
		// With no secret ingress, the machine's default address will do. Otherwise it might show where that is.
		other, names.egresses = egressOf(cfg.Host.From(cfg.OtherEgress)), []netip.Addr{cfg.OtherEgress, cfg.Egress}
	default:
		names.egresses = []netip.Addr{cfg.Egress}
	}
	if e.v4, e.v6 = e.first, other; cfg.Egress.Is6() {
		e.v4, e.v6 = other, e.first
	}
	return e
}

// Open connects to target if the policy allows it. It judges each resolved
// address and dials that very address, so a name cannot change in between.
func (e *Exit) Open(ctx context.Context, target string) (net.Conn, error) {
	conn, err := e.open(ctx, target)
	e.noteOpened(tunnelserver.OwnerOf(ctx), target, err)
	return conn, err
}

func (e *Exit) open(ctx context.Context, target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	if e.policy.Bridge != "" && !e.isGateway(target) {
		return e.first.dial(ctx, e.policy.Bridge)
	}
	return e.reach(ctx, target, e.connect, dnsmessage.TypeA, dnsmessage.TypeAAAA)
}

// OpenUDP is Open for UDP. Its socket is connected, so only the target can answer.
func (e *Exit) OpenUDP(ctx context.Context, target string) (net.Conn, error) {
	if e.policy.Bridge != "" {
		return nil, tunnel.ErrNotAllowed
	}
	if target == tunnel.NameServer {
		return e.openNameServer(ctx), nil
	}
	// No handshake shows which address is alive, so the family that more services have comes first.
	conn, err := e.reach(ctx, target, e.connectUDP, dnsmessage.TypeA)
	if err != nil {
		if conn, err6 := e.reach(ctx, target, e.connectUDP, dnsmessage.TypeAAAA); err6 != tunnel.ErrNoSuchHost {
			return conn, err6
		}
	}
	return conn, err
}

// reach races the addresses of target that clients may reach. It begins as soon as one family's are known.
func (e *Exit) reach(ctx context.Context, target string, connect func(context.Context, netip.AddrPort) (net.Conn, error), families ...dnsmessage.Type) (net.Conn, error) {
	s, ok := parseSite(target)
	if !ok || e.denied().port(s.port) || e.denied().name(s.name) {
		return nil, tunnel.ErrNotAllowed
	}
	if s.ip.IsValid() {
		addrs, err := e.allowed([]netip.Addr{s.ip}, s.port)
		if err != nil {
			return nil, err
		}
		return connect(ctx, addrs[0])
	}
	arrivals, failures := make(chan []netip.AddrPort, len(families)), make([]error, len(families))
	go func() {
		defer close(arrivals)
		var lookups sync.WaitGroup
		defer lookups.Wait()
		for i, family := range families {
			lookups.Go(func() {
				var addrs []netip.AddrPort
				ips, err := e.resolve(ctx, s.name, family)
				if err == nil && len(ips) > 0 {
					addrs, err = e.allowed(ips, s.port)
				}
				if len(addrs) > 0 {
					e.noteResolved(ctx, s.name, addrs[0].Addr())
				}
				failures[i] = err
				arrivals <- addrs
			})
		}
	}()
	r := race[netip.AddrPort, net.Conn]{gap: attemptGap, spare: e.spare, try: connect, discard: tunnel.Abort}
	conn, tried, err := r.run(ctx, arrivals)
	if !tried {
		return nil, cmp.Or(append(failures, tunnel.ErrNoSuchHost)...)
	}
	return conn, err
}

// allowed returns those of ips that clients may reach, in their plain forms. It fails if there is none.
func (e *Exit) allowed(ips []netip.Addr, port uint16) (addrs []netip.AddrPort, _ error) {
	monitored := port >= metrics.FirstMonitoredPort && port <= metrics.LastMonitoredPort
	for _, ip := range ips {
		addr := netip.AddrPortFrom(e.plain(ip), port)
		public := host.IsPublic(addr.Addr()) && !e.mayLeadInside(addr.Addr())
		if (public && !monitored || e.exempt(addr)) && !e.denied().address(addr.Addr()) {
			addrs = append(addrs, addr)
		}
	}
	if len(addrs) == 0 {
		return nil, tunnel.ErrNotAllowed
	}
	return addrs, nil
}

// route returns the egress for addr, or nil, and what to dial from it.
func (e *Exit) route(addr netip.AddrPort) (*egress, string) {
	if addr.Addr().Is6() {
		return e.v6, addr.String()
	}
	if e.v4 == nil {
		for _, example := range e.translators() {
			if ip, ok := host.Translate(addr.Addr(), example); ok {
				return e.v6, netip.AddrPortFrom(ip, addr.Port()).String()
			}
		}
	}
	return e.v4, addr.String()
}

// connect dials addr, unless it is one of the portal's own. Then it waits until ctx ends, as if
// nothing were there. A prompt refusal would let a client find the ingress by scanning near the egress.
// The ingress's own port takes connections from everyone else, so it must take the exit's too.
func (e *Exit) connect(ctx context.Context, addr netip.AddrPort) (_ net.Conn, err error) {
	from, to := e.route(addr)
	if from == nil {
		return nil, tunnel.ErrUnreachable
	}
	knocks := tunnelserver.KnocksOf(ctx)
	if err := knocks.Take(ctx); err != nil {
		return nil, err
	}
	defer func() {
		if err == nil {
			knocks.Answered()
		}
	}()
	if local, ok := e.ingress[addr]; ok {
		return from.dial(ctx, local)
	}
	if e.hides(addr) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return from.dial(ctx, to)
}

func (e *Exit) connectUDP(ctx context.Context, addr netip.AddrPort) (net.Conn, error) {
	switch from, to := e.route(addr); {
	case from == nil:
		return nil, tunnel.ErrUnreachable
	case from.dialUDP == nil:
		return nil, tunnel.ErrNotAllowed
	case e.hides(addr): // It must look like any address that does not answer.
		socket, nowhere := net.Pipe()
		go io.Copy(io.Discard, nowhere) // It ends when socket is closed.
		return socket, nil
	default:
		return host.PastICMP(from.dialUDP(ctx, to))
	}
}

// hides asks the machine each time, since it may get another address at any moment.
func (e *Exit) hides(addr netip.AddrPort) bool {
	if e.exempt(addr) {
		return false
	}
	here, err := e.machine(addr.Addr())
	outOfFiles := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) // A client can cause that.
	return outOfFiles || within(e.own, addr.Addr()) || here
}

// exempt reports whether the operator has opened addr to clients, though it may be private or the portal's own.
func (e *Exit) exempt(addr netip.AddrPort) bool {
	return within(e.policy.Allow, addr.Addr()) || slices.Contains(e.policy.AllowPorts, addr)
}

func just(ip netip.Addr) netip.Prefix { return netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen()) }

// interfaceAddresses returns the addresses that reach the machine now.
func interfaceAddresses() (own []netip.Prefix, err error) {
	addrs, err := net.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			own = append(own, just(prefix.Addr()))
			if prefix.Addr().Is4() && prefix.Bits() <= 30 { // Smaller networks have no broadcast address.
				own = append(own, just(broadcastAddress(prefix)))
			}
		}
	}
	return own, err
}

func reachesMachine(ip netip.Addr) (bool, error) {
	listed, listErr := interfaceAddresses()
	routed, routeErr := isRoutedLocally(ip)
	return routed || within(listed, ip), errors.Join(listErr, routeErr)
}

// broadcastAddress returns the address at which UDP reaches every machine of an IPv4 network, this one too.
func broadcastAddress(network netip.Prefix) netip.Addr {
	ip := network.Addr().As4()
	for i, mask := range net.CIDRMask(network.Bits(), 32) {
		ip[i] |= ^mask
	}
	return netip.AddrFrom4(ip)
}
