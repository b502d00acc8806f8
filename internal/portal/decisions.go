package portal

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/liveness"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A subject is what package liveness judges: a relay, or only its public port.
// A decision on the first makes the relay gone, and on the second its port closed.
type subject struct {
	*relay
	portOnly bool
}

// judge runs the rule of package liveness on the relays.
func (p *portal) judge(ctx context.Context) {
	var subjects []liveness.Relay[subject]
	for busy := true; p.awaitStep(ctx, busy); {
		p.mu.Lock()
		now := time.Now()
		subjects = p.appendSubjects(subjects[:0], now)
		do := p.detector.Step(now, subjects, int(p.Network.Roster().Threshold))
		for _, s := range do.Gone {
			p.conclude(s)
		}
		p.question(ctx, do)
		busy = do.Busy
		if do.Stalled && !p.stalled.Load() {
			p.Log.Warn("too few relays or council members answer; until they do, no relay is reported gone")
		}
		p.stalled.Store(do.Stalled)
		p.mu.Unlock()
	}
}

// awaitStep waits until the rule should look again. It returns false once ctx has ended.
func (p *portal) awaitStep(ctx context.Context, busy bool) bool {
	if host.Sleep(ctx, judgeEvery) && !busy {
		host.Await(ctx, glanceEvery, p.doubts, nil)
	}
	return ctx.Err() == nil
}

func newDetector() *liveness.Detector[subject] {
	return liveness.New[subject](rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

// appendSubjects lists the relays on which the portal's word counts.
func (p *portal) appendSubjects(list []liveness.Relay[subject], now time.Time) []liveness.Relay[subject] {
	for _, r := range p.relays {
		// A founding relay has no address on record until it first attaches.
		awaited := r.contact == nil && now.Sub(r.since) < firstAttachWait
		if !r.counted() || awaited || r.justGone(now) {
			continue
		}
		heard := r.uplink.Heard()
		if r.greeted.After(heard) {
			heard = r.greeted
		}
		known := liveness.Relay[subject]{
			Key:     subject{relay: r},
			Heard:   heard,
			Silence: min(r.uplink.Silence(), now.Sub(heard)),
			Lag:     r.lag.Worst(),
			Closed:  r.port == doubted || r.port == closed,
			Urgent:  r.urgent(now),
		}
		if r.contact != nil {
			known.WidePrefix = record.WidePrefix(r.contact.Addr.Addr())
		}
		list = append(list, known)
		if r.port == doubted && r.responds(now) {
			// Nobody waits for this decision, and a probe is slower than a greeting.
			// So the port is listed as a suspect on the slowest link allowed.
			list = append(list, liveness.Relay[subject]{
				Key:     subject{relay: r, portOnly: true},
				Silence: uplink.MaxLag + liveness.Quiet,
				Lag:     uplink.MaxLag,
			})
		}
	}
	return list
}

// question makes the connections and pings that the detector has asked for, and
// passes the answers back to it. The caller holds p.mu.
func (p *portal) question(ctx context.Context, do liveness.Actions[subject]) {
	for _, s := range do.Ping {
		if s.uplink != nil {
			s.uplink.Ping()
		}
	}
	for _, s := range do.Suspects {
		if s.portOnly {
			p.probe(ctx, s.relay)
		} else {
			p.greet(ctx, s.relay, func(bool) {})
		}
	}
	for _, s := range do.Controls {
		p.greet(ctx, s.relay, func(answered bool) {
			if answered {
				p.detector.ControlAnswered(do.Round, s)
			} else {
				s.probeAt = time.Time{} // if its port is closed, it is no use as a control
			}
		})
	}
	if !do.Begins {
		return
	}
	for _, m := range p.members {
		p.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			if p.client.Ping(ctx, m.Addr) == nil {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.detector.MemberAnswered(do.Round)
			}
		})
	}
}

// greet opens a fresh connection to a relay, which is a sign of life if the
// relay proves its key. It returns at once, and later calls done with p.mu held.
// The caller holds p.mu.
func (p *portal) greet(ctx context.Context, r *relay, done func(answered bool)) {
	contact, lag := r.contact, r.lag
	if contact == nil {
		return
	}
	p.tasks.Go(func() {
		answered := p.listens(ctx, p.ingress, contact, lag)
		p.mu.Lock()
		defer p.mu.Unlock()
		if answered {
			r.greeted = time.Now()
		}
		done(answered)
	})
}

// conclude acts on a decision. The caller holds p.mu.
func (p *portal) conclude(s subject) {
	if s.portOnly {
		s.setPort(closed)
	} else if s.health != withdrawn {
		p.lose(s.relay, gone)
	}
	p.reportSoon(s.relay)
}
