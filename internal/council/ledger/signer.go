package ledger

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/wire"
)

const (
	maxHeld = 256
	// markSize is within one sector, so that a mark is written whole or not at all.
	markSize = 512
)

var (
	errJoining = errors.New("not voting yet")
	errSigned  = errors.New("that would conflict with an earlier signature")
	errLocked  = errors.New("locked on another block")
)

func (k Key) comet() crypto.PubKey    { return cmted.PubKey(k[:]) }
func (k Key) address() crypto.Address { return k.comet().Address() }

// A step is a place where a member signs at most once.
type step struct {
	Height, Round int64
	Phase         int64 // 0 for a proposal, or the type of vote
}

func (a step) compare(b step) int {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Phase, b.Phase))
}

func stepOf(v *cmtproto.Vote) step { return step{v.Height, int64(v.Round), int64(v.Type)} }

// A mark is what a signer must not forget.
type mark struct {
	step         // of the last signature
	Block []byte // that it was for
	Time  int64  // in it, in nanoseconds
	// A precommit that the engine may have forgotten, and so would not hold to.
	LockStep step
	Lock     []byte
}

func (m *mark) Code(c *wire.Codec) {
	for _, n := range []*int64{&m.Height, &m.Round, &m.Phase, &m.Time, &m.LockStep.Height, &m.LockStep.Round} {
		codeInt(c, n)
	}
	c.Bytes(&m.Block, 128)
	c.Bytes(&m.Lock, 128)
}

// A signer signs for the engine, never two things at one step, and nothing
// until it is allowed to.
type signer struct {
	key    ed25519.PrivateKey
	chain  string
	from   atomic.Int64 // the lowest height at which to sign
	opened step         // of the last signature that the disk knew of

	// fail is told if the disk fails. The engine would only skip that vote, which
	// the others may be waiting for.
	fail func(error)

	mu   sync.Mutex
	file *os.File
	mark mark
	held []cmtproto.Vote // refused only because it was too soon
	late []*types.Vote   // signed, and yet to be given to the engine
}

func openSigner(path string, key ed25519.PrivateKey, chain string) (*signer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &signer{key: key, chain: chain, file: file}
	s.from.Store(math.MaxInt64)
	// A damaged mark is no worse than an old one, which join allows for.
	if _, body, err := readFrame(io.LimitReader(file, markSize)); err != nil || wire.Unmarshal(body, &s.mark) != nil {
		s.mark = mark{}
	}
	s.opened = s.mark.step
	return s, nil
}

// allow lets the signer sign from that height on.
func (s *signer) allow(height int64) { s.from.Store(height) }

func (s *signer) save(m mark) error {
	var sector [markSize]byte
	copy(sector[:], frame(0, wire.Marshal(&m)))
	_, err := s.file.WriteAt(sector[:], 0)
	if err = errors.Join(err, s.file.Sync()); err != nil {
		s.fail(err)
		return err
	}
	s.mark = m
	return nil
}

// claim records a signature before it is made, and returns the time to put in it.
func (s *signer) claim(at step, block *cmtproto.BlockID, now time.Time) (time.Time, error) {
	m, id := s.mark, encode(block)
	switch order := at.compare(m.step); {
	case at.Height < s.from.Load():
		return now, errJoining
	case order == 0 && bytes.Equal(id, m.Block):
		return time.Unix(0, m.Time).UTC(), nil
	case order <= 0:
		return now, errSigned
	case at.Height == m.LockStep.Height && len(block.Hash) > 0 && at.Phase == int64(cmtproto.PrecommitType):
		// A quorum has prevoted in a later round, and the engine now holds the lock.
		m.LockStep, m.Lock = step{}, nil
	case at.Height == m.LockStep.Height && len(block.Hash) > 0 && !bytes.Equal(id, m.Lock):
		return now, errLocked
	}
	m.step, m.Block, m.Time = at, id, now.UnixNano()
	return time.Unix(0, m.Time).UTC(), s.save(m)
}

