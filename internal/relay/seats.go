package relay

import (
	"context"
	"errors"
	"slices"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
)

// seats are the grants that a relay holds. It keeps each until its epoch ends,
// or a portal that has asked the council leaves it out.
type seats struct {
	post    *post
	writers sync.WaitGroup

	mu      sync.Mutex
	held    map[record.Grant]*seat
	leaving bool
}

func newSeats(p *post) *seats { return &seats{post: p, held: make(map[record.Grant]*seat)} }

// take verifies a seat and starts to register under it, or adds to the
// endorsements of one that is already held.
func (ss *seats) take(ctx context.Context, network *record.Network, offer *trunk.Seat) error {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.held[offer.Grant]; s != nil {
		s.endorse(offer.Endorsements)
		return nil
	}
	if ss.leaving || len(ss.held) >= 2*trunk.MaxSeats {
		return nil
	}
	s, err := ss.post.newSeat(network, offer)
	if err != nil {
		return err
	}
	ctx, s.release = context.WithCancel(ctx)
	ss.held[s.grant] = s
	ss.writers.Go(func() {
		s.keep(ctx)
		s.release()
		ss.mu.Lock()
		defer ss.mu.Unlock()
		if ss.held[s.grant] == s {
			delete(ss.held, s.grant)
		}
	})
	return nil
}

// keepOnly lets the registrations of all other seats run out.
func (ss *seats) keepOnly(listed []trunk.Seat) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for grant, s := range ss.held {
		if !ss.leaving && !slices.ContainsFunc(listed, func(l trunk.Seat) bool { return l.Grant == grant }) {
			s.release()
			delete(ss.held, grant)
		}
	}
}

func (p *post) newSeat(network *record.Network, offer *trunk.Seat) (*seat, error) {
	g := offer.Grant
	if g.Relay != p.Signer.Key() || g.Commitment != p.Contact.Commitment() || g.Operator != p.Link.Operator {
		return nil, errors.New("it was granted to another relay")
	}
	epoch, err := offer.Header.Verify(network)
	if err != nil {
		return nil, err
	}
	row, err := epoch.Row(offer.Row)
	if err != nil {
		return nil, err
	}
	if epoch.Number() != g.Epoch || !row.Covers(g.Region) {
		return nil, errors.New("its replicas are those of another region")
	}
	s := &seat{post: p, network: network, grant: g, row: row, nudged: make(chan struct{}, 1), withdrawn: make(chan struct{})}
	s.endorse(offer.Endorsements)
	if len(s.endorsements) < int(network.Roster().Threshold) {
		return nil, record.ErrForged
	}
	return s, nil
}

// endorse keeps those of more that are new and valid.
func (s *seat) endorse(more []record.Endorsement) {
	s.mu.Lock()
	defer s.mu.Unlock()
	roster := s.network.Roster()
	for _, e := range more {
		member, listed := roster.Member(e.Member)
		known := slices.ContainsFunc(s.endorsements, func(old record.Endorsement) bool { return old.Member == e.Member })
		if !listed || known || !s.grant.EndorsedBy(s.network.ID(), member.Key, e) {
			continue
		}
		// Newest first, so that any which do not fit are of members since replaced.
		s.endorsements = append([]record.Endorsement{e}, s.endorsements[:min(len(s.endorsements), record.MaxMembers-1)]...)
		s.reseal = true
		host.Wake(s.nudged)
	}
}

func (ss *seats) all() (list []*seat) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, s := range ss.held {
		list = append(list, s)
	}
	return list
}

// nudge makes every seat look at the clock again.
func (ss *seats) nudge() {
	for _, s := range ss.all() {
		host.Wake(s.nudged)
	}
}

// homes counts the seats of the fullest epoch, since a home has one in each.
func (ss *seats) homes() (n int) {
	epochs := make(map[uint32]int)
	for _, s := range ss.all() {
		epochs[s.grant.Epoch]++
		n = max(n, epochs[s.grant.Epoch])
	}
	return n
}

// withdraw reports whether every seat's withdrawal was saved before ctx ended.
func (ss *seats) withdraw(ctx context.Context) bool {
	ss.mu.Lock()
	ss.leaving = true
	ss.mu.Unlock()
	all := ss.all()
	for _, s := range all {
		s.leave()
	}
	for _, s := range all {
		select {
		case <-s.withdrawn:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (ss *seats) wait() { ss.writers.Wait() }
