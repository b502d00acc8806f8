package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// maxRevokers is for how many of an operator's private relays revocations are kept. It takes as many puzzles to leave no room.
	maxRevokers = 1 << 14
	// Once an operator's relays have so many in all, each may have only one request's worth.
	ampleRevocations = 1 << 16
)

// Revocations is a member's record of the links that private relays have revoked. The ledger has only the latest. It is safe for concurrent use.
type Revocations struct {
	dir   string
	mu    sync.Mutex
	lists map[record.Key]revokers                    // by operator, as on the disk
	named map[record.Key]map[record.Hash]record.Hash // the same revocations, by their names
}

// revokers has those that each relay was the first to bring. None is ever dropped.
type revokers []message.Revocations

func (l *revokers) Code(c *wire.Codec) {
	c.Format(1)
	wire.ListOf(c, (*[]message.Revocations)(l), maxRevokers, func(r *message.Revocations) {
		r.Relay.Code(c)
		wire.List(c, &r.Revoked, message.MaxRevokedInAll)
		r.Ask.Code(c) // unused
	})
}

// NewRevocations returns those of the member in dir.
func NewRevocations(dir string) *Revocations {
	return &Revocations{dir: dir, lists: map[record.Key]revokers{}, named: map[record.Key]map[record.Hash]record.Hash{}}
}

func revocationsFile(data string, operator record.Key) string {
	return filepath.Join(data, fmt.Sprint("revocations-", operator))
}

func (r *Revocations) file(operator record.Key) string {
	return revocationsFile(filepath.Join(r.dir, "data"), operator)
}

func readRevokers(file string) (list revokers, _ error) {
	data, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err == nil && wire.Unmarshal(data, &list) != nil {
		return nil, fmt.Errorf("%s is damaged: put another member's copy in its place, or else remove it", file)
	}
	return list, err
}

// load reads an operator's file, unless it has already. The caller holds r.mu.
func (r *Revocations) load(operator record.Key) (err error) {
	list, read := r.lists[operator]
	if !read {
		if list, err = readRevokers(r.file(operator)); err != nil {
			return err
		}
		r.lists[operator] = list
	}
	if r.named[operator] == nil {
		r.named[operator] = map[record.Hash]record.Hash{}
		for _, said := range list {
			r.name(operator, said.Revoked)
		}
	}
	return nil
}

func (r *Revocations) name(operator record.Key, revocations []record.Hash) {
	for _, revocation := range revocations {
		r.named[operator][message.RevocationName(revocation)] = revocation
	}
}

func (r *Revocations) lacking(operator record.Key, some []record.Hash) []record.Hash {
	return slices.DeleteFunc(slices.Clone(some), func(h record.Hash) bool { return r.named[operator][message.RevocationName(h)] == h })
}

// save makes a list durable, which adds those that are fresh.
func (r *Revocations) save(operator record.Key, list revokers, fresh []record.Hash) error {
	if len(list) > maxRevokers {
		return fmt.Errorf("%s is full: remove it and restart, on one member at a time", r.file(operator))
	}
	if err := host.WriteFile(r.file(operator), wire.Marshal(&list), 0o600); err != nil {
		return err
	}
	r.lists[operator] = list
	r.name(operator, fresh)
	return nil
}

// Take returns the revocation that q asks for, or zero. Those that it brings are durable unless there is an error.
func (r *Revocations) Take(operator record.Key, q *message.Revocations) (found record.Hash, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.load(operator); err != nil {
		return found, err
	}
	named, fresh := r.named[operator], r.lacking(operator, q.Revoked)
	if found = named[q.Ask]; found != (record.Hash{}) || len(fresh) == 0 { // A relay that is shown its own brings them all again.
		return found, nil
	}
	list := slices.Clone(r.lists[operator])
	i := slices.IndexFunc(list, func(o message.Revocations) bool { return o.Relay == q.Relay })
	if i < 0 {
		i, list = len(list), append(list, message.Revocations{Relay: q.Relay})
	}
	list[i].Revoked = slices.Concat(list[i].Revoked, fresh)
	if n := len(list[i].Revoked); n > message.MaxRevokedInAll || n > message.MaxRevoked && len(named) >= ampleRevocations {
		return found, errors.New("one relay brings too many")
	}
	err := r.save(operator, list, fresh)
	return named[q.Ask], err
}

// All returns an operator's, in order.
func (r *Revocations) All(operator record.Key) (control.Revoked, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := r.load(operator)
	all := slices.SortedFunc(maps.Values(r.named[operator]), func(a, b record.Hash) int { return bytes.Compare(a[:], b[:]) })
	return all[:min(len(all), control.MaxRevoked)], err
}

// Add makes durable some that come from other members or from a backup, and so from no known relay, as far as there is room.
func (r *Revocations) Add(operator record.Key, some []record.Hash) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.load(operator); err != nil {
		return err
	}
	list, fresh := slices.Clone(r.lists[operator]), r.lacking(operator, some)
	room := min(control.MaxRevoked-len(r.named[operator]), (maxRevokers-len(list))*message.MaxRevokedInAll)
	if fresh = fresh[:min(len(fresh), max(room, 0))]; len(fresh) == 0 {
		return nil
	}
	for part := range slices.Chunk(fresh, message.MaxRevokedInAll) {
		list = append(list, message.Revocations{Revoked: part})
	}
	return r.save(operator, list, fresh)
}
