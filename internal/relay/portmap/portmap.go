// Package portmap asks a home router to forward a port to this machine, by
// NAT-PMP or UPnP, and keeps it forwarded. It is for IPv4 only.
//
// It talks to the default gateway and nobody else. It trusts that with nothing:
// the address that a router reports is a claim, for a call from outside to test.
// Routers list their mappings, sometimes to the internet, so ours has no name.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-netroute"

	"example.com/hopscotch/internal/host"
)

const (
	// lease is how long a mapping outlives a relay that has crashed.
	lease = 20 * time.Minute

	// renewal is much shorter, since a router that restarts forgets its mappings.
	renewal = time.Minute

	// patience is for each method in turn. The router is next door.
	patience = 4 * time.Second

	// farewell bounds removing the mapping.
	farewell = time.Second
)

// A Request says what to forward.
type Request struct {
	Protocol string // "tcp" or "udp"
	Port     uint16 // on this machine, and outside too if the router allows
}

// ErrSecondNAT means that forwarding a port at this router is of no use.
var ErrSecondNAT = errors.New("the router has no public address: it is behind another, which may be your provider's")

// A method makes or renews a mapping, in one of the protocols that routers speak.
type method func(ctx context.Context, l lan, req Request, wanted uint16) (*mapping, error)

// A mapping may have another port than the one wanted, and a shorter lease.
type mapping struct {
	external netip.AddrPort
	lease    time.Duration
	remove   func() // takes no longer than farewell
}

// A lan is this machine's place behind its router.
type lan struct{ self, router netip.Addr }

// Keep keeps the port forwarded until ctx ends, and then removes the mapping.
// It calls changed with the first outcome, and whenever the external address
// changes, is lost or is regained.
func Keep(ctx context.Context, req Request, changed func(external netip.AddrPort, err error)) {
	keep(ctx, req, changed, []method{byNATPMP, byUPnP}, renewal)
}

func keep(ctx context.Context, req Request, changed func(netip.AddrPort, error), methods []method, renewal time.Duration) {
	wanted, remove := req.Port, func() {}
	defer func() { remove() }()
	var last netip.AddrPort
	for first := true; ctx.Err() == nil; first = false {
		external, pause := netip.AddrPort{}, renewal
		m, err := forward(ctx, methods, req, wanted)
		if err == nil {
			external, pause = m.external, min(renewal, max(m.lease/2, time.Second))
			wanted, remove = external.Port(), m.remove
			if !isPublic(external.Addr()) {
				external, err = netip.AddrPort{}, ErrSecondNAT
			}
		}
		if ctx.Err() == nil && (first || external != last) {
			changed(external, err)
		}
		last = external
		host.Sleep(ctx, pause)
	}
}

// forward tries each method in turn.
func forward(ctx context.Context, methods []method, req Request, wanted uint16) (*mapping, error) {
	l, err := findLAN()
	if err != nil {
		return nil, fmt.Errorf("finding the router: %w", err)
	}
	failures := fmt.Errorf("the router forwards no port: turn on UPnP in its settings, or forward port %d by hand", req.Port)
	for _, ask := range methods {
		trying, cancel := context.WithTimeout(ctx, patience)
		m, err := ask(trying, l, req, wanted)
		cancel()
		if err == nil {
			return m, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// providersNAT is the range of RFC 6598.
var providersNAT = netip.MustParsePrefix("100.64.0.0/10")

func isPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !providersNAT.Contains(ip)
}

// findLAN reads the routing table. It sends nothing.
func findLAN() (lan, error) {
	table, err := netroute.New()
	if err != nil {
		return lan{}, err
	}
	anywhere := net.IPv4(192, 0, 2, 1)
	_, gateway, source, err := table.Route(anywhere)
	if err != nil {
		return lan{}, err
	}
	router, hasRouter := netip.AddrFromSlice(gateway.To4())
	self, hasSelf := netip.AddrFromSlice(source.To4())
	if !hasRouter || !hasSelf || isPublic(self) {
		return lan{}, errors.New("this machine is not behind one")
	}
	return lan{self, router}, nil
}
