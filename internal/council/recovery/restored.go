package recovery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// The ledger has only the latest revocations, so a backup's reach each member at the very end of the origin
// file, before their length and revokedMark. They need no proof: only a link's owner can make its revocation.
const (
	revokedMark  = "hopscotch revocations"
	restoredFile = "restore-revocations" // in the member's directory, until it has taken them in
)

type restored []operatorsRevoked

type operatorsRevoked struct {
	operator record.Key
	revoked  control.Revoked
}

func (r *restored) Code(c *wire.Codec) {
	wire.ListOf(c, (*[]operatorsRevoked)(r), record.MaxPortals, func(o *operatorsRevoked) {
		o.operator.Code(c)
		o.revoked.Code(c)
	})
}

// Operators returns those of a roster's portals.
func Operators(r *record.Roster) (all []record.Key) {
	for _, p := range r.Portals {
		if !slices.Contains(all, p.Operator) {
			all = append(all, p.Operator)
		}
	}
	return all
}

// WithRevocations returns an origin file with those of the backup at path.
func WithRevocations(path string, n *record.Network, origin []byte) ([]byte, error) {
	all, err := revokedIn(path, n)
	if origin, _ = cutPart(origin, revokedMark); err != nil || len(all) == 0 {
		return origin, err
	}
	revoked := wire.Marshal(&all)
	return slices.Concat(origin, revoked, binary.BigEndian.AppendUint64(nil, uint64(len(revoked))), []byte(revokedMark)), nil
}

// RestoreRevocations leaves those of an origin file, durably, for the member in dir.
func RestoreRevocations(dir string, origin []byte) error {
	_, revoked := cutPart(origin, revokedMark)
	if revoked == nil {
		return nil
	}
	return host.WriteFile(filepath.Join(dir, restoredFile), revoked, 0o600)
}

func revokedIn(path string, n *record.Network) (all restored, _ error) {
	if !isDir(path) {
		file, err := os.ReadFile(path)
		if _, revoked := cutPart(file, revokedMark); revoked != nil && wire.Unmarshal(revoked, &all) != nil {
			err = fmt.Errorf("the revocations in %s are damaged: copy it again", path)
		}
		return all, err
	}
	for _, operator := range Operators(n.Roster()) {
		list, err := readRevokers(revocationsFile(path, operator))
		if err != nil {
			return nil, err
		}
		var revoked control.Revoked
		for _, said := range list {
			revoked = append(revoked, said.Revoked...)
		}
		if len(revoked) > 0 {
			all = append(all, operatorsRevoked{operator, revoked[:min(len(revoked), control.MaxRevoked)]})
		}
	}
	return all, nil
}

// AddRestored takes in those that RestoreRevocations has left, if any.
func (r *Revocations) AddRestored() error {
	path := filepath.Join(r.dir, restoredFile)
	file, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var all restored
	if wire.Unmarshal(file, &all) != nil {
		return fmt.Errorf("%s is damaged: remove it, and the other members will supply what it had", path)
	}
	for _, o := range all {
		if err := r.Add(o.operator, o.revoked); err != nil {
			return err
		}
	}
	return os.Remove(path) // If a crash brings it back, it adds nothing.
}
