package ledger

import (
	"sync/atomic"
	"time"

	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
)

// CometBFT looks for something to send to each member every gossipEvery, for ever. That was most of an idle
// member's work. But whatever gives it something to send also makes one end of the link announce that.
// So its loops are held while a link is quiet, at the place where they ask whether the link is still running.
const (
	gossipEvery = 5 * time.Millisecond
	quietAfter  = 3 * gossipEvery
	maxHold     = 200 * time.Millisecond // in case an announcement was lost, or came early
)

// A bustle tells whether consensus has lately used a link. The zero value is quiet.
type bustle struct {
	last    atomic.Pointer[time.Time]
	resumed host.Notifier
}

func (b *bustle) note() {
	b.last.Store(new(time.Now()))
	b.resumed.Notify()
}

// A gossipPeer is a peer as those loops see it.
type gossipPeer struct{ *peer }

func (p gossipPeer) IsRunning() bool {
	resumed := p.bustle.resumed.Next()
	if last := p.bustle.last.Load(); last == nil || time.Since(*last) > quietAfter {
		select {
		case <-resumed:
		case <-time.After(maxHold):
		case <-p.Quit():
		}
	}
	return p.peer.IsRunning()
}

// Whoever has a block passes it to everyone who has not said that they have it, so seven members would send each
// block 36 times. They say so once a quorum has prevoted. So a large block of another's is passed on only after
// that, or after passOnAfter, a round trip, and the time to send and verify it. This only delays, and so cannot keep a block from anyone.
const passOnAfter = 150 * time.Millisecond

// awaitWord holds up the first part of such a block. Only the link's loop for data calls it.
func (p *peer) awaitWord(m *cmtcons.BlockPart) {
	at, received := step{Height: m.Height, Round: m.Round}, p.engine.received.Load()
	if m.Part.Proof.Total < 2 || received == nil || *received != at || p.awaited == at {
		return
	}
	p.awaited = at
	for late := time.After(passOnAfter + p.engine.lag()/lagTrips + timeFor(int(m.Part.Proof.Total)*int(types.BlockPartSizeBytes))); ; {
		news := p.bustle.resumed.Next()
		if p.told.Load() >= m.Height {
			return
		}
		select {
		case <-news:
		case <-late:
			return
		}
	}
}
