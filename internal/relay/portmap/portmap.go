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
	UDP  bool   // or else TCP
	Port uint16 // on this machine, and outside too if the router allows
}

// A Status is the outcome of asking the router.
type Status struct {
	External netip.AddrPort // valid unless Err is not nil
	Method   string
	Err      error
}

// ErrSecondNAT means that forwarding a port at this router is of no use.
var ErrSecondNAT = errors.New("the router has no public address: it is behind another, which may be your provider's")

// A method is one protocol for talking to routers.
type method interface {
	fmt.Stringer
	// forward makes or renews a mapping. The router may give another port than
	// the one wanted, and a shorter lease.
	forward(ctx context.Context, l lan, req Request, wanted uint16) (netip.AddrPort, time.Duration, error)
	remove(ctx context.Context, l lan, req Request, external uint16)
}

// A lan is this machine's place behind its router.
type lan struct{ self, router netip.Addr }

// Keep keeps the port forwarded until ctx ends, and then removes the mapping.
// It calls changed with the first outcome, and whenever the external address
// changes, is lost or is regained.
func Keep(ctx context.Context, req Request, changed func(Status)) {
	keep(ctx, req, changed, []method{natPMP{}, &upnp{}}, renewal)
}

func keep(ctx context.Context, req Request, changed func(Status), methods []method, renewal time.Duration) {
	k := &keeper{req: req, methods: methods, wanted: req.Port}
	defer k.release()
	var last Status
	for first := true; ; first = false {
		status, granted := k.renew(ctx)
		if ctx.Err() != nil {
			return
		}
		if first || status.External != last.External {
			changed(status)
		}
		last = status
		select {
		case <-time.After(min(renewal, max(granted/2, time.Second))):
		case <-ctx.Done():
			return
		}
	}
}

type keeper struct {
	req     Request
	methods []method // the one that last worked comes first
	wanted  uint16   // the external port, which is kept if it can be
	mapped  *lan     // nil until there has been a mapping
}

// renew also returns the lease that was granted.
func (k *keeper) renew(ctx context.Context) (Status, time.Duration) {
	l, err := findLAN()
	if err != nil {
		return Status{Err: fmt.Errorf("finding the router: %w", err)}, lease
	}
	failures := []error{fmt.Errorf("the router forwards no port: turn on UPnP in its settings, or forward port %d by hand", k.req.Port)}
	for i, m := range k.methods {
		trying, cancel := context.WithTimeout(ctx, patience)
		external, granted, err := m.forward(trying, l, k.req, k.wanted)
		cancel()
		if err != nil {
			failures = append(failures, fmt.Errorf("%v: %w", m, err))
			continue
		}
		k.methods[0], k.methods[i] = m, k.methods[0]
		k.mapped, k.wanted = &l, external.Port()
		if !isPublic(external.Addr()) {
			return Status{Err: ErrSecondNAT}, granted
		}
		return Status{External: external, Method: m.String()}, granted
	}
	return Status{Err: errors.Join(failures...)}, lease
}

func (k *keeper) release() {
	if k.mapped == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	k.methods[0].remove(ctx, *k.mapped, k.req, k.wanted)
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
