package ledger

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

const signedFile = "signed"

var (
	errBehind = errors.New("a checkpoint shows that this height is decided")
	errForgot = errors.New("this member may have signed at this height, and forgotten")
	errBound  = errors.New("what this member has signed binds it")
)

// A signer keeps the rules of voting by itself, so that nothing depends on CometBFT's write-ahead log.
// It never signs two things at one step. Once it has precommitted a block it is locked: it prevotes
// that block until a quorum has prevoted otherwise in a later round. Its file is durable before any
// signature leaves. For a file that is missing or old, see forgot.go.
type signer struct {
	chain  *chain
	key    crypto.PrivKey
	state  *cstypes.RoundState // CometBFT's own, which may be read only while CometBFT calls
	called func()              // whenever it asks for a vote

	mu     sync.Mutex
	signed signed
	took   [2]time.Duration // its last two writes

	// disk is how long a write takes, as a time.Duration. It is the less of those, since one may span a pause of the machine.
	disk atomic.Int64
}

// A step is a moment at which a member signs. Its encoding is that of CometBFT's signer, which wrote the file before.
type step struct {
	Height int64 `json:"height,string"`
	Round  int32 `json:"round"`
	Kind   int8  `json:"step"`
}

const (
	proposing = iota + 1
	prevoting
	precommitting
)

func stepOf(v *types.Vote) step { return step{v.Height, v.Round, int8(v.Type) + proposing} }

func (a step) before(b step) bool {
	return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Round, b.Round), cmp.Compare(a.Kind, b.Kind)) < 0
}

// A ballot is a vote without its signature, which comes out the same each time.
type ballot struct {
	step
	Block types.BlockID // zero for none
}

// signed is the content of signedFile.
type signed struct {
	step            // the last
	Votes  []ballot // at that height
	Whole  bool     // Votes lacks none
	Lock   *lock
	Forgot bool // it may have signed after that step
	// Patchy is the last height at which it may have signed what it has forgotten, though it signs there again.
	Patchy int64 `json:",omitempty"`
}

// A lock is a precommit for a block. It keeps what the council needs to decide that block after
// all have lost their logs, unless it was learned from another member.
type lock struct {
	ballot
	Data     []byte   // the block
	Prevotes [][]byte // a quorum's for it
}

func newSigner(c *chain) *signer {
	s := &signer{chain: c, key: ed25519.PrivKey(c.cfg.Key), state: new(cstypes.RoundState), called: func() {}}
	var file struct {
		signed
		SignBytes cmtbytes.HexBytes // of the last step, if CometBFT's signer wrote the file
	}
	if data, err := os.ReadFile(filepath.Join(c.dir, signedFile)); err != nil || json.Unmarshal(data, &file) != nil {
		s.signed.Forgot = true
		return s
	}
	s.signed = file.signed
	s.signed.Forgot = file.Forgot || host.Copied(c.stamp())
	var last cmtproto.CanonicalVote
	if file.Kind > proposing && len(file.SignBytes) > 0 && protoio.UnmarshalDelimited(file.SignBytes, &last) == nil {
		b := ballot{step: file.step}
		if id := last.BlockID; id != nil {
			b.Block = types.BlockID{Hash: id.Hash, PartSetHeader: types.PartSetHeader{Total: id.PartSetHeader.Total, Hash: id.PartSetHeader.Hash}}
		}
		s.signed = s.signed.with(b)
	}
	return s
}

// reach returns the record as it is once a step has been signed.
func (r signed) reach(at step) signed {
	if at.Height > r.Height {
		return signed{step: at, Whole: !r.Forgot, Forgot: r.Forgot, Patchy: r.Patchy}
	}
	if r.before(at) {
		r.step = at
	}
	return r
}

// with returns the record with another vote, which must not be of an earlier height.
func (r signed) with(b ballot) signed {
	r = r.reach(b.step)
	r.Votes = append(slices.Clip(r.Votes), b)
	if b.locks() && (r.Lock == nil || r.Lock.before(b.step)) {
		r.Lock = &lock{ballot: b}
	}
	return r
}

func (b ballot) locks() bool { return b.Kind == precommitting && !b.Block.IsZero() }

func (r signed) voteAt(at step) (ballot, bool) {
	if i := slices.IndexFunc(r.Votes, func(b ballot) bool { return b.step == at }); i >= 0 {
		return r.Votes[i], true
	}
	return ballot{step: at}, false
}

// save makes a record durable. If it fails, the file may hold this one or the last, and neither is
// wrong: nothing that is new in it has been signed.
func (s *signer) save(r signed) error {
	data, err := json.Marshal(r)
	if err == nil {
		began := time.Now()
		err = host.WriteFile(filepath.Join(s.chain.dir, signedFile), data, 0o600)
		s.noteWrite(time.Since(began))
	}
	if err == nil {
		s.signed = r
	}
	return err
}

