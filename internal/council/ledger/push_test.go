package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtsync "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cometbft/cometbft/statesync"

	"example.com/hopscotch/internal/host"
)

// A liar keeps pushing false chunks, unasked, at a member with a very old disk.
func TestPushedChunks(t *testing.T) {
	c := newCouncil(t, 4)
	c.delay = 20 * time.Millisecond
	c.start(c.all()...)
	c.agree(c.all()...)
	c.stop(3)
	c.advance(0, 70)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	n := c.members[2].node()
	go func() {
		for host.Sleep(ctx, time.Millisecond) {
			if peer := n.comet.Switch().Peers().Get(p2p.PubKeyToID(publicKey(3).comet())); peer != nil {
				height := uint64(snapshots(n.dir)[1].Height + 1)
				peer.TrySend(p2p.Envelope{ChannelID: statesync.ChunkChannel, Message: &cmtsync.ChunkResponse{Height: height, Chunk: []byte("false")}})
			}
		}
	}()
	c.start(3)
	c.agree(c.all()...)
}
