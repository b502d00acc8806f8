package portmap

import (
	"cmp"
	"context"
	"net/netip"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// natPMP is RFC 6886.
type natPMP struct{}

func (natPMP) String() string { return "NAT-PMP" }

// client cannot be cancelled, so it waits no longer than a relay that is stopping would.
func (natPMP) client(l lan) *natpmp.Client {
	return natpmp.NewClientWithLocalAndTimeout(l.router.AsSlice(), l.self.AsSlice(), farewell)
}

func (p natPMP) forward(ctx context.Context, l lan, req Request, wanted uint16) (netip.AddrPort, time.Duration, error) {
	address, err := p.client(l).GetExternalAddress()
	// A relay that has begun to stop must not leave a new mapping behind.
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return netip.AddrPort{}, 0, err
	}
	mapping, err := p.client(l).AddPortMappingWithDuration(strings.ToLower(protocolName(req)), int(req.Port), int(wanted), lease)
	if err != nil {
		return netip.AddrPort{}, 0, err
	}
	external := netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), mapping.MappedExternalPort)
	return external, time.Duration(mapping.PortMappingLifetimeInSeconds) * time.Second, nil
}

func (p natPMP) remove(_ context.Context, l lan, req Request, _ uint16) {
	p.client(l).AddPortMapping(strings.ToLower(protocolName(req)), int(req.Port), 0, 0)
}
