package ledger

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/wire"
)

const (
	beatInterval = 250 * time.Millisecond
	beatLife     = 5 * beatInterval
)

// A beat is what one member keeps telling another.
type beat struct {
	Voting    bool
	Eager     bool       // it wants another block
	Height    int64      // of the last block applied
	Base      int64      // of the first block it can serve
	Commit    []byte     // the votes that decided Height
	Snapshots []snapshot // none if its disk is blank
	// The last vote, and the last precommit for a block, that it holds from the
	// receiver at the height being decided.
	YourVote, YourLock []byte
	Note               []byte
	// Age is how long the sender's end of the link has been open, and Echo is the
	// Age in the last beat that it has received. They bound this beat's time on the way.
	Age, Echo time.Duration

	from   Key
	at     time.Time // when it arrived
	after  time.Time // when the beat that it echoes was sent
	check  sync.Once
	proven int64
}

func (b *beat) Code(c *wire.Codec) {
	c.Bool(&b.Voting)
	c.Bool(&b.Eager)
	codeInt(c, &b.Height)
	codeInt(c, &b.Base)
	c.Bytes(&b.Commit, 256*MaxMembers)
	wire.List(c, &b.Snapshots, keptSnapshots)
	c.Bytes(&b.YourVote, 512)
	c.Bytes(&b.YourLock, 512)
	c.Bytes(&b.Note, 64)
	c.Duration(&b.Age)
	c.Duration(&b.Echo)
}

func (b *beat) fresh() bool { return b != nil && time.Since(b.at) < beatLife }

func (b *beat) blank() bool { return len(b.Snapshots) == 0 }

// beatTo sends heartbeats until the link ends or its member is voted out.
func (s *session) beatTo(ctx context.Context, k *link) {
	for ok := true; ok && s.isMember(k.key); ok = host.Sleep(ctx, beatInterval) {
		b := &beat{Age: time.Since(k.opened)}
		if last := k.last.Load(); last != nil {
			b.Echo = last.Age
		}
		b.Note = s.cfg.Note()
		if s.engine != nil {
			s.engine.describe(b, k.key)
		}
		k.send(frame(kindBeat, wire.Marshal(b)))
	}
}

// provenHeight returns b's height if an honest member voted for a block there,
// and otherwise 0. A liar cannot keep the others catching up with nothing.
func (s *session) provenHeight(b *beat) int64 {
	b.check.Do(func() {
		commit, err := decodeCommit(b.Commit)
		if err != nil || commit.Height != b.Height {
			return
		}
		peers, signers := s.cfg.Peers(), 0
		for _, p := range peers {
			if signedBy(commit, s.cfg.Chain, p.Key) {
				signers++
			}
		}
		if signers >= witnesses(len(peers)) {
			b.proven = b.Height
		}
	})
	return b.proven
}

// top returns the greatest height that is proven, or own if that is greater.
func (s *session) top(beats []*beat, own int64) int64 {
	for _, b := range beats {
		if b.Height > own {
			own = max(own, s.provenHeight(b))
		}
	}
	return own
}

func signedBy(commit *types.Commit, chain string, key Key) bool {
	address := key.address()
	for i, sig := range commit.Signatures {
		if sig.BlockIDFlag == types.BlockIDFlagCommit && string(sig.ValidatorAddress) == string(address) {
			return ed25519.Verify(key[:], commit.VoteSignBytes(chain, int32(i)), sig.Signature)
		}
	}
	return false
}

func decodeCommit(data []byte) (*types.Commit, error) {
	var pb cmtproto.Commit
	if err := pb.Unmarshal(data); err != nil {
		return nil, err
	}
	return types.CommitFromProto(&pb)
}

// encode marshals one of CometBFT's messages, which fails only for a time
// outside the years 1 to 9999. That gives nothing, which no decoder accepts.
func encode(m interface{ Marshal() ([]byte, error) }) []byte {
	data, _ := m.Marshal()
	return data
}

// codeInt codes a height, size or time, none of which is negative or near overflow.
func codeInt(c *wire.Codec, n *int64) {
	u := uint64(*n)
	if c.U64(&u); u >= 1<<62 {
		c.Fail("number out of range")
	} else if c.Reading() {
		*n = int64(u)
	}
}
