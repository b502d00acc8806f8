package portmap

import (
	"cmp"
	"context"
	"net/netip"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// byNATPMP is the method of RFC 6886.
func byNATPMP(ctx context.Context, l lan, req Request, wanted uint16) (*mapping, error) {
	// The client cannot be cancelled, so it waits no longer than a relay that is stopping would.
	client := natpmp.NewClientWithLocalAndTimeout(l.router.AsSlice(), l.self.AsSlice(), farewell)
	address, err := client.GetExternalAddress()
	// A relay that has begun to stop must not leave a new mapping behind.
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	granted, err := client.AddPortMappingWithDuration(req.Protocol, int(req.Port), int(wanted), lease)
	if err != nil {
		return nil, err
	}
	return &mapping{
		external: netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), granted.MappedExternalPort),
		lease:    time.Duration(granted.PortMappingLifetimeInSeconds) * time.Second,
		remove:   func() { client.AddPortMapping(req.Protocol, int(req.Port), 0, 0) },
	}, nil
}
