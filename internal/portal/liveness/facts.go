package liveness

import (
	"time"

	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/timing"
)

// A handshake is one in which a relay proved its key at its public port.
type handshake struct{ began, answered time.Time }

// A run is a watched relay's latest handshakes, after each of which it was heard on its uplink too. It ends with
// a refusal, with the uplink, or after timing.MaxGap without another. One handshake that is lost or late only
// widens its gap: otherwise a lossy line, or a light flood, would get a relay given up. But a lost one ends it if the relay is strained.
type run []handshake

func (n run) last() handshake { return n[len(n)-1] }

func (n run) length() time.Duration {
	if len(n) == 0 {
		return 0
	}
	return n.last().began.Sub(n[0].answered)
}

// gap returns the longest outage that could have gone unseen.
func (n run) gap() (gap time.Duration) {
	for i := 1; i < len(n); i++ {
		gap = max(gap, n[i].answered.Sub(n[i-1].began))
	}
	return gap
}

// with drops what no client can use, so that an old gap does not slow them for ever.
func (n run) with(h handshake, now time.Time) run {
	for n = append(n, h); len(n) > 1 && now.Sub(n[1].answered) > timing.EvidenceLife; {
		n = n[1:]
	}
	return n
}

func (r *relay) endRun(now time.Time) {
	if len(r.run) > 0 {
		r.trial.ended++
	}
	r.vouched = nil
	r.breakRun(now)
}

func (r *relay) breakRun(now time.Time) {
	if len(r.run) > 0 {
		r.run, r.trial.since, r.trial.broke = nil, earliest(r.trial.since, now), now
	}
}

func (r *relay) expireRun(now time.Time) {
	if len(r.run) > 0 && now.Sub(r.run.last().answered) > timing.MaxGap {
		r.breakRun(now)
	}
	if len(r.run) == 0 && len(r.vouched) > 0 && (!r.stutters(now) || now.Sub(r.vouched.last().answered) > timing.Steady) {
		r.vouched = nil
	}
}

// extendRun adds the last handshake to the run, if it now belongs there, and reports whether it did.
func (r *relay) extendRun(now time.Time) bool {
	h := r.shook
	stale := now.Sub(h.answered) > timing.MaxGap || len(r.run) > 0 && !h.began.After(r.run.last().began)
	onUplink := r.attached && !h.began.Before(r.attachedAt) && !r.heard.Before(h.began)
	if stale || !onUplink || !r.watched(now) || !r.examined() || !r.refused.IsZero() || r.entry != Registered {
		return false
	}
	r.expireRun(now)
	r.run, r.vouched = r.run.with(h, now), r.vouched.with(h, now)
	return true
}

// tell states what is known of r, if it is watched.
func (m *Machine) tell(r *relay) {
	if !r.watched(m.now) || !r.listed {
		return
	}
	k := fact.Claim{Relay: r.key, Said: m.now}
	switch {
	case r.stage.Lost():
		k.State = fact.Gone
	case len(r.vouched) > 0 && (r.fault == Serving || r.stutters(m.now) && r.entry == Registered):
		n := r.vouched
		if len(n) > 1 && r.watchBegan.Sub(n[0].began) > timing.Beat { // Every client would have to outwait the gap after it.
			n = n[1:]
		}
		k.State, k.Since, k.Heard, k.Gap = fact.Serving, n[0].answered, n.last().began, n.gap()
		k.Since = latest(k.Since, latest(r.attachedAt.Add(warmUp), r.drops))
		k.Carrying = latest(k.Since, latest(m.prompt, r.turnedAway))
	}
	if k.State == fact.Unsure && r.state() == Serving && r.told.Before(r.watchBegan) {
		return // It has no run yet, and no doubt either. "Unsure" would begin its people's wait again.
	}
	goesOn := k.State == fact.Serving && r.toldState == fact.Serving && k.Heard.After(k.Since)
	routine := goesOn && k.Heard.After(r.needed) && !r.isPressed(m.now)
	r.told, r.toldState, m.out = m.now, k.State, append(m.out, Fact{k, routine})
}
