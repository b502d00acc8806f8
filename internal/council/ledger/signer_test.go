package ledger

import (
	"bytes"
	"path/filepath"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

func TestSigner(t *testing.T) {
	open := func(path string) *signer {
		s, err := openSigner(path, testKey(0), "test")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.file.Close() })
		return s
	}
	vote := func(round int32, kind cmtproto.SignedMsgType, block byte) *cmtproto.Vote {
		hash := bytes.Repeat([]byte{block}, 32)
		return &cmtproto.Vote{
			Height: 5, Round: round, Type: kind, Timestamp: time.Now(), ValidatorAddress: publicKey(0).address(),
			BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
		}
	}
	expect := func(s *signer, v *cmtproto.Vote, want error) {
		t.Helper()
		if err := s.SignVote("test", v); err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	at := func(round int32, step cstypes.RoundStepType) *cstypes.RoundState {
		return &cstypes.RoundState{Height: 5, Round: round, Step: step}
	}
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType

	path := filepath.Join(t.TempDir(), "signed")
	s := open(path)
	expect(s, vote(0, prevote, 'a'), errJoining)
	s.allow(5)
	if s.release(); len(s.due(at(0, cstypes.RoundStepPrevote))) != 1 {
		t.Error("the vote that was too soon was lost")
	}
	locked := vote(0, precommit, 'a')
	expect(s, locked, nil)

	same, empty := open(path), open(path+"-empty")
	if err := empty.remind(encode(locked)); err != nil {
		t.Fatal(err)
	}
	for _, s := range []*signer{same, empty} {
		s.allow(5)
		expect(s, vote(0, precommit, 'b'), errSigned)
		expect(s, vote(0, prevote, 'b'), errSigned)
		again := vote(0, precommit, 'a')
		if expect(s, again, nil); !bytes.Equal(again.Signature, locked.Signature) {
			t.Error("one vote has two signatures")
		}
	}
	// Without its log, the engine does not know that it is locked on a.
	expect(empty, vote(1, prevote, 'b'), errLocked)
	if votes := empty.due(at(1, cstypes.RoundStepPrevote)); len(votes) != 1 || !votes[0].BlockID.IsZero() {
		t.Error("a locked member did not vote for nothing instead")
	}
	old := vote(2, prevote, 'a')
	expect(empty, old, nil)

	// Its own prevote comes back before the engine is ready for it.
	early := at(2, cstypes.RoundStepPropose)
	if !same.withhold(old, func() *cstypes.RoundState { return early }) || len(same.due(early)) != 0 ||
		len(same.due(at(2, cstypes.RoundStepPrevote))) != 1 {
		t.Error("the prevote was not kept until its step")
	}
}
