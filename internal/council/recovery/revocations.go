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

// maxRevokers is for how many of an operator's private relays revocations are kept. It takes as many puzzles to push one out.
const maxRevokers = 4096

// Revocations is a member's record of the links that private relays have revoked. It is not in the ledger. It is safe for concurrent use.
type Revocations struct {
	dir   string
	mu    sync.Mutex
	lists map[record.Key]revokers // by operator, as on the disk
}

// revokers has the last that each relay said, the oldest first.
type revokers []message.Revocations

func (l *revokers) Code(c *wire.Codec) {
	c.Format(1)
	wire.List(c, (*[]message.Revocations)(l), maxRevokers)
}

// NewRevocations returns those of the member in dir.
func NewRevocations(dir string) *Revocations {
	return &Revocations{dir: dir, lists: map[record.Key]revokers{}}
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
	same := func(o message.Revocations) bool { return slices.Equal(o.Revoked, q.Revoked) }
	if len(q.Revoked) > 0 && !slices.ContainsFunc(list, same) {
		list = slices.DeleteFunc(slices.Clone(list), func(o message.Revocations) bool { return o.Relay == q.Relay })
		list = append(list[max(len(list)+1-maxRevokers, 0):], message.Revocations{Relay: q.Relay, Revoked: q.Revoked})
		if err := host.WriteFile(file, wire.Marshal(&list), 0o600); err != nil {
			return found, err
		}
	}
	r.lists[operator] = list
	for _, said := range list {
		for _, revocation := range said.Revoked {
			if message.RevocationName(revocation) == q.Ask {
				return revocation, nil
			}
		}
	}
	return found, nil
}
