package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

// A member has forgotten if the signer's file is missing, damaged or a copy, or if another member shows it a
// later vote of its own. It then signs nothing and answers nobody until recall finds that safe.

// learnOwnVotes takes in the votes that others hold from this member.
func (s *signer) learnOwnVotes(statuses map[Key]*status) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var votes []*types.Vote
	for _, status := range statuses {
		votes = append(votes, decodeVote(status.YourVotes[0]), decodeVote(status.YourVotes[1]))
		if tip := decodeCommit(status.Tip); tip != nil {
			own := func(sig types.CommitSig) bool { return slices.Equal(sig.ValidatorAddress, s.key.PubKey().Address()) }
			if i := slices.IndexFunc(tip.Signatures, own); i >= 0 {
				votes = append(votes, tip.GetVote(int32(i)))
			}
		}
	}
	r, learned := s.signed, false
	for _, v := range votes {
		if v == nil || v.Height < r.Height {
			continue
		}
		// Of the steps before its last, a file that has not forgotten knows all that matters.
		if _, known := r.voteAt(stepOf(v)); known || !r.Forgot && !r.before(stepOf(v)) || v.Verify(s.chain.Chain, s.key.PubKey()) != nil {
			continue
		}
		r.Forgot, r.Whole, learned = true, false, true
		r = r.with(ballot{stepOf(v), v.BlockID})
	}
	if !learned {
		return nil
	}
	return s.save(r)
}

// resume lets a signer that has forgotten sign again, from that height on.
func (s *signer) resume(height int64) error { return s.resumeAfter(step{Height: height}, nil) }

// resumeAfter lets it sign what follows a step, as if it had taken those locks.
func (s *signer) resumeAfter(last step, locks []*lock) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.chain.use(); err != nil {
		return err
	}
	r := s.signed
	r.Forgot = false
	r = r.reach(last)
	for _, l := range locks {
		if l.Height == r.Height && (r.Lock == nil || r.Lock.before(l.step)) {
			r = r.reach(l.step)
			r.Lock = l
		}
	}
	r.Whole = r.Whole && r.Kind == 0
	if err := s.save(r); err != nil {
		return err
	}
	// It has caught up. Without this, a member that stopped between its first vote and its first answer would take its disk for lost.
	return host.Stamp(s.chain.stamp())
}

// A standing is what a member has itself signed at its last height.
type standing struct {
	Last   step
	Rounds int32    // one more than the last in which it prevoted a block
	Lock   [][]byte // the prevotes on which it is locked
	Forgot bool
	Sound  bool // it remembers all that it has signed at the height being decided
}

// standing takes the height of the member's last block. A lock is large, and matters only above that.
func (r signed) standing(decided int64) standing {
	s := standing{Last: r.step, Forgot: r.Forgot, Sound: !r.Forgot && r.Height > 0 && r.Patchy <= decided}
	for _, b := range r.Votes {
		if !b.Block.IsZero() {
			s.Rounds = max(s.Rounds, b.Round+1)
		}
	}
	if r.Height > decided && r.Lock != nil {
		s.Lock = r.Lock.Prevotes
	}
	return s
}

// provenLock returns the lock that some votes justify, or nil unless they are a quorum's prevotes for a block.
func (c *chain) provenLock(votes [][]byte, now *cstypes.RoundState) *lock {
	var set *types.VoteSet
	for _, data := range votes[:min(len(votes), MaxMembers)] {
		if v := decodeVote(data); v != nil {
			if set == nil {
				set = types.NewVoteSet(c.Chain, now.Height, v.Round, cmtproto.PrevoteType, now.Validators)
			}
			_, _ = set.AddVote(v) // a bad one does not count
		}
	}
	if block, ok := set.TwoThirdsMajority(); ok && !block.IsZero() {
		return &lock{ballot: ballot{step{now.Height, set.GetRound(), precommitting}, block}, Prevotes: votes}
	}
	return nil
}

// A recovery is the progress of a member that has forgotten.
type recovery struct {
	horizon int64     // the last height at which it can have signed; zero until that is known
	height  int64     // being decided
	since   time.Time // when that last changed, or a member was last silent
	// doubted is how many rounds of that height it may have precommitted a block in, or -1 until all have answered.
	doubted int32
}

// recall lets a member that has forgotten sign again, in one of three ways:
//
//   - It has never signed, so there was nothing to forget: see unused.
//   - The council has got beyond every height at which it can have signed. Its lost disk was then just a crash.
//   - The council cannot get that far without it, and enough members are answering: see hearsEveryQuorum and rejoin.
func (e *engine) recall() error {
	if !e.signer.record().Forgot {
		return nil
	}
	heard, members, decided := e.heardInEra(), len(e.cfg.Peers()), e.height.Load()
	if err := e.signer.learnOwnVotes(heard); err != nil {
		return err
	}
	for _, s := range heard {
		if tip := decodeCommit(s.Tip); tip != nil && tip.Height > decided && e.witnessed(tip) {
			decided = tip.Height
		}
	}
	now, r := e.consensus.GetRoundState(), &e.recovery
	// It signed at a height only after a quorum had voted at the one before, and so had the block before
	// that. An honest member of that quorum is among any quorum of the others.
	if r.horizon == 0 && len(heard) > 2*members/3 {
		r.horizon = decided + 2
	}
	enough := hearsEveryQuorum(heard, members)
	if now.Height != r.height || !enough {
		r.height, r.since, r.doubted = now.Height, time.Now(), -1
	}
	switch {
	case r.horizon > 0 && now.Height > r.horizon:
	case now.Height <= decided || e.lacking() != nil && e.lacking().Height > now.Height:
		return nil
	case e.unused(now) && e.signer.record().Height == 0:
	case enough && (members <= 3 || time.Since(r.since) > statusLife+e.lag()):
		return e.rejoin(now, heard)
	default:
		return nil
	}
	return e.signer.resume(now.Height)
}

