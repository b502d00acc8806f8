package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType

func openSigner(dir string) *signer {
	return newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(0)}}, Era: Era{Chain: "test"}, dir: dir})
}

func blockID(block byte) types.BlockID {
	if block == 0 {
		return types.BlockID{}
	}
	hash := bytes.Repeat([]byte{block}, 32)
	return types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
}

// voteFor returns member 0's unsigned vote at height 5. Block 0 is none.
func voteFor(round int32, kind cmtproto.SignedMsgType, block byte) *cmtproto.Vote {
	return (&types.Vote{Height: 5, Round: round, Type: kind, Timestamp: time.Now(), ValidatorAddress: publicKey(0).comet().Address(), BlockID: blockID(block)}).ToProto()
}

func expectSigned(t *testing.T, s *signer, v *cmtproto.Vote, signed bool) {
	t.Helper()
	if err := s.SignVote("test", v); (err == nil) != signed {
		t.Errorf("signed: %v; got %v", signed, err)
	}
}

// prevotesFor returns the votes of a height in which a quorum prevoted for a block in one round.
func prevotesFor(t *testing.T, round int32, block byte) *cstypes.HeightVoteSet {
	set := types.NewValidatorSet([]*types.Validator{types.NewValidator(publicKey(1).comet(), votingPower)})
	votes := cstypes.NewHeightVoteSet("test", 5, set)
	v := &types.Vote{Height: 5, Round: round, Type: prevote, ValidatorAddress: set.Validators[0].Address, BlockID: blockID(block)}
	v.Signature, _ = ed25519.PrivKey(testKey(1)).Sign(types.VoteSignBytes("test", v.ToProto()))
	if added, err := votes.AddVote(v, "", false); !added {
		t.Fatal(err)
	}
	return votes
}

func TestSigner(t *testing.T) {
	dir := t.TempDir()
	s := openSigner(dir)
	expectSigned(t, s, voteFor(0, prevote, 'a'), false) // it has no file
	s.resume(5)
	s.chain.wanted = &checkpoint{Commit: &types.Commit{Height: 6}}
	expectSigned(t, s, voteFor(0, prevote, 'a'), false)
	s.chain.wanted = &checkpoint{Commit: &types.Commit{Height: 5}}
	locked := voteFor(1, precommit, 'a')
	expectSigned(t, s, locked, true)
	held, _ := locked.Marshal()

	older := t.TempDir()
	openSigner(older).resume(4)
	library := t.TempDir()
	before := *locked
	privval.NewFilePV(ed25519.PrivKey(testKey(0)), "", filepath.Join(library, signedFile)).SignVote("test", &before)

	for name, dir := range map[string]string{"its own": dir, "an empty": t.TempDir(), "an older": older, "the library's": library} {
		t.Run(name+" disk", func(t *testing.T) {
			s := openSigner(dir)
			s.learnOwnVotes(map[Key]*status{{}: {YourVotes: [2][]byte{held}}})
			s = openSigner(dir) // it restarts again, and now hears nobody who has that vote
			if forgot := name[:3] == "an "; forgot != s.record().Forgot {
				t.Fatalf("forgot: %v", !forgot)
			} else if forgot {
				expectSigned(t, s, voteFor(1, precommit, 'a'), false)
				s.resume(5)
				s = openSigner(dir)
			}
			expectSigned(t, s, voteFor(1, precommit, 'b'), false)
			expectSigned(t, s, voteFor(1, precommit, 0), false)
			expectSigned(t, s, voteFor(1, prevote, 'b'), false)
			expectSigned(t, s, voteFor(0, precommit, 'b'), false)
			again := voteFor(1, precommit, 'a')
			if expectSigned(t, s, again, true); !bytes.Equal(again.Signature, locked.Signature) {
				t.Error("one vote has two signatures")
			}

			// Without its log, CometBFT does not know that it is locked on a. A prevote for nothing would unlock others.
			expectSigned(t, s, voteFor(2, prevote, 'b'), false)
			expectSigned(t, s, voteFor(3, prevote, 0), false)
			expectSigned(t, s, voteFor(3, prevote, 'a'), true)
			s.state.Votes = prevotesFor(t, 0, 'b')
			expectSigned(t, s, voteFor(4, prevote, 'b'), false)
			s.state.Votes = prevotesFor(t, 2, 'a')
			expectSigned(t, s, voteFor(5, prevote, 'b'), false)
			s.state.Votes = prevotesFor(t, 2, 'b')
			expectSigned(t, s, voteFor(6, prevote, 'b'), true)

			next := voteFor(0, prevote, 'c')
			next.Height++
			expectSigned(t, s, next, true)
			expectSigned(t, s, voteFor(7, prevote, 'b'), false)
		})
	}
}

func TestNothingIsSignedThatWasNotSaved(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "chain")
	s := openSigner(dir)
	s.resume(5)
	os.RemoveAll(dir)
	os.WriteFile(dir, nil, 0o600)
	for range 2 {
		v := voteFor(0, precommit, 'a')
		if expectSigned(t, s, v, false); v.Signature != nil {
			t.Error("a signature left")
		}
	}
}
