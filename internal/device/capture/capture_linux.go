package capture

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"

	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/host"
)

// Only a privileged program can set a mark. These use none of the bits that Tailscale or Kubernetes test.
const (
	protected = 0x68000001 // on the client's own sockets, and on other packets that may cross the line
	captured  = 0x68000002 // on the rest
	// Until it is routed, a packet that has come in has one of these. The routing rules take both for protected.
	arrived, toCapture = protected | 4, protected | 8
)

var errRunning = errors.New(`another "hopscotch connect --tun" is running; stop that first`)

// A plan is what the kernel should have.
type plan struct {
	own4, own6 netip.Prefix // the interface's addresses
	listed     []netip.Prefix
	rules      []*netlink.Rule
	lines      []int // see findLines
	segments   map[segment]standing
	names      *nameSockets // nil unless a process answers
}

// newPlan draws the addresses, so that they name no product. Programs can read them, and may still send from them after a stop.
func newPlan(listed []netip.Prefix) *plan {
	v4, v6 := [4]byte{198, 19}, [16]byte{0xfd}
	rand.Read(v4[2:])
	rand.Read(v6[1:])
	p := &plan{own4: single(netip.AddrFrom4(v4)), own6: single(netip.AddrFrom16(v6)), listed: listed}
	p.rules = rulesFor(p.own4, listed)
	if _, err := os.Stat("/proc/sys/net/ipv6"); err == nil {
		p.rules = append(p.rules, rulesFor(p.own6, listed)...)
	}
	return p
}

func (p *plan) cutsOff(peer netip.Addr) bool {
	return !slices.ContainsFunc(p.listed, func(n netip.Prefix) bool { return n.Contains(peer) })
}

// Start captures the machine's traffic. It takes over from a process that was killed, without a gap.
// If it fails, the machine is left as open or closed as it was. Until the TUN is closed, what others remove is put back,
// and unsealed is told why if a seal cannot be.
func Start(listed []netip.Prefix, unsealed func(error)) (device.TUN, error) {
	abandoned, p := Abandoned() != Nothing, newPlan(listed)
	created, err := tun.CreateTUN(Interface, device.MTU)
	if errors.Is(err, unix.EBUSY) {
		return nil, errRunning
	} else if err != nil {
		return nil, explain("make a TUN interface", err)
	}
	if err := p.apply(); err != nil {
		created.Close()
		p.names.close()
		if !abandoned {
			Release()
		}
		return nil, err
	}
	endStranded(p.cutsOff)
	ctx, stop := context.WithCancel(context.Background())
	kept := &keptTUN{TUN: created, names: p.names, stop: stop}
	kept.keeper.Go(func() { p.keep(ctx, unsealed) })
	return kept, nil
}

func (p *plan) apply() (err error) {
	if p.names, err = listenForNames(); err != nil {
		return explain("listen for queries to link-local name servers", err)
	}
	if err := p.readRoutes(); err != nil {
		return explain("read the routes", err)
	}
	if err := p.raiseFirewall(); err != nil {
		return explain("set up the firewall, which needs nftables in the kernel", err)
	}
	if err := seal(p.lines); err != nil {
		return explain("filter the interfaces, which needs clsact and cls_bpf in the kernel", err)
	}
	return explain("set up the routes", errors.Join(p.addRoutes(), p.replaceRules()))
}

type keptTUN struct {
	device.TUN
	names  *nameSockets
	stop   context.CancelFunc
	keeper sync.WaitGroup
}

func (t *keptTUN) Close() error {
	t.stop()
	t.keeper.Wait()
	t.names.close()
	return t.TUN.Close()
}

// keep puts back what other programs remove, and follows the lines as they change, until ctx ends. Some systems flush every table when their
// firewall is reloaded, and network managers delete rules that they did not make. A failure is tried again.
func (p *plan) keep(ctx context.Context, unsealed func(error)) {
	raisedFor, sealed := p.guests(), true
	for host.Sleep(ctx, time.Second) {
		p.readRoutes()
		if guests := p.guests(); (!firewallStands() || !maps.Equal(raisedFor, guests)) && p.raiseFirewall() == nil {
			raisedFor = guests
		}
		err := seal(p.lines)
		if err != nil && sealed {
			unsealed(err)
		}
		sealed = err == nil
		if routes, err := ownRoutes(); err == nil && len(routes) <= len(p.addresses()) {
			p.addRoutes()
		}
		if rules, err := ownRules(); err == nil && len(rules) < len(p.rules) {
			p.replaceRules()
		}
	}
}

// Release puts the routes and the firewall back, once the interface has been closed.
func Release() error {
	if Running() {
		return errRunning
	}
	if Abandoned() != Nothing {
		endStranded(func(netip.Addr) bool { return false }) // while their resets cannot get out
	}
	if err := removeFirewall(); err != nil {
		return explain("remove the firewall", err)
	}
	err := netlink.RouteDel(deadEnd())
	if errors.Is(err, unix.ESRCH) {
		err = nil
	}
	return explain("remove the routes, the filters and the unit", errors.Join(err, removeRules(), removeSeals(), removeFromBoot()))
}

// Abandoned asks the kernel what is left by a process that ended without calling Release. It needs no privilege.
func Abandoned() Remains {
	if Running() {
		return Nothing
	}
	if firewallStands() {
		return Firewall
	}
	if sealsStand() {
		return Seals
	}
	rules, _ := ownRules()
	routes, _ := ownRoutes()
	if len(rules)+len(routes) == 0 {
		return Nothing
	}
	for _, wanted := range newPlan(nil).rules {
		i := slices.IndexFunc(rules, func(r netlink.Rule) bool { return r.Family == wanted.Family && r.Priority == wanted.Priority })
		if i < 0 || len(routes) == 0 {
			return Traces
		}
		rules = slices.Delete(rules, i, i+1)
	}
	return Routes
}

// Unsealed reports whether a process has the machine's traffic, but a way out lacks its seal. It needs no privilege.
func Unsealed() bool {
	lines, _ := findLines()
	links, _ := waysOut(lines)
	return Running() && len(slices.DeleteFunc(links, isSealed)) > 0
}

// Running reports whether a process has the machine's traffic now. It needs no privilege.
func Running() bool { return host.RefuseCapture() != nil }

func explain(step string, err error) error {
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("cannot %s; run this as root, with sudo: %w", step, err)
	} else if err != nil {
		return fmt.Errorf("cannot %s: %w", step, err)
	}
	return nil
}

// Protect keeps a socket from being captured. It fits [host.Host].
func Protect(fd uintptr) error {
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, protected)
}

// NameServers returns those of the network that the machine is on, or else its routers. One on
// the machine is of no use to the client, since its own queries are captured, and wait for the tunnel.
func NameServers() []netip.Addr {
	servers := host.OutsideNameServers()
	if len(servers) > 0 {
		return servers
	}
	routes, _ := netlink.RouteList(nil, netlink.FAMILY_V4)
	for _, route := range routes {
		if router, ok := netip.AddrFromSlice(route.Gw); ok {
			servers = append(servers, router.Unmap())
		}
	}
	return servers
}
