package capture

import (
	"context"
	"errors"
	"fmt"
	"net"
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
	protected = 0x68000001 // on the client's own sockets
	captured  = 0x68000002 // on all other packets
)

var errRunning = errors.New(`another "hopscotch connect --tun" is running; stop that first`)

// Start captures all traffic, but that to the local networks other than DNS. It takes over from a process that was killed,
// without a gap. If it fails, the machine is left as open or closed as it was. Until the TUN is closed, what others remove is put back.
func Start(local []netip.Prefix) (device.TUN, error) {
	abandoned, routes := Abandoned(), 0
	created, err := tun.CreateTUN(Interface, device.MTU)
	if errors.Is(err, unix.EBUSY) {
		return nil, errRunning
	} else if err != nil {
		return nil, explain("make a TUN interface", err)
	}
	if err = explain("set up the firewall, which needs nftables in the kernel", raiseFirewall(local)); err == nil {
		routes, err = addRoutes(local)
		err = explain("set up the routes", err)
	}
	if err != nil {
		if created.Close(); !abandoned {
			Release()
		}
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	kept := &keptTUN{TUN: created, stop: stop}
	kept.keeper.Go(func() { keep(ctx, local, routes) })
	return kept, nil
}

type keptTUN struct {
	device.TUN
	stop   context.CancelFunc
	keeper sync.WaitGroup
}

func (t *keptTUN) Close() error {
	t.stop()
	t.keeper.Wait()
	return t.TUN.Close()
}

// keep puts back what other programs remove, until ctx ends. Some systems flush every table when their
// firewall is reloaded, and network managers delete rules that they did not make. A failure is tried again.
func keep(ctx context.Context, local []netip.Prefix, routes int) {
	for host.Sleep(ctx, time.Second) {
		if !firewallStands() {
			raiseFirewall(local)
		}
		if left, err := countRoutes(); err == nil && left < routes {
			if made, err := addRoutes(local); err == nil {
				routes = made
			}
		}
	}
}

// Release puts the routes and the firewall back, once the interface has been closed.
func Release() error {
	if Running() {
		return errRunning
	}
	if err := removeFirewall(); err != nil {
		return explain("remove the firewall", err)
	}
	return explain("remove the routes", removeRules())
}

// Abandoned reports whether the machine is offline because a process ended without calling Release. It needs no privilege.
func Abandoned() bool {
	rules, _ := ownRules()
	return len(rules) > 0 && !Running()
}

// Running reports whether a process has the machine's traffic now. It needs no privilege.
func Running() bool {
	_, err := net.InterfaceByName(Interface)
	return err == nil
}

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

// resolverFiles name the machine's name servers, or those that the usual local ones ask in turn.
var resolverFiles = []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"}

// NameServers returns those of the network that the machine is on, or else its routers. One on
// the machine is of no use to the client, since its own queries are captured, and wait for the tunnel.
func NameServers() (servers []netip.Addr) {
	for _, file := range resolverFiles {
		text, _ := os.ReadFile(file)
		servers = append(servers, slices.DeleteFunc(host.NameServers(text), netip.Addr.IsLoopback)...)
	}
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
