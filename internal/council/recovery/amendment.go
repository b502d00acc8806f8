package recovery

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// An amendment may change the witnesses. So before a member signs one, the present witnesses must have saved the block
// that fixed it, or a council that went back to before it would ask only those who know nothing. They must have saved
// its draft too, so that a restore gives it no rival. By then it cannot be called off, so they are first heard before it is approved.

// An amendment is the latest for which this member has awaited the witnesses.
type amendment struct {
	hash    record.Hash
	version uint32
	stay    []witness // the gateways that it keeps
	since   time.Time
	height  int64
	draft   *record.Roster // with this member's signature as a draft; nil until it is fixed
	excused bool           // the operator has said to go ahead
}

// MayApprove reports whether this member may pass on its operator's approval. Nothing holds up one
// that would replace an amendment, or this member's earlier approval, which counts until then.
func (w *Witnesses) MayApprove(s *state.State, id uint16, next *record.Roster) bool {
	w.lock()
	defer w.mu.Unlock()
	if w.amendment.hash != next.Hash() {
		w.begin(next)
	}
	return s.Amendment() != nil || s.HasApproved(id) || w.holdUp() == nil
}

// MayRatify drafts the state's amendment, which can no longer be replaced, and reports whether this member may now sign it.
func (w *Witnesses) MayRatify(s *state.State, id uint16) bool {
	t := w.lock()
	defer w.mu.Unlock()
	a, next := &w.amendment, *s.Amendment()
	if a.draft == nil || a.hash != next.Hash() {
		excused := a.excused && a.version == next.Version
		w.begin(&next)
		next.Signatures = []record.Vote{{Member: id, Signature: w.Signer.Sign(control.DraftStatement(w.Network.ID(), &next))}}
		a.draft, a.excused, w.drafted = &next, excused, &next
	}
	return w.holdUp() == nil && (len(w.lacking(gatewaysOf(t.roster))) == 0 || time.Since(a.since) > Patience)
}

func (w *Witnesses) begin(next *record.Roster) {
	stay := slices.DeleteFunc(gatewaysOf(w.tally.roster), func(g witness) bool { return !slices.Contains(gatewaysOf(next), g) })
	w.amendment = amendment{hash: next.Hash(), version: next.Version, stay: stay, since: time.Now(), height: w.wantState()}
}

// holdUp returns those for whom the amendment waits, if they are too many to do without.
// It needs two gateways, since one may lie, unless that would let a single one stop it.
func (w *Witnesses) holdUp() []witness {
	a := &w.amendment
	lacking, needed := w.lacking(a.stay), min((len(a.stay)+1)/2, 2)
	switch {
	case a.excused:
		return nil
	case w.tally.disks(a.stay, lacking) < needed:
		return lacking
	case a.height > w.tally.saved:
		return w.tally.behind(a.height)
	case a.draft != nil:
		if lacking = w.lacking(w.tally.witnesses); !w.tally.savesWithout(lacking) {
			return lacking
		}
	}
	return nil
}

// lacking returns those of some witnesses that have not answered since the approval, or not saved the draft.
func (w *Witnesses) lacking(some []witness) (lacking []witness) {
	a := &w.amendment
	for _, g := range some {
		if r := w.receipts[g]; r.asked.Before(a.since) || a.draft != nil && r.draft != a.hash {
			lacking = append(lacking, g)
		}
	}
	return lacking
}

// HoldingUp names the witnesses that have long held up an amendment, if any have.
func (w *Witnesses) HoldingUp(next *record.Roster) string {
	t := w.lock()
	defer w.mu.Unlock()
	if w.amendment.hash != next.Hash() || w.amendment.draft == nil && time.Since(w.amendment.since) < stuckAfter {
		return ""
	}
	return t.names(w.holdUp())
}

// ReadGoAhead takes the operator's word, if it is given, for the present amendment. It is for a member that is
// serving, so that the word does not excuse a later start.
func (w *Witnesses) ReadGoAhead() {
	if w.takeGoAhead() {
		w.lock()
		defer w.mu.Unlock()
		w.amendment.excused = true
	}
}
