package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"
)

// A checkpoint is the signed votes that decided one block. Members and portals pass them around.
// A member that has seen one does not answer until its chain has that block, and does not vote
// below it. That is how it finds out that its disk is old, or that the whole council has gone back.

const checkpointFile = "checkpoint"

// A checkpoint is encoded as its commit. One with a single vote has its block's header in one more field.
type checkpoint struct {
	*types.Commit
	version uint64 // the Machine's before that block, if there is a header
	data    []byte
}

// headerField begins field 15 of a protocol buffer, which a reader of commits skips.
const headerField = 15<<3 | 2

// tip returns the checkpoint of the last block.
func (e *engine) tip() []byte { return e.checkpointAt(max(e.blocks.Height(), e.height.Load())) }

func (e *engine) checkpointAt(height int64) []byte {
	commit := e.blocks.LoadSeenCommit(height)
	data := encodeCommit(commit)
	if commit == nil || len(commit.Signatures) > 1 {
		return data
	}
	if meta := e.blocks.LoadBlockMeta(height); meta != nil {
		header, _ := meta.Header.ToProto().Marshal() // as in encodeCommit
		data = append(binary.AppendUvarint(append(data, headerField), uint64(len(header))), header...)
	}
	return data
}

// decodeCheckpoint returns nil unless data has the form of a checkpoint.
func decodeCheckpoint(data []byte) *checkpoint {
	k := &checkpoint{Commit: decodeCommit(data), data: data}
	if k.Commit == nil {
		return nil
	}
	if len(k.Signatures) > 1 {
		return k
	}
	field, found := bytes.CutPrefix(data, append(encodeCommit(k.Commit), headerField))
	var pb cmtproto.Header
	if _, n := binary.Uvarint(field); found && n > 0 && pb.Unmarshal(field[n:]) == nil {
		if header, err := types.HeaderFromProto(&pb); err == nil && bytes.Equal(header.Hash(), k.BlockID.Hash) && len(header.AppHash) == 8 {
			k.version = binary.BigEndian.Uint64(header.AppHash) &^ presentRules
		}
	}
	return k
}

func (k *checkpoint) bytes() []byte {
	if k == nil {
		return nil
	}
	return k.data
}

// fromBeforeGrowth reports whether the founder signed a checkpoint as the whole council, which has grown since. Every
// later state has that block, unless the founder made it from an old snapshot. It must then not stop the others.
func (c *chain) fromBeforeGrowth(k *checkpoint) bool {
	votes := 0
	for _, sig := range k.Signatures {
		if sig.BlockIDFlag == types.BlockIDFlagCommit {
			votes++
		}
	}
	return votes == 1 && c.cfg.Grew != nil && c.cfg.Grew(k.version)
}

// A chain is what a member knows of one era. It outlasts restarts of the engine.
type chain struct {
	*Ledger
	Era
	dir    string
	engine atomic.Pointer[engine] // nil until a state is loaded
	sure   atomic.Bool            // see isSure
	bare   atomic.Bool            // it has long had no state, nor been offered one
	doubt  atomic.Pointer[error]  // why it was not, when last asked

	disputed    atomic.Pointer[types.Header] // see findDispute
	slowFetches int                          // see maxSlowFetches
	conflicts   rate.Sometimes               // paces the warnings of conflicting votes

	mu     sync.Mutex
	wanted *checkpoint  // the highest checkpoint not yet found in the chain
	votes  atomic.Int32 // how many members signed it
	forked bool         // the chain has another block in its place
}

// current returns the chain of the newest era that this member knows of, and first switches to it if need be.
func (l *Ledger) current() *chain {
	l.entering.Lock()
	defer l.entering.Unlock()
	era := l.cfg.Era()
	if c := l.chain.Load(); c != nil && c.Era == era {
		return c
	}
	c := &chain{Ledger: l, Era: era, dir: filepath.Join(l.cfg.Dir, era.Chain), conflicts: rate.Sometimes{Interval: time.Minute}}
	l.chain.Store(c)
	return c
}

