package state

import (
	"errors"
	"slices"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// No amendment that changes the members is signed until every member that it
// lists has pledged that it has its shares, and reaches all the others. Any fewer could be hostile
// ones and too few honest ones to decide or sign. Until then the old roster and the old
// sharing stay in force, and a threshold can approve another amendment in its place.

// A progress is how far an amendment has got.
type progress struct {
	Pledged []uint16
	Final   bool // it has its date, and is being signed
}

func (p *progress) Code(c *wire.Codec) {
	wire.ListOf(c, &p.Pledged, record.MaxMembers, c.U16)
	c.Bool(&p.Final)
}

// A Handover is what the members of the next roster are asked to check. Sitting
// members send it to newcomers, who may not have the state until they are seated.
type Handover struct {
	Next     record.Roster
	Dealt    bool                             // and so all that is left is to pledge
	Dealings [2 * keyCount]*sharedkey.Dealing // see allKeys
	// Rules are those in force. A program that does not know them cannot pledge to it.
	Rules seating.Rules
}

func (*Handover) Kind() message.Kind { return message.KindHandover }

func (h *Handover) Code(c *wire.Codec) {
	h.Next.Code(c)
	c.Bool(&h.Dealt)
	for i := range keyCount {
		wire.Option(c, &h.Dealings[i])
	}
	if h.Rules != seating.FirstRules || c.Reading() && c.More() {
		wire.Enum(c, &h.Rules, seating.PresentRules)
	}
	for i := keyCount; i < len(h.Dealings) && h.Rules >= seating.Revision5Rules; i++ {
		wire.Option(c, &h.Dealings[i])
	}
}

func (h *Handover) hash() record.Hash { return record.Sum("handover", wire.Marshal(h)) }

// A Pledge is the answer to a Handover. Until the keys are dealt it only carries the responses of a
// newcomer. It names the Handover, or a hostile member could forge one with bad shares,
// and so have the honest dealers publish the good ones.
type Pledge struct {
	From      record.Key
	Handover  record.Hash
	Responses [keyCount]*sharedkey.Packet
	Signature record.Signature
}

func (p *Pledge) body(c *wire.Codec) {
	p.From.Code(c)
	p.Handover.Code(c)
	for i := range p.Responses {
		wire.Option(c, &p.Responses[i])
	}
}

func (p *Pledge) Code(c *wire.Codec) {
	p.body(c)
	p.Signature.Code(c)
}

func (p *Pledge) statement(era record.Hash) []byte {
	return record.Statement(era, "pledge", wire.Func(p.body))
}

// Pledge returns the answer of the member with that seed. If the keys are
// dealt, the caller must first have reached the other members of h.Next.
func (h *Handover) Pledge(era record.Hash, seed record.Seed) (*Pledge, error) {
	self, listed := h.Next.MemberByKey(seed.Signer().Key())
	if !listed || self.ShareKey != sharedkey.ShareKey(seed) {
		return nil, errors.New("the amendment does not have this member's keys: copy its whole descriptor again")
	}
	p := &Pledge{From: self.Key, Handover: h.hash()}
	for i, d := range h.Dealings {
		switch {
		case d == nil:
		case !h.Dealt:
			if place := &p.Responses[i%keyCount]; *place == nil {
				*place = d.Response(self.ID, seed)
			}
		case !d.Serves(seed):
			return nil, errors.New("this member was dealt no share")
		}
	}
	p.Signature = seed.Signer().Sign(p.statement(era))
	return p, nil
}

func (s *State) changesMembers() bool {
	return s.amendment != nil && !slices.Equal(s.amendment.Members, s.network.Roster().Members)
}

// dealt reports whether the amendment's members have been dealt each key that has been made.
func (s *State) dealt() bool {
	return !slices.ContainsFunc(s.allKeys(), func(k *sharedkey.Key) bool { return k.Sharing() != nil && !k.SharedWith(s.amendment) })
}

// Amendment returns the roster that has been approved and is yet to pass, or nil.
func (s *State) Amendment() *record.Roster { return s.amendment }

// Awaited returns the members whose deal, response or pledge is holding up a
// change of members, or else the making or dealing of the keys.
func (s *State) Awaited() []record.Member {
	roster, pledging := s.network.Roster(), false
	if s.changesMembers() {
		roster, pledging = s.amendment, s.dealt()
	}
	return slices.DeleteFunc(slices.Clone(roster.Members), func(m record.Member) bool {
		if pledging {
			return slices.Contains(s.progress.Pledged, m.ID)
		}
		stays := slices.Contains(s.network.Roster().Members, m)
		return !slices.ContainsFunc(s.allKeys(), func(k *sharedkey.Key) bool { return k.AwaitsResponse(m.ID) || stays && k.AwaitsDealer(m.ID) })
	})
}

// Handover returns what the Awaited should answer, or nil if no change of members awaits anyone.
func (s *State) Handover() *Handover {
	if !s.changesMembers() || len(s.Awaited()) == 0 {
		return nil
	}
	h := &Handover{Next: *s.amendment, Dealt: s.dealt(), Rules: s.seating.Rules()}
	for i, k := range s.allKeys() {
		if k.Sharing() != nil {
			h.Dealings[i] = k.Dealing()
		}
	}
	return h
}

// applyPledges applies those of a block's pledges that answer the present Handover.
func (s *State) applyPledges(entries []Entry) {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Pledge != nil }) {
		return
	}
	h := s.Handover()
	if h == nil {
		return
	}
	hash := h.hash()
	for _, e := range entries {
		if e.Pledge == nil || e.Pledge.Handover != hash {
			continue
		}
		from, listed := h.Next.MemberByKey(e.Pledge.From)
		if listed && h.Dealt && !slices.Contains(s.progress.Pledged, from.ID) {
			s.progress.Pledged = append(s.progress.Pledged, from.ID)
		}
		for i, k := range s.allKeys() {
			if response := e.Pledge.Responses[i%keyCount]; listed && response != nil && k.AwaitsResponse(from.ID) {
				k.Add(s.network.Roster(), from.ID, *response)
			}
		}
	}
}

// advanceAmendment dates the amendment once it is ready to be signed. It can be neither replaced
// nor dated again after that, since two rosters of one version might then both be signed.
func (s *State) advanceAmendment() {
	if next := s.amendment; next != nil && !s.AmendmentIsFinal() && (!s.changesMembers() || len(s.progress.Pledged) == len(next.Members)) {
		next.Since, s.progress.Final = max(next.Since, s.Epoch()), true
	}
}

// leftToSuccessors reports whether the roster that is being signed would void what this
// council certified for an epoch: see Network.Certified.
func (s *State) leftToSuccessors(epoch uint32) bool {
	return s.progress.Final && uint64(epoch) > uint64(s.amendment.Since)+uint64(s.amendment.Params.Ahead)+1
}
