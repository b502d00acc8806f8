package calls

import (
	"context"
	"encoding/binary"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/punch"
)

const (
	// tagLife is for how long a relay can tell that two calls are one person's.
	tagLife = 10 * time.Minute
	// checksPerSecond bounds what forged passes can cost, to about one processor.
	// A call that cannot have its turn within checkWait counts as having none.
	checksPerSecond, checkWait = 2000, 250 * time.Millisecond
	// checkSize is what one counts for in a [quota.Rate], which is meant for bytes.
	checkSize = 1 << 10
)

// tags turns passes into what a relay may know of them.
type tags struct {
	check  func(*message.Call) (pass.Serial, error)
	checks *quota.Rate
	secret record.Seed
	began  time.Time
}

func newTags(check func(*message.Call) (pass.Serial, error)) tags {
	return tags{check, quota.NewRate(checksPerSecond * checkSize), record.NewSeed(), time.Now()}
}

// of returns zero unless the call has a good pass.
func (t tags) of(ctx context.Context, call *message.Call, relay record.Key, gateway string) (none punch.Tag) {
	if len(call.Pass) == 0 || !t.checks.WaitUntil(ctx, quota.Owner{string(relay[:]), gateway}, checkSize, time.Now().Add(checkWait)) {
		return none
	}
	serial, err := t.check(call)
	if err != nil {
		return none
	}
	whole := t.secret.Derive("tag", serial[:], relay[:], binary.BigEndian.AppendUint64(nil, uint64(time.Since(t.began)/tagLife)))
	return punch.Tag(whole[:])
}
