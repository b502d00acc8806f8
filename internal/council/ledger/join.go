package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
)

const (
	joinInterval = 50 * time.Millisecond
	// stallGrace is how long a joining member waits for the others to go on
	// without it, or for more of them to speak.
	stallGrace = 2 * time.Second
	// maxLag is how many blocks a member may trail by and still answer.
	maxLag = 8
)

// join decides when this member may vote and answer, until ctx ends.
//
// A member cannot tell an old disk from a current one. If it ever voted at height
// h, a quorum had applied h-2, and so had one of any set of witnesses. So it sits
// out two heights beyond what they report. If the others cannot go on without
// it, it votes sooner, but after whatever they have seen it sign.
func (s *session) join(ctx context.Context) error {
	e := s.engine
	var (
		informed     bool
		start        int64 // the top when first informed
		last         int64 // the top at the last look
		lastProgress time.Time
	)
	for host.Sleep(ctx, joinInterval) {
		for _, vote := range e.signer.due(e.consensus.GetRoundState()) {
			_, _ = e.consensus.AddVote(vote, "") // which only queues it
		}
		beats, own := s.heard(), e.height()
		enough, all := s.enough(beats)
		if !enough {
			s.ready.Store(false)
			lastProgress = time.Now()
			continue
		}
		top := s.top(beats, own)
		if !informed || top != last {
			last, lastProgress = top, time.Now()
		}
		if !informed {
			informed, start = true, top
			e.signer.allow(top + 3)
		}
		if ready := own >= start && own+maxLag >= top; s.ready.Swap(ready) != ready {
			s.cfg.Log.Info("ledger", "caught_up", ready, "height", own)
		}

		stalled := time.Since(lastProgress) > stallGrace || all && !s.quorumVoting(beats)
		if !e.voting() && own == top && stalled {
			if err := s.voteNow(beats); err != nil {
				return err
			}
		}
		// The engine waits for an entry of its own, but another member's may never
		// have reached it.
		if slices.ContainsFunc(beats, func(b *beat) bool { return b.Eager && b.Height == own && e.counts(b.from) }) {
			e.pool.wake()
		}
	}
	return ctx.Err()
}

// enough reports whether the beats must include news of every decided block,
// and whether they come from all other members.
func (s *session) enough(beats []*beat) (enough, all bool) {
	peers, others, heard, informed := s.cfg.Peers(), 0, 0, 0
	for _, p := range peers {
		if p.Key != s.self {
			others++
		}
		if i := slices.IndexFunc(beats, func(b *beat) bool { return b.from == p.Key }); i >= 0 {
			if heard++; !beats[i].blank() {
				informed++
			}
		}
	}
	return heard == others || informed >= witnesses(len(peers)), heard == others
}

func (s *session) quorumVoting(beats []*beat) bool {
	voting := 0
	for _, b := range beats {
		if b.Voting && s.engine.counts(b.from) {
			voting++
		}
	}
	return voting >= quorum(s.engine.state().Validators.Size())
}

// voteNow starts voting at the height being decided.
func (s *session) voteNow(beats []*beat) error {
	e := s.engine
	for _, b := range beats {
		if err := errors.Join(e.signer.remind(b.YourVote), e.signer.remind(b.YourLock)); err != nil {
			return err
		}
	}
	e.signer.allow(e.height() + 1)
	e.signer.release()
	return nil
}
