package ledger

import (
	"encoding/hex"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

const (
	maxVote = 512 // bytes
	// entriesWait is how much of the time for a proposal a member may spend waiting to be sent its entries.
	entriesWait = 200 * time.Millisecond
)

// A gate stands between the links and CometBFT's consensus. Many strings of bytes decode to blocks with
// one hash, and CometBFT panics if it holds one of them while a quorum votes for another. So the gate
// keeps back the parts of a block until it has them all, and lets only one form of each hash through.
type gate struct {
	p2p.Reactor // consensus
	engine      *engine

	mu sync.Mutex
	// The block that each member last proposed or passed on, and under "" the one that consensus waits for.
	blocks map[p2p.ID]*heldBlock
}

type heldBlock struct {
	*types.PartSet
	checked, refused, passed bool
}

// addGate puts a gate in front of the engine's consensus, which must not have started.
func (e *engine) addGate() {
	links := e.comet.Switch()
	inner, _ := links.Reactor("CONSENSUS")
	links.RemoveReactor("CONSENSUS", inner)
	links.AddReactor("CONSENSUS", &gate{Reactor: inner, engine: e, blocks: map[p2p.ID]*heldBlock{}})
}

func (g *gate) Receive(e p2p.Envelope) {
	switch m := e.Message.(type) {
	case *cmtcons.Proposal:
		// Its parts may arrive while it is still in the queue for consensus.
		if header, err := types.PartSetHeaderFromProto(&m.Proposal.BlockID.PartSetHeader); err == nil && header.Total <= maxBlock/types.BlockPartSizeBytes {
			g.mu.Lock()
			g.expect(e.Src.ID(), *header)
			g.mu.Unlock()
		}
	case *cmtcons.Vote:
		if m.Vote != nil && m.Vote.Size() < maxVote && hex.EncodeToString(m.Vote.ValidatorAddress) == string(e.Src.ID()) {
			g.engine.lastVotes.Store(e.Src.ID(), m.Vote)
		}
	case *cmtcons.BlockPart:
		if e.ChannelID != consensus.DataChannel || m.Round < 0 {
			return // consensus would drop it, and with it the parts from others that it sets free
		}
		for _, part := range g.take(e.Src.ID(), m) {
			pb, _ := part.ToProto() // which fails only for nil
			e.Message = &cmtcons.BlockPart{Height: m.Height, Round: m.Round, Part: *pb}
			g.Reactor.Receive(e)
		}
		return
	}
	g.Reactor.Receive(e)
}

func (g *gate) AddPeer(p p2p.Peer) { g.Reactor.AddPeer(gossipPeer{p.(*peer)}) }

func (g *gate) RemovePeer(peer p2p.Peer, reason any) {
	g.mu.Lock()
	delete(g.blocks, peer.ID())
	g.mu.Unlock()
	g.Reactor.RemovePeer(peer, reason)
}

// expect makes room for a block, in place of the last from that member.
func (g *gate) expect(from p2p.ID, header types.PartSetHeader) *heldBlock {
	for _, b := range g.blocks {
		if b.HasHeader(header) && !b.refused {
			g.blocks[from] = b
			return b
		}
	}
	g.blocks[from] = &heldBlock{PartSet: types.NewPartSetFromHeader(header)}
	return g.blocks[from]
}

// take returns the parts that consensus may have, now that this one has come.
func (g *gate) take(from p2p.ID, m *cmtcons.BlockPart) []*types.Part {
	part, err := types.PartFromProto(&m.Part)
	now := g.engine.consensus.GetRoundState()
	if err != nil || m.Height != now.Height {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if wanted := now.ProposalBlockParts; wanted != nil {
		b := g.expect("", wanted.Header())
		for _, own := range partsOf(wanted) { // from its log, and which nobody will send again
			_, _ = b.AddPart(own)
		}
	}
	for _, b := range []*heldBlock{g.blocks[""], g.blocks[from]} {
		if b == nil || part.Proof.Total != int64(b.Total()) || part.Proof.Verify(b.Hash(), part.Bytes) != nil {
			continue
		}
		if b.passed {
			return []*types.Part{part}
		}
		if _, _ = b.AddPart(part); b.checked || !b.IsComplete() {
			return nil
		}
		block, err := checkForm(b.PartSet, g.engine.consensus.GetState())
		if b.checked, b.refused = true, err != nil; b.refused {
			g.engine.cfg.Log.Debug("refused a block", "height", m.Height, "err", err)
			return nil
		}
		if now.Step <= cstypes.RoundStepPropose { // This member has yet to vote on it.
			g.awaitEntries(block)
		}
		b.passed = true
		g.engine.received.Store(&step{Height: m.Height, Round: m.Round})
		return partsOf(b.PartSet)
	}
	return nil
}

// awaitEntries holds up only the link that brought a block, and gives up the gate's lock meanwhile. Consensus would do nothing else if it waited.
func (g *gate) awaitEntries(block *types.Block) {
	g.mu.Unlock()
	defer g.mu.Lock()
	patience := entriesWait
	if g.engine.isSpared(g.engine.self) {
		patience = timeFor(maxBlock) // as in pace
	}
	g.engine.cfg.Bundler.Await(block.Txs.ToSliceOfBytes(), patience)
}

// partsOf returns the parts that a set has so far.
func partsOf(set *types.PartSet) (parts []*types.Part) {
	for i := range int(set.Total()) {
		if part := set.GetPart(i); part != nil {
			parts = append(parts, part)
		}
	}
	return parts
}

// checkForm fails unless a whole set of parts is the one form of a block that could follow state. The hash
// leaves out the encoding, and the height, round and block that the votes for the last block name.
// CometBFT's own check of those votes is no help, since it remembers its verdict by that same hash.
func checkForm(parts *types.PartSet, state sm.State) (*types.Block, error) {
	data, err := io.ReadAll(parts.GetReader())
	if err != nil {
		return nil, err
	}
	block, again, err := decodeBlock(data)
	switch {
	case err != nil:
		return nil, err
	case !again.HasHeader(parts.Header()) || len(block.Evidence.Evidence) > 0:
		return nil, errors.New("the block is not encoded as an honest member would")
	case block.Height != state.LastBlockHeight+1:
		return nil, errors.New("the block is of another height")
	case state.LastBlockHeight > 0:
		return block, state.LastValidators.VerifyCommit(state.ChainID, state.LastBlockID, state.LastBlockHeight, block.LastCommit)
	}
	if last := block.LastCommit; last.Height != 0 || last.Round != 0 || !last.BlockID.IsZero() || len(last.Signatures) > 0 {
		return nil, errors.New("the first block names one before it")
	}
	return block, nil
}

// decodeBlock returns a block, and the parts into which an honest member would cut it.
func decodeBlock(data []byte) (_ *types.Block, _ *types.PartSet, err error) {
	defer recoverError(&err)
	var pb cmtproto.Block
	if err := pb.Unmarshal(data); err != nil {
		return nil, nil, err
	}
	block, err := types.BlockFromProto(&pb)
	if err != nil {
		return nil, nil, err
	}
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	return block, parts, err
}
