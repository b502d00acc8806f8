package exit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
)

const controlEvery, silencePatience = 10 * time.Second, time.Minute

var errSilentNameServer = errors.New("no name server has answered for a minute, so clients reach no site by name: let the egress reach those in /etc/resolv.conf")

// A silence is what is known of whether the name servers answer. A client can choose
// names that get no answer, so its failures only lead to a question of the portal's own.
type silence struct {
	suspected, broken atomic.Bool // since the last look: a lookup has failed; an answer has come, even a refusal
	since             atomic.Pointer[time.Time]
}

// WatchNames keeps [Exit.WithoutNames] up to date until ctx ends.
func (e *Exit) WatchNames(ctx context.Context) {
	root := dnsmessage.Question{Name: dnsmessage.MustNewName("."), Type: dnsmessage.TypeNS, Class: dnsmessage.ClassINET}
	for s := e.silence; host.Sleep(ctx, controlEvery); {
		began, doubted := time.Now(), s.suspected.Swap(false) || s.since.Load() != nil
		if doubted {
			e.ask(ctx, root, false)
		}
		if s.broken.Swap(false) {
			s.since.Store(nil)
		} else if doubted {
			s.since.CompareAndSwap(nil, &began)
		}
	}
}

// WithoutNames returns for how long the name servers are known to have answered nothing.
func (e *Exit) WithoutNames() time.Duration {
	if since := e.silence.since.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Check is a health check, which fails while clients' names cannot be looked up.
func (e *Exit) Check() error {
	if err := e.guard.check(); err != nil || e.WithoutNames() < silencePatience {
		return err
	}
	return errSilentNameServer
}
