package portal

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/server/releases"
	"example.com/hopscotch/internal/uplink"
)

// releaseRate is the bytes a second that a portal's relays share for their own updates.
const releaseRate = 4e6

// A releaseDesk is the portal's copy of the release. Its clients read that as bulletins, which costs no CDN's fees.
type releaseDesk struct {
	*releases.Store
	rate *quota.Rate
}

func openReleaseDesk(cfg Config) releaseDesk {
	return releaseDesk{releases.Open(cfg.Releases, cfg.Dir, cfg.Log, cfg.Metrics), quota.NewRate(releaseRate)}
}

func (p *portal) followReleases(ctx context.Context) {
	p.releases.Follow(ctx, p.Network, p.signer, p.egress.Dial)
}

// serveRelease sends a relay a piece of the release. A gateway has it too, but must not learn the relay's address.
func (a *attachment) serveRelease(ctx context.Context, stream net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, uplink.Timeout)
	defer cancel()
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var request uplink.Raw
	if uplink.Receive(stream, &request, uplink.MaxHello) != nil {
		return
	}
	ask, ok := release.Parse(request)
	if !ok {
		return
	}
	piece := uplink.Raw(a.releases.Shared(ask))
	if a.releases.rate.Wait(ctx, quota.Owner{string(a.relay.key[:])}, len(piece)+1<<10) == nil {
		uplink.Send(stream, &piece)
	}
}
