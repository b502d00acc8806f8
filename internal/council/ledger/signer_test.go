package ledger

import (
	"bytes"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

func TestSigner(t *testing.T) {
	open := func(dir string) *signer {
		return newSigner(&chain{Ledger: &Ledger{cfg: Config{Key: testKey(0)}}, Era: Era{Chain: "test"}, dir: dir})
	}
	hash := func(block byte) []byte { return bytes.Repeat([]byte{block}, 32) }
	vote := func(round int32, kind cmtproto.SignedMsgType, block byte) *cmtproto.Vote {
		return &cmtproto.Vote{
			Height: 5, Round: round, Type: kind, Timestamp: time.Now(), ValidatorAddress: publicKey(0).comet().Address(),
			BlockID: cmtproto.BlockID{Hash: hash(block), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash(block)}},
		}
	}
	expect := func(s *signer, v *cmtproto.Vote, signed bool) {
		t.Helper()
		if err := s.SignVote("test", v); (err == nil) != signed {
			t.Errorf("signed: %v; got %v", signed, err)
		}
	}
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType

	dir := t.TempDir()
	s := open(dir)
	s.chain.wanted = &types.Commit{Height: 6}
	expect(s, vote(0, prevote, 'a'), false)
	s.chain.wanted = &types.Commit{Height: 5}
	locked := vote(0, precommit, 'a')
	expect(s, locked, true)

	same, empty := open(dir), open(t.TempDir())
	locked.ExtensionSignature = nil
	held, _ := locked.Marshal()
	for _, s := range []*signer{same, empty} {
		s.learnOwnVotes(map[Key]*status{{}: {YourVotes: [2][]byte{held}}})
		expect(s, vote(0, precommit, 'b'), false)
		expect(s, vote(0, prevote, 'b'), false)
		again := vote(0, precommit, 'a')
		if expect(s, again, true); !bytes.Equal(again.Signature, locked.Signature) {
			t.Error("one vote has two signatures")
		}
	}
	// Without its log, CometBFT does not know that it is locked on a.
	accepts := func(s *signer, height int64, block byte) bool {
		n := &engine{chain: s.chain, signer: s, pool: new(pool)}
		decision, err := n.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: height, Hash: hash(block)})
		return err == nil && decision.IsAccepted()
	}
	if accepts(empty, 5, 'b') || !accepts(empty, 5, 'a') || !accepts(empty, 6, 'b') {
		t.Error("a forgotten precommit does not bind as it should")
	}
	if !accepts(same, 5, 'b') {
		t.Error("a member that kept its log can never be unlocked")
	}
}
