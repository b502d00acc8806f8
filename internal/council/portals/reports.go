package portals

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

const (
	// ReportGap is how long a portal may go without reporting before it is silent.
	ReportGap = 3 * time.Second
	// firstReport is how long portals have to find a member that has just started.
	firstReport = 10 * time.Second
)

// TakeReport takes what a portal sees of its relays, and passes its events to the ledger.
func (f *Feed) TakeReport(req *message.RawRequest) message.Reply {
	var q control.Report
	portal, err := f.fromPortal(req, &q)
	if err != nil {
		return f.Failed(err)
	}
	if !q.Stalled {
		f.portal(portal.Key).heard.Store(new(time.Now()))
	}
	f.portal(portal.Key).strained.Store(q.Strained)
	f.portal(portal.Key).unsaving.Store(q.Unsaving)
	f.relays.KeepFacts(portal.Key, q.Facts)
	if q.Events != nil {
		if err := f.Ledger.SubmitFor(portal.Key.String(), wire.Marshal(&state.Entry{PortalEvents: q.Events})); err != nil {
			return f.Failed(err)
		}
	}
	var council bls.Key // An escrow is sealed to that of the registration before it.
	for _, raw := range q.Registrations {
		if e := new(control.Escrow); wire.Unmarshal(raw, e) == nil {
			f.relays.KeepEscrow(portal.Key, e, council)
		} else if r, err := record.ParseRegistration(raw); err == nil {
			council = r.Grant.Council
			f.relays.KeepRegistration(r, raw)
		}
	}
	return message.Answer(nil)
}

// Silent lists those from which this member has had no Report lately. A member
// that has only just started adds none to those that it last reported as silent. Any other that cannot save, or is strained, has its mark there.
func (f *Feed) Silent(s *state.State, id uint16) (silent state.Portals) {
	starting := time.Since(f.Started) < firstReport
	for _, p := range s.Network().Roster().Portals {
		switch info := f.portal(p.Key); {
		case info.silent() && (!starting || slices.Contains(s.SilentTo(id), p.Key)):
			silent = append(silent, p.Key)
		case info.unsaving.Load() && s.Follows(seating.Revision5Rules):
			silent = append(silent, state.UnsavingMark(p.Key))
		case info.strained.Load() && s.HeedsStrain():
			silent = append(silent, state.StrainMark(p.Key))
		}
	}
	return f.withSTUNMark(silent, s.SilentTo(id))
}
