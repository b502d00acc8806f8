package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/libs/protoio"
)

// recentBlocks is how many blocks are kept encoded, since several witnesses want each of them.
const recentBlocks = 16

// encodedBlocks has the last blocks that were encoded, each at its height modulo recentBlocks.
type encodedBlocks struct {
	mu      sync.Mutex
	heights [recentBlocks]int64
	data    [recentBlocks][]byte
}

// encodedBlock is encodeBlock for any goroutine. What it returns must not be modified.
func (e *engine) encodedBlock(height int64) ([]byte, error) {
	if height <= e.height.Load()-recentBlocks { // Whoever is that far behind holds up nobody who is not.
		return e.encodeBlock(height)
	}
	c, i := &e.encoded, height%recentBlocks
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heights[i] != height {
		data, err := e.encodeBlock(height)
		if err != nil {
			return nil, err
		}
		c.heights[i], c.data[i] = height, data
	}
	return c.data[i], nil
}

// encodeBlock returns a block and then its commit, as readBlock reads them.
func (e *engine) encodeBlock(height int64) ([]byte, error) {
	meta, commit := e.blocks.LoadBlockMeta(height), e.blocks.LoadSeenCommit(height)
	if meta == nil || commit == nil {
		return nil, errLacksBlock
	}
	pieces, size := [][]byte{nil}, 0 // The parts are the block's encoding, so it need not be decoded.
	for i := range int(meta.BlockID.PartSetHeader.Total) {
		part := e.blocks.LoadBlockPart(height, i)
		if part == nil || part.Proof.Verify(meta.BlockID.PartSetHeader.Hash, part.Bytes) != nil {
			return nil, errLacksBlock
		}
		pieces, size = append(pieces, part.Bytes), size+len(part.Bytes)
	}
	pieces[0] = binary.AppendUvarint(nil, uint64(size))
	end, err := protoio.MarshalDelimited(commit.ToProto())
	return slices.Concat(append(pieces, end)...), err
}

var errLacksBlock = errors.New("the database lacks that block")

// A Stretch is some consecutive blocks, perhaps none, for [Extract.Extend].
type Stretch struct {
	Chain       string
	First, Last int64    // Last is First-1 if there are none
	Blocks      [][]byte // which must not be modified
	Checkpoint  []byte   // of Last
}

// Reaches reports whether the Stretch after one height is likely to go as far as another. It reads no block.
func (l *Ledger) Reaches(after, height int64) bool {
	defer recoverError(new(error))
	e, size := l.chain.Load().engine.Load(), 0
	for h := after + 1; e != nil && h < height && size < maxBlock; h++ {
		if meta := e.blocks.LoadBlockMeta(h); meta != nil {
			size += meta.BlockSize
		}
	}
	return size < maxBlock
}

// Stretch returns the blocks after one height and up to another, as far as this member has them, and they
// come to about maxBlock bytes. One that this member has never had, or has pruned, is left out with all before it.
func (l *Ledger) Stretch(after, upTo int64) (s Stretch, err error) {
	defer recoverError(&err)
	e := l.chain.Load().engine.Load()
	if e == nil {
		return s, ErrNotReady
	}
	upTo = min(upTo, e.height.Load())
	base := e.blocks.Base()
	if base == 0 { // It has only a snapshot.
		base = upTo + 1
	}
	s = Stretch{Chain: e.Chain, First: min(max(after+1, base), upTo+1)}
	size := 0
	for s.Last = s.First - 1; s.Last < upTo && size < maxBlock; s.Last++ {
		block, err := e.encodedBlock(s.Last + 1)
		if err != nil {
			return Stretch{}, err
		}
		s.Blocks, size = append(s.Blocks, block), size+len(block)
	}
	s.Checkpoint = e.checkpointAt(s.Last)
	return s, nil
}