// readWanted takes in the checkpoint that the chain lacked when it last ran. There is seldom one.
func (c *chain) readWanted() error {
	data, err := os.ReadFile(filepath.Join(c.dir, checkpointFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if saved := decodeCheckpoint(data); saved != nil {
		c.want(saved, c.signers(saved.Commit, c.peerKeys()), false)
	}
	return err
}

// Checkpoint returns the votes that decided this member's last block, or nil.
func (l *Ledger) Checkpoint() []byte {
	if e := l.chain.Load().engine.Load(); e != nil {
		return e.tip()
	}
	return nil
}

// Show takes a checkpoint from anybody, and ignores it unless it is of this era
// and an honest member signed it. From then on this member does not answer until
// its chain has that block, and does not vote below it.
// It returns the height of that block if the chain has it already, and otherwise 0.
func (l *Ledger) Show(data []byte) (height int64) {
	c, commit := l.current(), decodeCheckpoint(bytes.Clone(data))
	c.noteCheckpoint(commit)
	if e := c.engine.Load(); e != nil && commit != nil {
		if own := e.blocks.LoadSeenCommit(commit.Height); own != nil && own.BlockID.Equals(commit.BlockID) {
			return commit.Height
		}
	}
	return 0
}

func (c *chain) noteCheckpoint(commit *checkpoint) {
	if commit == nil || c.fromBeforeGrowth(commit) {
		return
	}
	// Signatures are checked outside the lock, which every answer needs.
	reached, forked := c.compare(commit.Commit)
	lacking, members := c.lacking(), c.peerKeys()
	// Anyone can leave votes out, and mayVote heeds only a whole quorum's. So at one height, more votes are news.
	nothingNew := lacking != nil && (lacking.Height > commit.Height || lacking.Height == commit.Height && int(c.votes.Load()) > 2*len(members)/3)
	if !forked && (reached || nothingNew) {
		return
	}
	votes := c.signers(commit.Commit, members)
	if votes < witnesses(len(members)) { // even for a fork, or a founder could stop the council for ever after
		return
	}
	c.want(commit, votes, forked)
}

// want keeps a checkpoint that so many members signed, if it says more than the one that is wanted already.
func (c *chain) want(commit *checkpoint, votes int, forked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.forked && (forked || c.wanted == nil || commit.Height > c.wanted.Height || commit.Height == c.wanted.Height && votes > int(c.votes.Load())) {
		c.wanted, c.forked = commit, forked
		c.votes.Store(int32(votes))
	}
}

// lacking returns a checkpoint that the chain does not have, or nil.
func (c *chain) lacking() *checkpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wanted != nil && c.fromBeforeGrowth(c.wanted) { // This member had not heard of the growth.
		c.wanted, c.forked = nil, false
	}
	if c.wanted != nil && !c.forked {
		var reached bool
		if reached, c.forked = c.compare(c.wanted.Commit); reached && !c.forked {
			c.wanted = nil
		}
	}
	return c.wanted
}

// compare reports whether the chain has come to a commit's height, and whether
// the commit proves that a quorum of that time decided another block there.
func (c *chain) compare(commit *types.Commit) (reached, forked bool) {
	e := c.engine.Load()
	if e == nil || commit.Height > e.height.Load() {
		return false, false
	}
	own := e.blocks.LoadSeenCommit(commit.Height)
	if own == nil || own.BlockID.Equals(commit.BlockID) {
		return true, false
	}
	return true, e.decided(commit)
}

// witnessed reports whether an honest member signed a commit. A quorum of the
// roster would be too much to ask, since this member's roster may be old.
func (c *chain) witnessed(commit *types.Commit) bool {
	members := c.peerKeys()
	return c.signers(commit, members) >= witnesses(len(members))
}

func (c *chain) peerKeys() (keys []crypto.PubKey) {
	for _, p := range c.cfg.Peers() {
		keys = append(keys, p.Key.comet())
	}
	return keys
}

// signers returns how many of these members signed a commit, in whatever order it lists them.
func (c *chain) signers(commit *types.Commit, members []crypto.PubKey) (signers int) {
	for _, key := range members {
		for i, sig := range commit.Signatures {
			if sig.BlockIDFlag == types.BlockIDFlagCommit && string(sig.ValidatorAddress) == string(key.Address()) {
				if key.VerifySignature(commit.VoteSignBytes(c.Chain, int32(i)), sig.Signature) {
					signers++
				}
				break
			}
		}
	}
	return signers
}

// mayVote reports whether no checkpoint forbids a signature at that height. One
// at the checkpoint's own height is allowed, or a hostile member could stall the
// council with a commit whose block it kept to itself. But if a whole quorum signed the checkpoint,
// this member may be among them. It then signs only for that block, or for none in another round.
func (c *chain) mayVote(height int64, round int32, block []byte) bool {
	if c.outgrown() {
		return false
	}
	lacking := c.lacking()
	if lacking == nil || lacking.Height != height {
		return lacking == nil
	}
	if bytes.Equal(block, lacking.BlockID.Hash) || len(block) == 0 && round != lacking.Round {
		return true
	}
	e := c.engine.Load()
	return e == nil || !e.decided(lacking.Commit)
}

// decided reports whether a quorum of the members of its time signed a commit.
func (e *engine) decided(commit *types.Commit) bool {
	members, err := e.states.LoadValidators(commit.Height)
	if err != nil {
		return false
	}
	var keys []crypto.PubKey
	for _, v := range members.Validators {
		keys = append(keys, v.PubKey)
	}
	return e.signers(commit, keys) > 2*len(keys)/3
}

func (k Key) comet() crypto.PubKey { return ed25519.PubKey(k[:]) }

// decodeCommit returns nil unless data has the form of a commit.
func decodeCommit(data []byte) *types.Commit {
	var pb cmtproto.Commit
	if len(data) > MaxCheckpoint || pb.Unmarshal(data) != nil || pb.Height < 1 {
		return nil
	}
	commit, err := types.CommitFromProto(&pb)
	if err != nil {
		return nil
	}
	return commit
}

// encodeCommit returns nil for nil.
func encodeCommit(commit *types.Commit) (data []byte) {
	if commit != nil {
		data, _ = commit.ToProto().Marshal() // only a time that no decoder accepts would fail
	}
	return data
}
