// Package members is a portal's side of the council: its requests to the members, and its copy of what each of them says.
//
// It trusts no one member, and never waits for a particular one. It believes what a threshold agree on.
package members

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	// Retry is the least wait before a member that failed is tried again.
	Retry       = 250 * time.Millisecond
	callTimeout = 15 * time.Second
	lastResend  = 4 * time.Second // the waits before a registration is sent again double up to this
)

// A Client makes one portal's requests. It has no state of its own.
type Client struct {
	Network *record.Network
	Signer  record.Signer
	Clock   *host.Clock
	RPC     *rpc.Client
	Tasks   *sync.WaitGroup // for the requests that outlast their caller
}

// Ask sends a signed request to one member, and decodes its answer.
func (c *Client) Ask(ctx context.Context, to record.Peer, q message.Request, answer wire.Coder) error {
	ctx, cancel := c.timeout(ctx, to, q)
	defer cancel()
	recipient := c.Network.Recipient(to.Key)
	reply, err := c.RPC.Ask(ctx, to, control.Sign(recipient, c.Signer, c.Clock.Now(), q))
	if err != nil {
		return err
	}
	// After a restore, members refuse requests that are signed under an older roster. And a restore must learn of every amendment. So fetch theirs at once.
	if reply.Roster > c.Network.Roster().Version || reply.Status != message.OK && reply.Roster >= c.Network.Settled() {
		var newer message.Update
		if reply, err := c.RPC.Ask(ctx, to, message.AskRosters(c.Network)); err == nil && reply.Decode(&newer) == nil {
			_ = c.Network.Extend(newer.Rosters...) // a forgery changes nothing
		}
	}
	if offer := directory.NextRoster(c.Network, reply); offer != nil && reply.Status != message.OK && q.Kind() == message.KindPoll {
		_, _ = c.RPC.Ask(ctx, to, offer) // or else after the next poll
	}
	return reply.Decode(answer)
}

// timeout bounds a request. The answer to a poll may have megabytes of blocks.
func (c *Client) timeout(ctx context.Context, to record.Peer, q message.Request) (context.Context, context.CancelFunc) {
	if q.Kind() == message.KindPoll {
		return c.RPC.WhileArriving(ctx, to.Addr, callTimeout)
	}
	return context.WithTimeout(ctx, callTimeout)
}

// pause waits before a member that failed is tried again.
func pause(ctx context.Context, err error) {
	wait := Retry
	if declined, ok := errors.AsType[*message.Declined](err); ok {
		wait = min(max(wait, declined.RetryAfter), time.Second)
	}
	host.Sleep(ctx, wait)
}

// An answer is one member's, unless err is set.
type answer[T any] struct {
	member uint16
	said   T
	err    error
}

// askEach asks a roster's members at once. The channel gets one answer for each, whether or not it is read.
func askEach[T any, P interface {
	*T
	wire.Coder
}](ctx context.Context, c *Client, roster *record.Roster, q message.Request) <-chan answer[T] {
	answers := make(chan answer[T], len(roster.Members))
	for _, m := range roster.Members {
		c.Tasks.Go(func() {
			a := answer[T]{member: m.ID}
			a.err = c.Ask(ctx, m.Peer, q, P(&a.said))
			answers <- a
		})
	}
	return answers
}

// Collect asks every member for its signature, and returns them as soon as they are enough, or else nil.
func (c *Client) Collect(ctx context.Context, q message.Request, enough func([]record.Vote) bool) (votes []record.Vote) {
	roster := c.Network.Roster()
	answers := askEach[record.Vote](ctx, c, roster, q)
	for left := len(roster.Members); left > 0 && len(votes)+left >= int(roster.Threshold); left-- {
		a := <-answers
		if a.err != nil {
			continue
		}
		votes = append(votes, a.said)
		if enough(votes) {
			return votes
		}
	}
	return nil
}

// Revocation returns an answer once a member has the revocation that is asked for, or a threshold lack it, and otherwise nil.
func (c *Client) Revocation(ctx context.Context, q *message.Revocations) *record.Hash {
	roster := c.Network.Roster()
	answers := askEach[record.Hash](ctx, c, roster, q)
	var lacking uint8
	for range roster.Members {
		a := <-answers
		if a.err != nil {
			continue
		}
		lacking++
		if lacking == roster.Threshold || message.RevocationName(a.said) == q.Ask {
			return &a.said
		}
	}
	return nil
}

// Broadcast waits for no answer, so a slow member holds up nothing. Members are busiest just when
// successors register, so registrations are tried again for some seconds. Each try says whether the portal is stalled then.
func (c *Client) Broadcast(ctx context.Context, q *control.Report, stalled func() bool) {
	q.Stalled = stalled()
	for _, m := range c.Network.Roster().Members {
		c.Tasks.Go(func() {
			for q, wait := q, Retry; ; wait *= 2 {
				if c.Ask(ctx, m.Peer, q, nil) == nil {
					return
				}
				if len(q.Registrations) == 0 || wait > lastResend || !host.Sleep(ctx, wait) {
					return
				}
				q = &control.Report{Stalled: stalled(), Strained: q.Strained, Unsaving: q.Unsaving, Registrations: q.Registrations}
			}
		})
	}
}

// Ping reports whether a threshold of members answer.
func (c *Client) Ping(ctx context.Context) bool {
	roster := c.Network.Roster()
	answers := make(chan bool, len(roster.Members))
	for _, m := range roster.Members {
		c.Tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			answers <- c.RPC.Ping(ctx, m.Addr) == nil
		})
	}
	needed := int(roster.Threshold)
	for left := len(roster.Members); needed > 0 && left >= needed; left-- {
		if <-answers {
			needed--
		}
	}
	return needed == 0
}