func (s *signer) noteWrite(took time.Duration) {
	s.took = [2]time.Duration{s.took[1], took}
	s.disk.Store(int64(min(s.took[0], took, maxWrite)))
}

func (s *signer) record() signed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.signed
}

func (s *signer) GetPubKey() (crypto.PubKey, error) { return s.key.PubKey(), nil }

func (s *signer) SignProposal(chain string, p *cmtproto.Proposal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch at := (step{p.Height, p.Round, proposing}); {
	case !s.chain.mayVote(p.Height, p.Round, p.BlockID.Hash):
		return errBehind
	case s.signed.Forgot:
		return errForgot
	case !s.signed.before(at):
		return errBound
	default:
		if err = s.save(s.signed.reach(at)); err == nil {
			p.Signature, err = s.key.Sign(types.ProposalSignBytes(chain, p))
		}
		return err
	}
}

// SignVote fails if this member is bound to another vote at that step. CometBFT cannot be given that one
// instead, so unstick adds it.
func (s *signer) SignVote(_ string, pb *cmtproto.Vote) error {
	s.called()
	v, err := types.VoteFromProto(pb)
	if err != nil {
		return err
	}
	wanted := v.BlockID
	if err := s.vote(v, s.state); err != nil {
		return err
	}
	if !v.BlockID.Equals(wanted) {
		return errBound
	}
	pb.Timestamp, pb.Signature = v.Timestamp, v.Signature
	return nil
}

// vote signs v, after changing its block if this member is bound to.
func (s *signer) vote(v *types.Vote, now *cstypes.RoundState) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.signed
	b, given := r.voteAt(stepOf(v))
	switch {
	case r.Forgot:
		return errForgot
	case given:
	case b.Height < r.Height || !r.before(b.step) && !r.Whole:
		return errBound
	case !r.before(b.step):
		// It skipped this step. Others may need a vote to get past it, but none that could decide anything new.
		if b.Kind == prevoting {
			b.Block = r.precommittedBefore(b.step)
		}
	case b.Kind == prevoting && r.Lock != nil && r.Lock.Height == b.Height:
		if b.Block = r.Lock.Block; r.Lock.released(b.Round, now.Votes) {
			b.Block, r.Lock = v.BlockID, nil
		}
	default:
		b.Block = v.BlockID
	}
	if !s.chain.mayVote(b.Height, b.Round, b.Block.Hash) {
		return errBehind
	}
	if !given {
		if r = r.with(b); b.locks() && now.LockedBlockParts.HasHeader(b.Block.PartSetHeader) {
			r.Lock.keep(now)
		}
		if err := s.save(r); err != nil {
			return err
		}
	}
	return s.sign(v, b)
}

// sign makes v the vote for a ballot that has been saved. It dates the vote by its height.
// Blocks take their time from votes, so no clock can then make one invalid.
func (s *signer) sign(v *types.Vote, b ballot) (err error) {
	v.BlockID, v.Timestamp = b.Block, time.Unix(v.Height, 0).UTC()
	v.Signature, err = s.key.Sign(types.VoteSignBytes(s.chain.Chain, v.ToProto()))
	return err
}

// precommittedBefore returns the last block that was precommitted before a step, if any.
func (r signed) precommittedBefore(at step) types.BlockID {
	var last ballot
	for _, b := range r.Votes {
		if b.locks() && last.before(b.step) && b.before(at) {
			last = b
		}
	}
	return last.Block
}

// released reports whether a quorum has prevoted for something else since the lock, up to that round.
// The locked block then cannot have been decided.
func (l *lock) released(round int32, votes *cstypes.HeightVoteSet) bool {
	for ; votes != nil && round > l.Round; round-- {
		if other, ok := votes.Prevotes(round).TwoThirdsMajority(); ok && !bytes.Equal(other.Hash, l.Block.Hash) {
			return true
		}
	}
	return false
}

// keep copies the locked block from CometBFT, and the prevotes for it.
func (l *lock) keep(now *cstypes.RoundState) {
	l.Data, _ = io.ReadAll(now.LockedBlockParts.GetReader()) // from memory
	prevotes := now.Votes.Prevotes(l.Round)
	for i := range prevotes.Size() {
		if v := prevotes.GetByIndex(int32(i)); v != nil {
			l.Prevotes = append(l.Prevotes, encodeVote(v))
		}
	}
}

// decodeVote returns nil unless data has the form of a vote.
func decodeVote(data []byte) *types.Vote {
	var pb cmtproto.Vote
	if pb.Unmarshal(data) != nil {
		return nil
	}
	if v, err := types.VoteFromProto(&pb); err == nil && v.ValidateBasic() == nil {
		return v
	}
	return nil
}

func encodeVote(v *types.Vote) []byte {
	data, _ := v.ToProto().Marshal() // only a time that no decoder accepts would fail
	return data
}