func (s *signer) signVote(v *cmtproto.Vote) (err error) {
	if v.Timestamp, err = s.claim(stepOf(v), &v.BlockID, v.Timestamp); err == nil {
		v.Signature = ed25519.Sign(s.key, types.VoteSignBytes(s.chain, v))
	}
	if errors.Is(err, errLocked) {
		// The round may not end without some vote from this member.
		none := *v
		none.BlockID = cmtproto.BlockID{}
		s.signLate(&none)
	}
	return err
}

func (s *signer) signLate(v *cmtproto.Vote) {
	if s.signVote(v) != nil {
		return
	}
	if vote, err := types.VoteFromProto(v); err == nil {
		s.late = append(s.late, vote)
	}
}

// SignVote implements types.PrivValidator.
func (s *signer) SignVote(_ string, v *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.signVote(v)
	if errors.Is(err, errJoining) {
		if len(s.held) == maxHeld {
			s.held = s.held[1:]
		}
		s.held = append(s.held, *v)
	}
	return err
}

// SignProposal implements types.PrivValidator.
func (s *signer) SignProposal(_ string, p *cmtproto.Proposal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Timestamp, err = s.claim(step{p.Height, int64(p.Round), 0}, &p.BlockID, p.Timestamp); err == nil {
		p.Signature = ed25519.Sign(s.key, types.ProposalSignBytes(s.chain, p))
	}
	return err
}

// GetPubKey implements types.PrivValidator.
func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return cmted.PubKey(s.key.Public().(ed25519.PublicKey)), nil
}

// release signs the votes that were too soon and no longer are. The engine asks
// for each vote only once; to the others these are merely late.
func (s *signer) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.held {
		s.signLate(&s.held[i])
	}
	s.held = nil
}

// own returns v if it bears this member's signature.
func (s *signer) own(v *cmtproto.Vote) *types.Vote {
	vote, err := types.VoteFromProto(v)
	key := Key(s.key.Public().(ed25519.PublicKey))
	if err != nil || vote.ValidateBasic() != nil || vote.Verify(s.chain, key.comet()) != nil {
		return nil
	}
	return vote
}

// reached reports whether an engine has come to the step at which it would cast v.
func reached(rs *cstypes.RoundState, v *types.Vote) bool {
	return v.Type != cmtproto.PrevoteType || v.Round < rs.Round || v.Round == rs.Round && rs.Step >= cstypes.RoundStepPrevote
}

// withhold keeps a forgotten prevote of this member's, which another has sent
// back, until the engine would have cast it. The engine leaves that step only when
// a prevote arrives during it, and counts on its own to do so.
func (s *signer) withhold(v *cmtproto.Vote, at func() *cstypes.RoundState) bool {
	vote := s.own(v)
	if vote == nil {
		return false
	}
	if rs := at(); vote.Height != rs.Height || reached(rs, vote) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.ContainsFunc(s.late, func(o *types.Vote) bool { return bytes.Equal(o.Signature, vote.Signature) }) {
		s.late = append(s.late, vote)
	}
	return true
}

// due returns the late votes that the engine is ready for.
func (s *signer) due(rs *cstypes.RoundState) (votes []*types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late = slices.DeleteFunc(s.late, func(v *types.Vote) bool {
		due := v.Height == rs.Height && reached(rs, v)
		if due {
			votes = append(votes, v)
		}
		return due || v.Height < rs.Height
	})
	return votes
}

// remind takes in a vote that another member says is this one's. It ignores
// what is not, and what the disk knew of already.
func (s *signer) remind(data []byte) error {
	var v cmtproto.Vote
	if v.Unmarshal(data) != nil || s.own(&v) == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m, at := s.mark, stepOf(&v)
	if at.compare(s.opened) <= 0 {
		return nil
	}
	if at.compare(m.step) > 0 {
		m.step, m.Block, m.Time = at, encode(&v.BlockID), v.Timestamp.UnixNano()
	}
	if v.Type == cmtproto.PrecommitType && len(v.BlockID.Hash) > 0 && at.compare(m.LockStep) > 0 {
		m.LockStep, m.Lock = at, encode(&v.BlockID)
	}
	return s.save(m)
}
