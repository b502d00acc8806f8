package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A seat keeps one grant's registration alive.
type seat struct {
	instance     *instance
	network      *record.Network
	grant        record.Grant
	endorsements []record.Vote
	sealed       *record.Sealed // the same in every renewal, so that a client opens it once
	shard        *keyspace.Shard
	release      context.CancelFunc // has it stop renewing
	drop         context.CancelFunc // has it stop at once
	leave        context.CancelFunc // has it withdraw
	withdrawn    chan struct{}      // closed once there is nothing left to withdraw
	leased       atomic.Int64       // savedUntil in Unix seconds, for the other seats
	unsaved      atomic.Bool        // its last write failed

	// The rest belongs to keep.
	sequence   uint64
	savedUntil time.Time      // the latest expiry that a majority has saved
	shownUntil time.Time      // the latest in a record from before a restart, which may have been saved
	pending    *pendingWrite  // the newest record; nil if another is needed at once
	sentOn     *uplink.Uplink // the last that it was sent through
}

// randomFraction returns a random part of d, between lo and hi of it.
func randomFraction(d time.Duration, lo, hi float64) time.Duration {
	return time.Duration(float64(d) * (lo + (hi-lo)*rand.Float64()))
}

// keep registers, renews and repairs until ctx or the epoch ends. If the relay is
// leaving, it writes a withdrawal instead, and returns once that is saved.
func (s *seat) keep(ctx context.Context, leaving bool) {
	p := s.network.Params()
	// Relays start at random times in the last lease of the previous epoch, to spread the load.
	begin := p.Start(s.grant.Epoch).Add(-randomFraction(p.Lease, 0.35, 0.95))
	lateBegin := p.Start(s.grant.Epoch).Add(-randomFraction(p.Lease, 0.05, 0.2))
	for ctx.Err() == nil {
		changed := s.instance.changed.Next()
		now := s.instance.clock.Now()
		pause := begin.Sub(now)
		if pause <= 0 && now.Before(lateBegin) && s.mayBeReplaced(now) {
			pause = lateBegin.Sub(now)
		}
		epochOver, withdrawn := !now.Before(p.End(s.grant.Epoch)), leaving && s.pending.settled()
		if epochOver || withdrawn {
			return
		}
		if pause <= 0 || leaving || s.pending != nil {
			pause = s.step(ctx, s.instance.current.Load(), now, leaving)
			s.leased.Store(s.savedUntil.Unix())
		}
		// Timers stop while a machine is suspended, so no wait is long.
		host.Await(ctx, min(pause, p.Lease/4), changed, nil)
	}
}

// leaseLeft returns for how long some replica may still have a live registration under the seat.
func (s *seat) leaseLeft() time.Duration {
	ends := []time.Time{s.savedUntil, s.shownUntil}
	if s.pending != nil {
		ends = append(ends, s.pending.entry.Expires())
	}
	return max(slices.MaxFunc(ends, time.Time.Compare).Sub(s.instance.clock.Now()), 0)
}

// mayBeReplaced reports whether neither the council nor a lease shows that the relay still serves the seat's
// home. It then lets any successor register first, since replicas cannot know of one in a region that is empty.
func (s *seat) mayBeReplaced(now time.Time) bool {
	serves := func(other *seat) bool { return other.grant.Home == s.grant.Home && other.leased.Load() > now.Unix() }
	confirmed := s.instance.confirmedOn.Load() == s.instance.current.Load()
	return !confirmed && !s.grant.Private() && !slices.ContainsFunc(s.instance.seats.all(), serves)
}

// step does what is due, and returns how long it is until more will be.
func (s *seat) step(ctx context.Context, u *uplink.Uplink, now time.Time, leaving bool) time.Duration {
	if u.Silence() >= uplink.Quiet {
		return uplinkRecheck
	}
	if err := s.signIfDue(now, leaving); err != nil {
		s.instance.Log.Warn("cannot register", "err", err)
		return s.network.Params().Lease
	}
	pending := s.pending
	if pending.superseded {
		return s.network.Params().Lease
	}
	retryDue := !time.Now().Before(pending.nextWrite(u))
	if newUplink := s.sentOn != u; newUplink || retryDue { // A new portal needs its own copy.
		s.write(ctx, u)
		s.unsaved.Store(!pending.saved() && !pending.superseded)
		return 0
	}
	return min(pending.renewAt.Sub(now), time.Until(pending.nextWrite(u)))
}

// signIfDue signs a new record, if the last will no longer do.
func (s *seat) signIfDue(now time.Time, leaving bool) error {
	p := s.network.Params()
	from, end := p.Start(s.grant.Epoch), p.End(s.grant.Epoch)
	if now.After(from) {
		from = now
	}
	least := s.savedUntil // A saved lease is never shortened, even if the clock was set back.
	if s.shownUntil.After(least) {
		least = s.shownUntil
	}
	if pending := s.pending; pending != nil && pending.entry.Withdrawn() == leaving && now.Before(pending.renewAt) {
		// If the clock was ahead when it was signed, replicas will refuse it.
		signedTooEarly := !leaving && !pending.saved() && pending.entry.Expires().After(least) && pending.entry.Admissible(p, from) != nil
		if !signedTooEarly {
			return nil
		}
	}
	// Using the time as the sequence number almost always supersedes the records from
	// before a restart. If it does not, the replicas reply with the number to exceed.
	s.sequence = max(s.sequence+1, uint64(max(now.UnixMilli(), 0)))
	r := record.Registration{Grant: s.grant, Endorsements: s.endorsements, Sequence: s.sequence, Expires: from.Add(p.Lease), Sealed: s.sealed}
	if r.Expires.Before(least) {
		r.Expires = least
	}
	renewAt := from.Add(randomFraction(p.Lease, 0.25, 0.55))
	if leaving || !r.Expires.Before(end) {
		r.Expires, renewAt = end, end
	}
	if leaving {
		r.Sealed = nil
	} else if skew := s.instance.wantedSkew(); skew != 0 {
		r.SetSkew(skew)
	}
	entry, err := record.VerifyRegistration(s.network, r.Sign(s.network.ID(), s.instance.Signer))
	if err != nil {
		return err
	}
	s.pending = newPendingWrite(entry, s.shard, renewAt)
	s.callHook()
	return nil
}
