package host

import (
	"context"
	"net/netip"
	"time"
)

// networkCheck is how often the routes are looked at. It is what a change of network adds to a call's stall.
const networkCheck = 250 * time.Millisecond

// WatchNetwork calls changed whenever the machine joins, leaves or changes its network, until ctx ends. It sends nothing.
func (h *Host) WatchNetwork(ctx context.Context, changed func()) {
	for was := h.network(); Sleep(ctx, networkCheck); {
		if now := h.network(); now != was {
			was = now
			changed()
		}
	}
}

// network tells networks apart by where a new connection would leave from. IPv6 takes new addresses in one all the time.
func (h *Host) network() [2]netip.Prefix {
	v4, _ := h.source(anyIPv4).Prefix(32)
	v6, _ := h.source(anyIPv6).Prefix(64)
	return [2]netip.Prefix{v4, v6}
}
