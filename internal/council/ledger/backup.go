package ledger

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/wire"
)

// A backup proves itself. Each member signs the names of its snapshots, which include their hashes,
// and keeps the others' signatures (seals) on them. The blocks after a snapshot are signed already.

const sealsFile = "seals"

// ErrUnsealed says that a backup cannot be shown to be the council's.
var ErrUnsealed = errors.New("too few members have signed its snapshot or its last block: it has been altered, or is from before an update or a change of most members")

// A seal is a member's signature on the name of a snapshot.
type seal struct {
	By        Key
	Signature []byte
}

func (s *seal) Code(c *wire.Codec) {
	c.Fixed(s.By[:])
	c.Bytes(&s.Signature, ed25519.SignatureSize)
}

func sealed(chain string, s snapshot) []byte {
	return fmt.Appendf(nil, "hopscotch snapshot\n%s\n%s", chain, s.name())
}

// seal signs a snapshot. It returns nil while this member cannot tell where its disk came from.
func (c *chain) seal(s snapshot) []byte {
	if !c.sure.Load() {
		return nil
	}
	return ed25519.Sign(c.cfg.Key, sealed(c.Chain, s))
}

// readSeals returns those in an era's folder, by the snapshot's name.
func readSeals(dir string) (seals map[string][]seal) {
	data, _ := os.ReadFile(filepath.Join(dir, sealsFile))
	_ = json.Unmarshal(data, &seals) // what is lost is collected again
	return seals
}

// keepSeals adds to the disk the seals that this member lacks for its snapshots. What it cannot write, it tries again.
// It reports whether the era's first seals are still on their way, so that a backup could not prove itself yet.
func (e *engine) keepSeals() (awaited bool) {
	heard, next, added := e.heardInEra(), map[string][]seal{}, false
	for _, snap := range e.snapshots() {
		seals := slices.Clone(e.seals[snap.name()])
		add := func(by Key, signature func() []byte) {
			if slices.ContainsFunc(seals, func(s seal) bool { return s.By == by }) {
				return
			}
			if s := (seal{by, signature()}); ed25519.Verify(by[:], sealed(e.Chain, snap), s.Signature) {
				seals, added = append(seals, s), true
			}
		}
		add(e.self, func() []byte { return e.seal(snap) })
		for key, s := range heard {
			if i := slices.Index(s.Snapshots, snap); i >= 0 && i < len(s.Seals) {
				add(key, func() []byte { return s.Seals[i] })
			}
		}
		next[snap.name()] = seals
	}
	if added && host.WriteJSON(filepath.Join(e.dir, sealsFile), next, 0o600) == nil {
		e.seals = next
	}
	first := e.snapshots()
	if len(first) != 1 || first[0].Height != 0 || len(next[first[0].name()]) >= witnesses(len(e.cfg.Peers())) {
		return false
	}
	for _, s := range heard {
		if s.Unsure { // It seals nothing until it is sure.
			return true
		}
	}
	return false
}

// An Extract is what a copy of a member's disk has of one chain, in a form that anyone can check.
type Extract struct {
	Chain           string
	height          uint64
	snapshot        []byte
	seals           []seal
	blocks, commits [][]byte

	// These are not encoded.
	origin  [32]byte         // see BeginsAt
	earlier map[int64][]byte // the hashes of those blocks up to the snapshot that the copy still has
}

func (x *Extract) Code(c *wire.Codec) {
	c.String(&x.Chain, types.MaxChainIDLen)
	c.U64(&x.height)
	c.Bytes(&x.snapshot, math.MaxInt)
	wire.List(c, &x.seals, math.MaxUint16)
	c.Blobs(&x.blocks, math.MaxInt32, 2*maxBlock)
	c.Blobs(&x.commits, math.MaxInt32, MaxCheckpoint)
}

// isSealed reports whether so many of these members signed the snapshot that one must be honest.
func (x *Extract) isSealed(members []Key) bool {
	return (&Label{x.Chain, snapshot{int64(x.height), int64(len(x.snapshot)), fmt.Sprintf("%x", sha256.Sum256(x.snapshot))}, x.seals}).IsSealed(members)
}

// isVouched is isSealed for a block.
func (x *Extract) isVouched(commit *types.Commit, members []Key) bool {
	return signersOf(x.Chain, commit, members) >= witnesses(len(members))
}

// maxEarlier bounds Extract.earlier. A member seldom keeps more blocks.
const maxEarlier = 1 << 14

// A Copy is what can be read from a copy of a member's Config.Dir.
type Copy struct {
	*Extract
	Reached int64 // the height to which that member had come, as far as the copy shows
	Damage  error // why the Extract may end before that, or nil
}

// ReadCopy reads from dir the newest snapshot that enough of these members have signed, and the blocks after it, up to any that it lacks.
func ReadCopy(dir, chain string, members []Key) (c Copy, err error) {
	dir = filepath.Join(dir, chain)
	list := snapshots(dir)
	if len(list) == 0 {
		return c, errNoSnapshot
	}
	c.Reached = list[len(list)-1].Height
	for _, snap := range slices.Backward(list) {
		c.Extract = &Extract{Chain: chain, height: uint64(snap.Height), seals: readSeals(dir)[snap.name()], earlier: map[int64][]byte{}}
		c.snapshot, err = os.ReadFile(filepath.Join(dir, snap.name()))
		c.Damage = errors.Join(c.Damage, err)
		if err == nil && c.isSealed(members) {
			c.Damage = errors.Join(c.Damage, c.readBlocks(dir))
			return c, nil
		}
	}
	return Copy{}, cmp.Or(c.Damage, ErrUnsealed)
}

// readBlocks adds all that the database has after the snapshot.
func (c *Copy) readBlocks(dir string) (err error) {
	defer recoverError(&err)
	db, err := openDatabase(dir)
	if err != nil {
		return err
	}
	defer db.DB.Close()
	blocks := store.NewBlockStore(db)
	c.Reached = max(c.Reached, blocks.Height())
	for height := c.Height() + 1; height <= c.Reached; height++ {
		pb, err := blocks.LoadBlock(height).ToProto()
		commit := blocks.LoadSeenCommit(height)
		if err != nil || commit == nil {
			return fmt.Errorf("the copy lacks block %d", height)
		}
		block, err := pb.Marshal()
		if err != nil {
			return err
		}
		c.blocks, c.commits = append(c.blocks, block), append(c.commits, encodeCommit(commit))
	}
	for height := int64(c.height); height > max(0, int64(c.height)-maxEarlier); height-- {
		commit := blocks.LoadSeenCommit(height)
		if commit == nil {
			break
		}
		c.earlier[height] = commit.BlockID.Hash
	}
	return nil
}

// MayHaveState reports whether dir has a snapshot of a chain, or cannot be read. A member makes the folder as soon as it hears of an era.
func MayHaveState(dir, chain string) bool {
	_, err := os.ReadDir(filepath.Join(dir, chain))
	return len(snapshots(filepath.Join(dir, chain))) > 0 || err != nil && !host.NeverWritten(err)
}

// Lacked returns the checkpoint that a member had been shown, and did not have, when it last wrote to dir. There is seldom one.
func Lacked(dir, chain string) ([]byte, error) {
	return host.ReadIfWritten(filepath.Join(dir, chain, checkpointFile))
}
