package portal

import (
	"context"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// A seat normally stays with a gone relay until the grants that were signed ahead
// have run out. A home's last free seat is revocable instead: only the relay's own
// portal gets those grants, and keeps them in memory alone. So it can drop them,
// and tell the council that the seat may go to a successor.

// A release gives up the revocable grants that a relay had before one absence.
type release struct {
	relay   record.Key
	absence uint64 // see message.Seated
}

// offerRelease gives up r's revocable grants once a threshold of members have
// recorded its absence, since too few others are then left to sign them again.
// They were never on the disk, so no restart brings them back. The caller holds p.mu.
func (p *portal) offerRelease(r *relay, absence uint64) {
	recorded := 0
	for _, v := range r.views {
		if v.absence == absence {
			recorded++
		}
	}
	if absence != 0 && recorded >= int(p.Network.Roster().Threshold) {
		p.dropGrants(r)
		p.releases.put(release{r.key, absence})
	}
}

// reportReleases repeats each release until it is acknowledged. One that comes
// late does no harm, as it names the absence that it is for.
func (p *portal) reportReleases(ctx context.Context) {
	for ctx.Err() == nil {
		batch := p.releases.take(ctx, message.MaxEvents)
		var events []message.Event
		for _, r := range batch {
			events = append(events, message.Event{Change: message.Released, Relay: r.relay, Absence: r.absence})
		}
		if len(events) > 0 && !p.report(ctx, p.sign(&message.Report{Events: events})) {
			p.releases.put(batch...)
			pause(ctx, nil)
		}
	}
}
