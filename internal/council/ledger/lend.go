package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/proto/wire"
)

// A Label is the name of a snapshot, with the members' seals. So a stranger's can be checked before the snapshot is fetched.
type Label struct {
	Chain string
	snapshot
	seals []seal
}

func (l *Label) Code(c *wire.Codec) {
	height, size := uint64(l.Height), uint64(l.Size)
	c.String(&l.Chain, types.MaxChainIDLen)
	c.U64(&height)
	c.U64(&size)
	c.String(&l.Hash, 2*sha256.Size)
	wire.List(c, &l.seals, math.MaxUint8)
	l.Height, l.Size = int64(height), int64(size)
}

// IsSealed reports whether so many of these members signed the label that one must be honest.
func (l *Label) IsSealed(members []Key) bool { return l.sealers(members) >= witnesses(len(members)) }

func (l *Label) sealers(members []Key) int {
	message, signers := sealed(l.Chain, l.snapshot), map[Key]bool{}
	for _, s := range l.seals {
		if slices.Contains(members, s.By) && ed25519.Verify(s.By[:], message, s.Signature) {
			signers[s.By] = true
		}
	}
	return len(signers)
}

// Extract returns one that has only the label's snapshot, or nil if that is not what data holds.
func (l *Label) Extract(data []byte) *Extract {
	if fmt.Sprintf("%x", sha256.Sum256(data)) != l.Hash {
		return nil
	}
	return &Extract{Chain: l.Chain, height: uint64(l.Height), snapshot: data, seals: l.seals}
}

// Labels returns those of this member's snapshots from a height on, oldest first, that over two thirds
// of some members have sealed. They then outlast a change of a few.
func (l *Ledger) Labels(from uint64, members []Key) (all []Label) {
	c := l.chain.Load()
	for _, s := range snapshots(c.dir) {
		if uint64(s.Height) < from {
			continue
		}
		if label := (Label{c.Chain, s, readSeals(c.dir)[s.name()]}); label.sealers(members) > 2*len(members)/3 {
			all = append(all, label)
		}
	}
	return all
}

// ReadSnapshot fills part from an offset in one of this member's snapshots. If asked to check, it fails unless the whole file matches the label.
func (l *Ledger) ReadSnapshot(label Label, part []byte, offset int64, check bool) error {
	f, err := os.Open(filepath.Join(l.cfg.Dir, label.Chain, label.name()))
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.ReadAt(part, offset); err != nil || !check {
		return err
	}
	if got, err := measure(f, label.Height); err != nil || got == label.snapshot {
		return err
	}
	return errors.New("the snapshot is damaged")
}