// hearsEveryQuorum reports whether a member that has forgotten hears all the others, or so many who remember
// that any quorum has an honest one of them. With five or six members, one may then be down.
func hearsEveryQuorum(heard map[Key]*status, members int) bool {
	sound := 0
	for _, s := range heard {
		if s.Signed.Sound && !s.Unsure {
			sound++
		}
	}
	spared, hostile := members-(2*members/3+1), (members-1)/3
	return len(heard) >= members-1 || sound > spared+hostile
}

// rejoin takes a member that has forgotten back into a height at which it may have voted. The danger is a
// precommit that only a hostile member holds, and that could yet decide a block. An honest member prevoted that
// block in the same round, and one must precommit it there too. So this member helps the others past all
// such rounds with precommits for nothing, which bind nobody, and then takes the latest of their locks.
func (e *engine) rejoin(now *cstypes.RoundState, heard map[Key]*status) error {
	r := &e.recovery
	for _, s := range heard {
		if s.Signed.Last.Height > now.Height {
			return nil // this height is decided, though that member has not shown the votes
		}
	}
	if r.doubted < 0 {
		if err := e.signer.notePatchy(now.Height + 1); err != nil { // It may have seen this height decided, and prevoted at the next.
			return err
		}
		r.doubted = 0
		for _, s := range heard {
			if s.Signed.Last.Height == now.Height {
				r.doubted = max(r.doubted, s.Signed.Rounds)
			}
		}
	}
	if r.doubted == 0 {
		return e.signer.resume(now.Height)
	}
	if now.Round < r.doubted {
		if e.phase() < CatchingUp {
			return nil
		}
		return e.supply(now, cmtproto.PrecommitType, e.signer.pass)
	}
	last := step{now.Height, r.doubted - 1, precommitting}
	var locks []*lock
	for _, s := range heard {
		if s.Signed.Forgot || s.Signed.Last.Height == 0 {
			continue // it cannot tell, or has signed nothing
		}
		if s.Signed.Last.before(last) {
			return nil
		}
		if l := e.provenLock(s.Signed.Lock, now); l != nil {
			locks = append(locks, l)
		}
	}
	return e.signer.resumeAfter(last, locks)
}

// notePatchy makes it durable that this member is no witness to what it signed up to a height.
func (s *signer) notePatchy(height int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.signed
	r.Patchy = max(r.Patchy, height)
	return s.save(r)
}

// pass signs a precommit for nothing, for a signer that has forgotten, unless it has learned of another.
func (s *signer) pass(v *types.Vote, _ *cstypes.RoundState) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, given := s.signed.voteAt(stepOf(v))
	if b.Height < s.signed.Height {
		return errBound
	}
	if !s.chain.mayVote(b.Height, b.Round, b.Block.Hash) {
		return errBehind
	}
	if !given {
		if err := s.save(s.signed.with(b)); err != nil {
			return err
		}
	}
	return s.sign(v, b)
}

// A member cannot tell from the others that it is new, since those who hold its first vote may be out of
// reach. So its disk says so, with stamps that no copy keeps, and that are removed before it first signs.

// NoteNewKey leaves in dir the proof that a key, which has only just been made, has signed nothing.
func NoteNewKey(dir string, key Key) error { return host.Stamp(unusedPath(dir, key)) }

// makeDir makes the era's folder. A disk that lacks it, and was current in another era, has signed nothing in
// this one. The other era's stamp is spent on that proof, in case this folder is later lost alone.
func (c *chain) makeDir() error {
	if _, err := os.Stat(c.dir); errors.Is(err, os.ErrNotExist) {
		eras, _ := os.ReadDir(c.cfg.Dir) // without them there is no proof
		for _, era := range eras {
			if stamp := filepath.Join(c.cfg.Dir, era.Name(), stampFile); genuine(stamp) {
				if err := host.Stamp(unusedPath(c.cfg.Dir, c.self)); err != nil {
					return err
				}
				if err := host.SpoilStamp(stamp); err != nil {
					return err
				}
			}
		}
	}
	return host.MakeDir(c.dir)
}

func genuine(stamp string) bool {
	_, err := os.Stat(stamp)
	return err == nil && !host.Copied(stamp)
}

// unusedPath names the stamp for a key or an origin.
func unusedPath(dir string, name [32]byte) string {
	return filepath.Join(dir, fmt.Sprintf("unused-%x", name))
}

// unused reports whether the disk shows that this member has not signed in this era. An origin's stamp does
// not say whose key it was for, and can be made again, so it counts only if the member had no vote on the last block.
func (e *engine) unused(now *cstypes.RoundState) bool {
	stamped := func(name [32]byte) bool { return genuine(unusedPath(e.cfg.Dir, name)) }
	justSeated := !now.LastValidators.HasAddress(e.self.comet().Address())
	return stamped(e.self) || justSeated && (stamped(e.Origin) || stamped([32]byte{}))
}

// use durably removes those stamps.
func (c *chain) use() error {
	for _, name := range [][32]byte{c.self, c.Origin, {}} {
		err := host.RemoveStamp(unusedPath(c.cfg.Dir, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
