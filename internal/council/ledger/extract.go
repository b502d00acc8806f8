package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A player applies blocks to a snapshot, each only if the members of its time decided it.
type player struct {
	chain        string
	machine      Machine
	height       int64
	before       []byte // the last block's hash
	voters, next *types.ValidatorSet
	results      []byte // the hash that the next block must confirm, or nil
}

// ErrOtherRules means that a replay has not come to the state that the council did.
var ErrOtherRules = errors.New("the council drew other results from it than this program does: use the newest hopscotchd, and if this is that, report the bug")

// isExact reports whether a Machine's next digest must be the council's. See Audited.Reconcile.
func isExact(m Machine) bool {
	if migrating, is := m.(*Migrating); is {
		return migrating.switched() && isExact(migrating.present)
	}
	rules, has := m.(interface{ Upgraded() bool })
	return !has || rules.Upgraded()
}

// play applies a block, or else changes nothing.
func (p *player) play(block *types.Block, commit *types.Commit) error {
	if commit == nil || !block.HashesTo(commit.BlockID.Hash) || !bytes.Equal(block.LastBlockID.Hash, p.before) ||
		p.voters.VerifyCommitLight(p.chain, commit.BlockID, p.height+1, commit) != nil {
		return fmt.Errorf("block %d is not one that the council decided", p.height+1)
	}
	if p.results != nil && !bytes.Equal(p.results, block.LastResultsHash) {
		return fmt.Errorf("block %d: %w", p.height, ErrOtherRules)
	}
	exact := isExact(p.machine)
	digest := p.machine.Apply([32]byte(block.Hash()), block.Txs.ToSliceOfBytes())
	p.height, p.before, p.results = p.height+1, block.Hash(), nil
	if exact {
		p.results = types.NewResults(results(len(block.Txs), digest)).Hash()
	}
	p.voters, p.next = p.next, validatorsOf(p.machine)
	return nil
}

func validatorsOf(m Machine) *types.ValidatorSet {
	var seated []*types.Validator
	_, keys := m.Members()
	for _, key := range keys {
		seated = append(seated, types.NewValidator(key.comet(), votingPower))
	}
	return types.NewValidatorSet(seated)
}

// FromOrigin returns an extract that has only the state from which a chain began. It needs BeginsAt.
func FromOrigin(chain string, origin []byte) *Extract {
	return &Extract{Chain: chain, snapshot: origin}
}

// BeginsAt gives the hash of the chain's origin, which the council has signed. That origin then stands for a sealed snapshot.
func (x *Extract) BeginsAt(origin [32]byte) { x.origin = origin }

// UpTo returns the extract without the blocks after a height, or nil if it does not have the state at that height.
func (x *Extract) UpTo(height int64) *Extract {
	n := height - int64(x.height)
	if n < 0 || height > x.Height() {
		return nil
	}
	shorter := *x
	shorter.blocks, shorter.commits = x.blocks[:n:n], x.commits[:n:n]
	return &shorter
}

// Replay brings m to the state after the last block. It fails unless the council once had that very
// state, provided that fewer than a third of these members, and of those who decided that block, are hostile.
// Earlier members may have turned since, so one of these must vouch for that block, and with it for all before.
func (x *Extract) Replay(members []Key, m Machine) error {
	if _, err := x.play(members, m); err != nil {
		return err
	}
	if n := len(x.commits); n > 0 && !x.isVouched(decodeCommit(x.commits[n-1]), members) {
		return ErrUnsealed
	}
	return nil
}

// load gives m the state before the blocks, if that proves itself.
func (x *Extract) load(members []Key, m Machine) (*player, error) {
	if x.height == 0 && x.origin == sha256.Sum256(x.snapshot) {
		if err := m.Load(bytes.NewReader(x.snapshot)); err != nil {
			return nil, err
		}
		var first bytes.Buffer // Members begin from a snapshot of that, and loading counts some things afresh.
		if err := m.Save(&first); err != nil {
			return nil, err
		}
		if err := m.Load(&first); err != nil {
			return nil, err
		}
		return &player{chain: x.Chain, machine: m, voters: validatorsOf(m), next: validatorsOf(m)}, nil
	}
	if !x.isSealed(members) {
		return nil, ErrUnsealed
	}
	state, _, err := readSnapshot(bytes.NewReader(x.snapshot), m)
	if err != nil {
		return nil, err
	}
	return &player{x.Chain, m, state.LastBlockHeight, state.LastBlockID.Hash, state.Validators, state.NextValidators, nil}, nil
}

