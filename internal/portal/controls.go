package portal

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/uplink"
)

// A portal that hears hardly any of its relays has no controls of its own. But if a sibling's relays answer,
// the two portals share no outage, and the sibling's look can tell the dead from those that are cut off.
// So once its relays have had time to fail over, such a portal borrows its siblings' controls. It asks from
// the start, to learn whether they do share the outage.
const (
	borrowedPanel = 9               // relays that a sibling dials
	borrowedWait  = 2 * time.Second // for most of those to answer
	borrowGap     = time.Second     // between a sibling's answer and the next question
)

// borrowing is guarded by portal.mu.
type borrowing struct {
	heard  time.Time // when the portal last heard enough of its own relays
	shared time.Time // when a sibling last said that its relays do not answer, and none that they do
	ended  bool      // one has since said that they do, or the portal has heard its own
	asking bool
	next   time.Time
}

// recovering reports whether an outage that the portal shared with its siblings has only just ended. It may
// end later for some relays than for others, so a sibling's failure to reach one confirms nothing yet.
func (b *borrowing) recovering() bool { return b.ended && time.Since(b.shared) < failoverWait }

// borrowControls asks the siblings whether their relays answer, if that is due. The caller holds p.mu.
func (p *portal) borrowControls(ctx context.Context, lacksControls bool) {
	b, now := &p.borrowing, time.Now()
	if !lacksControls || b.heard.IsZero() {
		b.heard, b.ended = now, true
	}
	if !lacksControls || b.asking || now.Before(b.next) {
		return
	}
	b.asking = true
	siblings := p.siblings()
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, borrowedWait+witnessSlack)
		defer cancel()
		var answered, denied atomic.Bool
		var asking sync.WaitGroup
		for _, sibling := range siblings {
			asking.Go(func() {
				var most uplink.Spare
				switch u := sibling.to.Load(); {
				case u.Silence() >= uplink.Quiet || u.Call(ctx, uplink.Controls, nil, &most) != nil:
				case bool(most):
					answered.Store(true)
					cancel()
				default:
					denied.Store(true)
				}
			})
		}
		asking.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if b.asking, b.next = false, time.Now().Add(borrowGap); answered.Load() {
			b.ended = true
		} else if denied.Load() {
			b.shared, b.ended = time.Now(), false
		}
		if answered.Load() && now.Sub(b.heard) >= failoverWait {
			// The word lasts until the next answer is overdue, and counts from the question in case the portal was paused.
			p.detector.SiblingVouches(now.Add(2*(borrowedWait+witnessSlack) + borrowGap))
		} else {
			p.detector.SiblingVouches(time.Time{})
		}
	})
}

// serveControls tells a sibling whether this portal's relays answer. Each has one such question at a time.
func (p *portal) serveControls(ctx context.Context, from record.Key, sibling *peer, stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	if listed, _ := p.Network.Roster().Portal(from); listed.Operator == p.operatorKey && !sibling.controls.Swap(true) {
		defer sibling.controls.Store(false)
		uplink.Send(stream, new(uplink.Spare(p.mostRelaysAnswer(ctx))))
	}
}

// mostRelaysAnswer shakes hands with a sample of the relays. Silent ones are drawn too, or the last one heard would speak for all.
func (p *portal) mostRelaysAnswer(ctx context.Context) bool {
	var panel []*record.Contact
	p.mu.Lock()
	for _, r := range p.relays {
		if r.enrolledHere() && r.contact != nil {
			panel = append(panel, r.contact)
		}
	}
	p.mu.Unlock()
	rand.Shuffle(len(panel), func(i, j int) { panel[i], panel[j] = panel[j], panel[i] })
	panel = panel[:min(len(panel), borrowedPanel)]
	ctx, cancel := context.WithTimeout(ctx, borrowedWait)
	defer cancel()
	var answers atomic.Int32
	var dials sync.WaitGroup
	most := int32(len(panel)/2 + 1)
	for _, contact := range panel {
		dials.Go(func() {
			if tunnelserver.Handshake(ctx, p.dialer(p.ingress), p.route(contact)) == nil && answers.Add(1) == most {
				cancel()
			}
		})
	}
	dials.Wait()
	return answers.Load() >= most
}
