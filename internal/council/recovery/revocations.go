package recovery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// maxRevokers is for how many of an operator's private relays revocations are kept. It takes as many puzzles to leave no room.
	maxRevokers = 1 << 14
	// Once an operator's relays have so many in all, each may have only one request's worth.
	ampleRevocations = 1 << 16
)

// Revocations is a member's record of the links that private relays have revoked. It is not in the ledger. It is safe for concurrent use.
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

// Take returns the revocation that q asks for, or zero. Those that it brings are durable unless there is an error.
func (r *Revocations) Take(operator record.Key, q *message.Revocations) (found record.Hash, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	file := filepath.Join(r.dir, "data", fmt.Sprint("revocations-", operator))
	list, read := r.lists[operator]
	if !read {
		data, err := os.ReadFile(file)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return found, err
		}
		if err == nil && wire.Unmarshal(data, &list) != nil {
			return found, fmt.Errorf("%s is damaged: put another member's copy in its place, or else remove it", file)
		}
	}
	r.lists[operator] = list
	named := r.named[operator]
	name := func(revocations []record.Hash) {
		for _, revocation := range revocations {
			named[message.RevocationName(revocation)] = revocation
		}
	}
	if named == nil {
		named = map[record.Hash]record.Hash{}
		r.named[operator] = named
		for _, said := range list {
			name(said.Revoked)
		}
	}
	fresh := slices.DeleteFunc(slices.Clone(q.Revoked), func(h record.Hash) bool { return named[message.RevocationName(h)] == h })
	if found = named[q.Ask]; found != (record.Hash{}) || len(fresh) == 0 { // A relay that is shown its own brings them all again.
		return found, nil
	}
	list = slices.Clone(list)
	i := slices.IndexFunc(list, func(o message.Revocations) bool { return o.Relay == q.Relay })
	if i < 0 {
		i, list = len(list), append(list, message.Revocations{Relay: q.Relay})
	}
	list[i].Revoked = slices.Concat(list[i].Revoked, fresh)
	if n := len(list[i].Revoked); n > message.MaxRevokedInAll || n > message.MaxRevoked && len(named) >= ampleRevocations {
		return found, errors.New("one relay brings too many")
	} else if len(list) > maxRevokers {
		return found, fmt.Errorf("%s is full: remove it and restart, which forgets those of each relay until it next starts", file)
	}
	if err := host.WriteFile(file, wire.Marshal(&list), 0o600); err != nil {
		return found, err
	}
	r.lists[operator] = list
	name(fresh)
	return named[q.Ask], nil
}