func (x *Extract) play(members []Key, m Machine) (_ *player, err error) {
	defer recoverError(&err)
	if len(x.commits) != len(x.blocks) {
		return nil, ErrUnsealed
	}
	p, err := x.load(members, m)
	if err != nil {
		return nil, err
	}
	for i, data := range x.blocks {
		var pb cmtproto.Block
		_ = pb.Unmarshal(data)                  // what is cut short will not pass
		block, err := types.BlockFromProto(&pb) // which checks the entries against the header
		if err != nil {
			return nil, fmt.Errorf("block %d is not one that the council decided", p.height+1)
		}
		if err := p.play(block, decodeCommit(x.commits[i])); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// Height returns that of the last block.
func (x *Extract) Height() int64 { return int64(x.height) + int64(len(x.blocks)) }

// BlockAt returns the hash of the chain's block at a height, or nil if the extract does not show that.
func (x *Extract) BlockAt(height int64) []byte {
	if i := height - int64(x.height) - 1; i >= 0 && i < int64(len(x.commits)) {
		if commit := decodeCommit(x.commits[i]); commit != nil {
			return commit.BlockID.Hash
		}
	}
	if height > 0 && height == int64(x.height) {
		if state, _, err := readSnapshotHead(bytes.NewReader(x.snapshot)); err == nil {
			return state.LastBlockID.Hash
		}
	}
	return x.earlier[height]
}

// Signed returns the block that a checkpoint from anybody names, and how many of some members signed it for a chain.
func Signed(checkpoint []byte, chain string, members []Key) (height int64, block []byte, signers int) {
	commit := decodeCommit(checkpoint)
	if commit == nil {
		return 0, nil, 0
	}
	return commit.Height, commit.BlockID.Hash, signersOf(chain, commit, members)
}

func signersOf(name string, commit *types.Commit, members []Key) int {
	var keys []crypto.PubKey
	for _, key := range members {
		keys = append(keys, key.comet())
	}
	return (&chain{Era: Era{Chain: name}}).signers(commit, keys)
}

// An Offer takes the Blocks of a Stretch, from anybody and in any order. Those that continue the chain are added, and the rest
// are ignored. It returns the heights of the first and the last, or zeros.
type Offer func(blocks []byte) (first, last int64)

// Extend replays the extract on m, and then calls gather. The blocks that it offers are applied to m too.
func (x *Extract) Extend(members []Key, m Machine, gather func(Offer)) (err error) {
	p, err := x.play(members, m)
	if err != nil {
		return err
	}
	defer recoverError(&err)
	own, diverged := len(x.blocks), error(nil)
	gather(func(blocks []byte) (first, last int64) {
		return eachBlock(blocks, func(block *types.Block, commit *types.Commit) {
			if block.Height != p.height+1 {
				return
			}
			if err := x.add(p, block, commit); errors.Is(err, ErrOtherRules) {
				diverged = err
			}
		})
	})
	// Those that only earlier members have signed prove nothing: see Replay.
	for n := len(x.blocks); n > own && !x.isVouched(decodeCommit(x.commits[n-1]), members); n-- {
		x.blocks, x.commits = x.blocks[:n-1], x.commits[:n-1]
	}
	return diverged
}

// add adds a block if it is the next, and fits in an extract.
func (x *Extract) add(p *player, block *types.Block, commit *types.Commit) error {
	pb, err := block.ToProto()
	if err != nil {
		return err
	}
	data, err := pb.Marshal()
	votes := encodeCommit(commit)
	if err != nil || len(votes) > MaxCheckpoint {
		return errors.New("the block would not fit in an extract")
	}
	if err := p.play(block, commit); err != nil {
		return err
	}
	x.blocks, x.commits = append(x.blocks, data), append(x.commits, votes)
	return nil
}

// Span is an Offer that takes nothing.
func Span(blocks []byte) (first, last int64) {
	return eachBlock(blocks, func(*types.Block, *types.Commit) {})
}

func eachBlock(blocks []byte, take func(*types.Block, *types.Commit)) (first, last int64) {
	for in := bufio.NewReader(bytes.NewReader(blocks)); ; {
		block, commit, err := readUntrustedBlock(in)
		if err != nil {
			return first, last
		}
		first, last = cmp.Or(first, block.Height), block.Height
		take(block, commit)
	}
}

func readUntrustedBlock(in *bufio.Reader) (_ *types.Block, _ *types.Commit, err error) {
	defer recoverError(&err)
	return readBlock(in)
}
