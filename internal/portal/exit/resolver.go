package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
)

// resolver returns a function that looks names up, keeping to the addresses
// that the egress can reach. Queries to a remote name server leave from the
// egress too: a client that runs the name server sees where they come from.
func resolver(egress netip.Addr, guard *resolverGuard) func(context.Context, string) ([]netip.Addr, error) {
	family := "ip"
	if egress.Is4() {
		family = "ip4"
	} else if egress.Is6() {
		family = "ip6"
	}
	r := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		return dialNameServer(ctx, egress, guard, network, server)
	}}
	return func(ctx context.Context, name string) ([]netip.Addr, error) {
		if ip, err := netip.ParseAddr(name); err == nil {
			return []netip.Addr{ip}, nil
		}
		return r.LookupNetIP(ctx, family, name)
	}
}

func dialNameServer(ctx context.Context, egress netip.Addr, guard *resolverGuard, network, server string) (net.Conn, error) {
	var d net.Dialer
	to, err := netip.ParseAddrPort(server)
	if err := guard.mayAsk(to.Addr()); err != nil {
		return nil, err
	}
	if from := netip.AddrPortFrom(egress, 0); err == nil && egress.IsValid() && !to.Addr().IsLoopback() {
		d.LocalAddr = net.TCPAddrFromAddrPort(from)
		if network == "udp" {
			d.LocalAddr = net.UDPAddrFromAddrPort(from)
		}
	}
	return d.DialContext(ctx, network, server)
}

var errResolverShowsIngress = errors.New("clients' names cannot be looked up, since this machine's own name server would ask from the ingress; " +
	"make the egress the machine's default address, or put a remote name server in /etc/resolv.conf")

// A resolverGuard keeps a name server on this machine from showing the ingress. That sends its
// own queries from the default address, which the portal cannot choose.
type resolverGuard struct {
	secret  netip.Addr // the ingress, or zero if clients or volunteers know that address anyway
	refused atomic.Bool
}

func (cfg *Config) newResolverGuard(ingress netip.Addr) *resolverGuard {
	if !cfg.Egress.IsValid() || ingress == cfg.Egress || ingress == cfg.AdvertisedEnroller.Addr() {
		return new(resolverGuard)
	}
	return &resolverGuard{secret: ingress}
}

// mayAsk looks each time, since routes and addresses change.
func (g *resolverGuard) mayAsk(server netip.Addr) error {
	if !g.secret.IsValid() {
		return nil
	}
	shows, err := g.shows(server.Unmap().WithZone(""))
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // A client can cause that.
		return err
	}
	if g.refused.Store(shows); shows {
		return errResolverShowsIngress
	}
	return nil
}

// shows reports whether the ingress is the default address, and server is on this machine.
func (g *resolverGuard) shows(server netip.Addr) (bool, error) {
	anywhere := "192.0.2.1:53"
	if g.secret.Is6() {
		anywhere = "[2001:db8::1]:53"
	}
	route, err := net.Dial("udp", anywhere) // This sends nothing.
	if err != nil {
		return false, err // With no route, the name server reaches nobody either.
	}
	defer route.Close()
	if route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap() != g.secret {
		return false, nil
	}
	own, err := interfaceAddresses()
	return server.IsLoopback() || server.IsUnspecified() || slices.Contains(own, server), err
}

// mayAskAny fails if no server that a resolv.conf names may be asked. If it names none, this machine's is meant.
func (g *resolverGuard) mayAskAny(resolvConf []byte) error {
	err := g.mayAsk(netip.IPv6Loopback())
	for line := range strings.Lines(string(resolvConf)) {
		if words := strings.Fields(line); err != nil && len(words) > 1 && words[0] == "nameserver" {
			if server, bad := netip.ParseAddr(words[1]); bad == nil {
				err = g.mayAsk(server)
			}
		}
	}
	return err
}

// check is a health check.
func (g *resolverGuard) check() error {
	if g.refused.Load() {
		return errResolverShowsIngress
	}
	return nil
}

// CanResolve fails if the machine names no name server that may be asked. A portal
// that ran without names would keep its relays from a sibling that has them.
func (e *Exit) CanResolve() error {
	if resolvConf, err := os.ReadFile("/etc/resolv.conf"); err == nil && e.policy.Bridge == "" {
		return e.guard.mayAskAny(resolvConf)
	}
	return nil
}

// Check is a health check, which fails while clients' names are refused.
func (e *Exit) Check() error { return e.guard.check() }
