package hostile

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// FalseTime returns what those who lie about the time say at the true time now.
// It follows from nothing else, so that they all agree. The lie changes once a lease.
func FalseTime(p record.Params, now time.Time) time.Time {
	offsets := []time.Duration{-p.Lease, -p.Epoch, 400 * 24 * time.Hour}
	leases := int(max(now.Sub(p.Genesis), 0) / p.Lease)
	return now.Add(offsets[leases%len(offsets)])
}

// mistime answers as an honest node would have at a false time. It still takes
// registrations, to have some to serve once they have expired.
func (l *Liar) mistime(req *message.RawRequest, said time.Time, truth func() message.Reply) (reply message.Reply) {
	var q message.Lookup
	switch {
	case req.Kind != message.KindLookup || req.Decode(&q) != nil:
		reply = truth()
	case !l.params.Current(q.Epoch, said):
		reply = message.Decline(message.WrongEpoch, "not an epoch that this node serves now")
	default:
		reply = show(l.liveAt(q.RegionSecret.Region(), said))
	}
	reply.Time = said
	return reply
}

// liveAt returns the newest of a region's registrations that was live at some time, if any.
func (l *Liar) liveAt(region record.Region, t time.Time) [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range slices.Backward(l.seen) {
		if m.grant.Region == region && m.expires.After(t) && !m.expires.After(t.Add(l.params.Lease)) {
			return [][]byte{m.raw}
		}
	}
	return nil
}
