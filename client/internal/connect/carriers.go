package connect

import (
	"cmp"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/carrier/kinds"
)

// A LineFault is what the client's own network seems to do to relays in general.
type LineFault string

const (
	LineFrozen   LineFault = "frozen"   // connections go silent after some kilobytes, and are resumed on new ones
	LineFiltered LineFault = "filtered" // one fresh relay after another is silent, so moves are spaced out
)

// frozen is the reason for a move from a relay that works only in fits.
const frozen cutOff = "connections to your relay keep freezing"

// watch checks whether the present connection disproves a fault of the line or a carrier,
// and whether its operator has been removed: after firstLook, and then ever more rarely.
const firstLook, rarestLook = time.Second, time.Minute

// network tells which of its networks, such as Wi-Fi or mobile data, the client is on.
func (s *Seeker) network() reach.Network { return reach.NetworkOf(s.cfg.Host.Attachment()) }

// leaving returns w's log as it will be if the client pays to leave its relay.
func (s *Seeker) leaving(w *wallet.Wallet) reach.Log {
	if len(w.Relays) == 0 {
		return w.Failures
	}
	return w.Failures.Left(s.network(), w.Relays[0].Contact.Carrier, s.freeze, s.clock.Now())
}

// avoid lists the kinds of carrier that a new home should not have, the worst first.
// If from is not nil the client is leaving it, and its relay counts as failed.
func (s *Seeker) avoid(from *wallet.Identity) []uint8 {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.wallet.Failures
	if from != nil {
		log = s.leaving(s.wallet)
	}
	avoid := log.Avoid(s.network(), s.clock.Now())
	if s.cfg.Host.Sockets().DialUDP == nil || s.cfg.Host.Proxied() {
		avoid = slices.Insert(avoid, 0, uint8(kinds.UDP))
	}
	return avoid[:min(len(avoid), message.MaxAvoid)]
}

// frozenLine returns what has been seen of the present relay's connections.
func (s *Seeker) frozenLine() reach.Freeze {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.freeze
}

// mayMove reports whether a silent relay may be left yet, and tells the person if not.
func (s *Seeker) mayMove() bool {
	if log := s.view().Failures; log.Empty() || log.Wait(s.network(), s.clock.Now()) == 0 {
		return true
	}
	s.update(func() { s.lineFault = cmp.Or(s.lineFault, LineFiltered) })
	return false
}

// watch waits until the session loses its carrier, which is through relay, and
// learns from what that delivers. It reports whether the loss was one more freeze. If
// it found another carrier before the old one was given up, it returns that.
func (s *Seeker) watch(session *tunnel.Client, relay wallet.Relay, avoid shun) (next winner, froze bool) {
	began := time.Now()
	for look, lost := firstLook, false; !lost; look = min(2*look, rarestLook) {
		select {
		case <-time.After(look):
			if s.runner.Network().Removed(relay.Operator) {
				session.Forget(relay.Operator)
			}
		case <-session.Changed():
			if session.Status().State == tunnel.Late {
				next = s.seekInDoubt(session, avoid)
			}
			lost = next.carrier != nil || !attached(session)
		case <-s.ctx.Done():
			lost = true
		}
		s.noteDelivered(relay.Contact.Carrier, session.Status().Delivered)
	}
	if s.ctx.Err() != nil || session.Status().Err != nil && session.Status().Err != tunnel.ErrDown {
		return next, false
	}
	s.update(func() {
		froze = s.freeze.Cut(session.Status().Delivered, time.Since(began), s.clock.Now())
		if froze {
			s.lineFault = LineFrozen
		}
	})
	return next, froze
}

// noteDelivered forgets any freeze, and any failure of a kind of carrier, that is
// disproved by one connection's having delivered so many bytes.
func (s *Seeker) noteDelivered(kind uint8, delivered uint64) {
	s.update(func() {
		if delivered <= s.freeze.Enough() {
			return
		}
		s.lineFault = ""
		if s.freeze.Frozen() {
			s.freeze = reach.Freeze{}
		}
	})
	if log := s.view().Failures; !log.Empty() {
		if log, changed := log.Worked(s.network(), kind, delivered, s.clock.Now()); changed {
			s.save(func(w *wallet.Wallet) { w.Failures = log })
		}
	}
}

// tryAnotherCarrier moves away from a relay that has been freezing for long enough.
// Something still gets through, so it does not wait for a puzzle, and ignores a failure to move.
func (s *Seeker) tryAnotherCarrier() {
	w, now := s.view(), s.clock.Now()
	if w.Failures.WaitFrozen(s.network(), s.frozenLine().Since, now) > 0 || !s.needSpare() {
		return
	}
	s.update(func() { s.freeze.Since = now })
	_ = s.move(w.Identity, Moving, frozen)
}
