package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var errBehind = errors.New("a checkpoint shows that this height is decided")

// A signer wraps CometBFT's, which keeps a file so that it never signs twice at one step.
// The file may be old, so the other members tell it what it has signed since: see learnOwnVotes.
type signer struct {
	*privval.FilePV
	chain *chain
	mu    sync.Mutex
	lock  cmtproto.Vote // the last precommit for a block, if the disk had forgotten it
}

func newSigner(c *chain) *signer {
	path := filepath.Join(c.dir, "signed")
	s := &signer{FilePV: privval.NewFilePV(ed25519.PrivKey(c.cfg.Key), "", path), chain: c}
	// A missing or damaged file is no worse than an old one.
	if data, err := os.ReadFile(path); err == nil {
		last := s.LastSignState
		if cmtjson.Unmarshal(data, &last) == nil {
			s.LastSignState = last
		}
	}
	return s
}

// SignVote dates a vote by its height. Blocks take their time from votes, so no
// clock can then make one invalid.
func (s *signer) SignVote(chain string, v *cmtproto.Vote) error {
	if !s.chain.mayVote(v.Height, v.Round, v.BlockID.Hash) {
		return errBehind
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.Timestamp = time.Unix(v.Height, 0).UTC()
	return s.FilePV.SignVote(chain, v)
}

func (s *signer) SignProposal(chain string, p *cmtproto.Proposal) error {
	if !s.chain.mayVote(p.Height, p.Round, p.BlockID.Hash) {
		return errBehind
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.FilePV.SignProposal(chain, p)
}

// learnOwnVotes takes in the votes that others hold from this member, before it starts.
func (s *signer) learnOwnVotes(statuses map[Key]*status) {
	known := s.LastSignState
	for _, status := range statuses {
		for _, data := range status.YourVotes {
			var v cmtproto.Vote
			if v.Unmarshal(data) != nil {
				continue
			}
			vote, err := types.VoteFromProto(&v)
			if err != nil || vote.ValidateBasic() != nil || vote.Verify(s.chain.Chain, s.Key.PubKey) != nil {
				continue
			}
			if same, err := known.CheckHRS(v.Height, v.Round, int8(v.Type)+1); same || err != nil {
				continue // the file knows of this step (numbered one above the vote's type) or of a later one
			}
			later := v.Height > s.lock.Height || v.Height == s.lock.Height && v.Round > s.lock.Round
			if later && v.Type == cmtproto.PrecommitType && !vote.BlockID.IsZero() {
				s.lock = v
			}
			_ = s.FilePV.SignVote(s.chain.Chain, &v) // which records it, unless it has a later one
		}
	}
}

// lockedAgainst reports whether a forgotten precommit binds this member to another block.
func (s *signer) lockedAgainst(height int64, block []byte) bool {
	return height == s.lock.Height && string(block) != string(s.lock.BlockID.Hash)
}
