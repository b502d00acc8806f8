package state

import (
	"math"
	"slices"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A council that is restored from a backup has forgotten the rosters and directories
// that it signed after the backup, but everyone else goes on using them. They carry
// the council's own signatures, so the state takes them from any one member.

// maxRecalled bounds the headers in one tick.
const maxRecalled = 16

// Published is what a member has found outside the state.
type Published struct {
	Network *record.Network
	Headers map[uint32]keyspace.Header // certified
	// Epochs before Unsure may have a directory that the member has yet to hear
	// of, so it must sign none for them. It is zero once the member is sure.
	Unsure uint32
}

// A Recall reminds the state of what the council has published, and has forgotten.
type Recall struct {
	Roster  *record.Roster // the one that follows the state's
	Headers []keyspace.Header
}

func (r *Recall) Code(c *wire.Codec) {
	wire.Option(c, &r.Roster)
	wire.List(c, &r.Headers, maxRecalled)
}

// Reconcile changes a tick from Duties so that it signs nothing which could
// contradict what is published, and tells the state of that instead.
func (s *State) Reconcile(t *Tick, p Published) {
	t.Headers = slices.DeleteFunc(t.Headers, func(v HeaderVote) bool {
		_, published := p.Headers[v.Epoch]
		return published || v.Epoch < p.Unsure
	})
	if later := p.Network.Rosters(s.network.Roster().Version + 1); len(later) > 0 {
		// Headers wait, since it may take the later rosters to verify them.
		t.Approve, t.Ratify, t.Headers = nil, nil, nil
		if !s.ratified() {
			t.Recall = &Recall{Roster: &later[0]}
		}
		return
	}
	var headers []keyspace.Header
	for epoch := s.epoch() - min(s.epoch(), 1); epoch <= s.epoch()+s.network.Params().Ahead; epoch++ {
		if h, ok := p.Headers[epoch]; ok && s.lacksDirectory(epoch) && len(headers) < maxRecalled {
			headers = append(headers, h)
		}
	}
	if len(headers) > 0 {
		t.Recall = &Recall{Headers: headers}
	}
}

// lacksDirectory reports whether an epoch is in use, from the previous one to the
// furthest that is issued ahead, and has no issued directory.
func (s *State) lacksDirectory(epoch uint32) bool {
	ahead := int64(epoch) - int64(s.epoch())
	inUse := -1 <= ahead && ahead <= int64(s.network.Params().Ahead)
	_, issued := s.Beacon(epoch)
	return inUse && !issued
}

// recall adopts whatever in r the council's own signatures certify.
func (s *State) recall(r *Recall) {
	// Only the sitting council may sign the next roster. Earlier ones can still certify
	// things about early epochs, so the check names the last epoch that there can be.
	if next := r.Roster; next != nil && s.network.Follows(*next) == nil &&
		s.network.Certified(math.MaxUint32, next.Statement(s.network.ID()), next.Signatures) {
		s.amendment = next
	}
	for _, h := range r.Headers {
		if !s.lacksDirectory(h.Epoch) {
			continue
		}
		if _, err := h.Verify(s.network); err == nil {
			s.adopt(h)
		}
	}
}

// adopt issues a certified header. If it is for the nodes that were drafted, they
// are kept: a hostile member can recall a header from signatures that are still on
// their way, and then nobody else has its table.
func (s *State) adopt(h keyspace.Header) {
	d := &directory{Directory: keyspace.Directory{Header: h}, Drawn: true}
	if draft := s.directories[h.Epoch]; draft != nil {
		whole := draft.Directory
		whole.Header = h
		if table, err := whole.Verify(s.network); err == nil {
			d.Directory, d.table = whole, table
		}
	}
	s.directories[h.Epoch] = d
	s.issue(d)
}

// Recalled returns the headers in use for which the state has no table, since
// they were recalled and a list of nodes is too long for an entry.
func (s *State) Recalled() map[uint32]keyspace.Header {
	headers := map[uint32]keyspace.Header{}
	for epoch, d := range s.directories {
		if d.Issued && d.table == nil && epoch+1 >= s.epoch() {
			headers[epoch] = d.Header
		}
	}
	return headers
}

// Opened reports whether the state has ever had an issued directory.
func (s *State) Opened() bool { return s.opened }
