package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A seat keeps one grant's registration alive.
type seat struct {
	post         *post
	network      *record.Network
	grant        record.Grant
	endorsements []record.Vote
	sealed       *record.Sealed // the same in every renewal, so that a client opens it once
	shard        *keyspace.Shard
	release      context.CancelFunc
	leave        context.CancelFunc // has it withdraw
	nudged       chan struct{}
	withdrawn    chan struct{} // closed once there is nothing left to withdraw

	// The rest belongs to keep.
	sequence   uint64
	savedUntil time.Time      // the latest expiry that a majority has saved
	pending    *pendingWrite  // the newest record; nil if another is needed at once
	copiedOn   *uplink.Uplink // the last that it was sent through
}

// share returns a random part of d, between lo and hi of it.
func share(d time.Duration, lo, hi float64) time.Duration {
	return time.Duration(float64(d) * (lo + (hi-lo)*rand.Float64()))
}

// keep registers, renews and repairs until ctx or the epoch ends. If the relay is
// leaving, it writes a withdrawal instead, and returns once that is saved.
func (s *seat) keep(ctx context.Context, leaving bool) {
	p := s.network.Params()
	// Spread over the last lease of the epoch before, so that its edge is no peak.
	begin := p.Start(s.grant.Epoch).Add(-share(p.Lease, 0.35, 0.95))
	for ctx.Err() == nil {
		now := s.post.clock.Now()
		t, moved := s.post.currentUplink()
		pause := begin.Sub(now)
		if !now.Before(p.End(s.grant.Epoch)) || leaving && s.pending.settled() {
			return
		}
		if pause <= 0 || leaving || s.pending != nil {
			pause = s.step(ctx, t, now, leaving)
		}
		// A sleeping machine stops timers, so never trust one for long.
		host.Await(ctx, min(pause, p.Lease/4), s.nudged, moved)
	}
}

// step does what is due, and returns how long it is until more will be.
func (s *seat) step(ctx context.Context, t *uplink.Uplink, now time.Time, leaving bool) time.Duration {
	if t.Silence() >= uplink.Quiet {
		return uplinkRecheck
	}
	if err := s.signIfDue(now, leaving); err != nil {
		s.post.Log.Warn("cannot register", "err", err)
		return s.network.Params().Lease
	}
	d := s.pending
	if d.outranked {
		return s.network.Params().Lease
	}
	if s.copiedOn != t || !d.complete() && !time.Now().Before(d.retryAt) {
		s.write(ctx, t)
		return 0
	}
	pause := d.renewAt.Sub(now)
	if !d.complete() {
		pause = min(pause, time.Until(d.retryAt))
	}
	return pause
}

// signIfDue signs a new record, if the last will no longer do.
func (s *seat) signIfDue(now time.Time, leaving bool) error {
	p := s.network.Params()
	from, end := p.Start(s.grant.Epoch), p.End(s.grant.Epoch)
	if now.After(from) {
		from = now
	}
	if d := s.pending; d != nil && d.entry.Withdrawn() == leaving && now.Before(d.renewAt) &&
		(leaving || d.saved() || d.entry.Admissible(p, from) == nil) { // it is not if the clock was ahead
		return nil
	}
	// The time makes a relay that lost its memory right at once, nearly always.
	// When it does not, the replicas show the number to beat.
	s.sequence = max(s.sequence+1, uint64(max(now.UnixMilli(), 0)))
	r := record.Registration{Grant: s.grant, Endorsements: s.endorsements, Sequence: s.sequence, Expires: from.Add(p.Lease), Sealed: s.sealed}
	if r.Expires.Before(s.savedUntil) { // whatever the clock has done, clients were promised that
		r.Expires = s.savedUntil
	}
	renewAt := from.Add(share(p.Lease, 0.25, 0.55))
	if leaving || !r.Expires.Before(end) {
		r.Expires, renewAt = end, end
	}
	if leaving {
		r.Sealed = nil
	}
	entry, err := record.VerifyRegistration(s.network, r.Sign(s.network.ID(), s.post.Signer))
	if err != nil {
		return err
	}
	s.pending = newPendingWrite(entry, s.shard, renewAt)
	s.observe()
	return nil
}
