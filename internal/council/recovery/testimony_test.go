package recovery

import (
	"bytes"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestACheckpointCountsOnlyIfAnHonestMemberSignedItForThisNetwork(t *testing.T) {
	roster, keys := recordtest.Roster(4, time.Now()), []ed25519.PrivKey{}
	for i := range roster.Members {
		keys = append(keys, ed25519.GenPrivKey())
		roster.Members[i].ConsensusKey = record.Key(keys[i].PubKey().Bytes())
	}
	n, err := record.NewNetwork(roster)
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		chain   string
		signers []ed25519.PrivKey
		counts  bool
	}{
		"two members":           {Chain(n), keys[:2], true},
		"one":                   {Chain(n), keys[:1], false},
		"one, twice":            {Chain(n), []ed25519.PrivKey{keys[0], keys[0]}, false},
		"one and a stranger":    {Chain(n), []ed25519.PrivKey{keys[0], ed25519.GenPrivKey()}, false},
		"all, in another chain": {"another", keys, false},
	} {
		hash := bytes.Repeat([]byte{1}, 32)
		commit := &types.Commit{Height: 7, BlockID: types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}}
		for i, key := range c.signers {
			commit.Signatures = append(commit.Signatures, types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: key.PubKey().Address()})
			commit.Signatures[i].Signature, _ = key.Sign(commit.VoteSignBytes(c.chain, int32(i)))
		}
		checkpoint, _ := commit.ToProto().Marshal()
		if b, ok := identify(erasOf(n), checkpoint); ok != c.counts || ok && b.height != 7 {
			t.Errorf("%s: block %d, and it counts: %v", name, b.height, ok)
		}
	}
}
