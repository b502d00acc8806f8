package rpc

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
)

// An Answerer answers a request, once that has been decrypted. Like a Handler, it may
// block but must bound its own time.
type Answerer func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply

// SealedRequests returns a Handler that opens requests that are sealed to box, and seals each
// reply after filling in its Roster and, if it has none, its Time.
//
// A copy of a request of a shared kind that is still in progress gets the same reply, and is not opened.
// The answers to those kinds must not depend on the sender's address.
func SealedRequests(network *record.Network, box record.Box, now func() time.Time, answer Answerer, shared ...message.Kind) Handler {
	var inProgress originals
	return func(ctx context.Context, from netip.AddrPort, sealedRequest []byte) ([]byte, error) {
		if r, ok := inProgress.await(ctx, sealedRequest); ok {
			return r.reply, r.err
		}
		req, replier, err := recipient.Open(network.ID(), box, sealedRequest)
		if err != nil {
			return nil, err
		}
		var reply message.Reply
		work := func() { reply = answer(ctx, from, req) }
		seal := func() (_ []byte, err error) {
			if reply.Time.IsZero() {
				reply.Time = now()
			}
			reply.Roster = network.Roster().Version
			if reply.Status != message.OK && reply.Status != message.Retry {
				err = ErrRefused
			}
			return replier.Seal(reply), err
		}
		if slices.Contains(shared, req.Kind) {
			return inProgress.share(ctx, sealedRequest, work, seal)
		}
		work()
		return seal()
	}
}

// A Client seals requests and sends them. It is safe for concurrent use.
type Client struct {
	*Pool
	network *record.Network
}

// NewClient returns a Client, which must be closed.
func NewClient(network *record.Network, cfg PoolConfig) *Client {
	return &Client{NewPool(cfg), network}
}

// Ask sends a request to one server. Without an error, the reply is that
// server's own answer to this very request, though its status may not be OK.
func (c *Client) Ask(ctx context.Context, to record.Peer, r message.Request) (message.Reply, error) {
	sealedRequest, replyKey, err := message.Seal(c.network.ID(), to.Box, r)
	if err != nil {
		return message.Reply{}, err
	}
	sealed, err := c.Call(ctx, to.Addr, sealedRequest)
	if err != nil {
		return message.Reply{}, err
	}
	return replyKey.Open(sealed)
}

// An Answer is what came of asking one of several servers.
type Answer struct {
	From  record.Peer
	Reply message.Reply
	Err   error // as from Ask
	at    time.Time
}

// Reached reports whether the server answered, if only to say that it is busy.
func (a Answer) Reached() bool {
	_, busy := errors.AsType[*BusyError](a.Err)
	return a.Err == nil || busy
}

// AskAll asks several servers at once and yields their answers as they come.
// Leaving the loop abandons the rest.
func (c *Client) AskAll(ctx context.Context, to []record.Peer, r message.Request) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Answer, len(to))
		for _, peer := range to {
			calls.Go(func() {
				reply, err := c.Ask(ctx, peer, r)
				answers <- Answer{peer, reply, err, host.Steady()}
			})
		}
		for range to {
			if !yield(<-answers) {
				return
			}
		}
	}
}

const (
	pollTimeout = 5 * time.Second
	pollLinger  = 500 * time.Millisecond
)

// Sampled is how many servers MostAnswer asks: enough that a silent minority is seldom most of them.
const Sampled = 21

// MostAnswer pings some servers at random, and reports whether it reached a majority of those.
func (c *Client) MostAnswer(ctx context.Context, servers []record.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var chosen []record.Peer
	for _, i := range rand.Perm(len(servers))[:min(len(servers), Sampled)] {
		chosen = append(chosen, servers[i])
	}
	answered := 0
	for a := range c.AskAll(ctx, chosen, &message.Ping{}) {
		if a.Reached() {
			answered++
		}
		if 2*answered > len(chosen) {
			return true
		}
	}
	return len(chosen) == 0
}

// Poll asks the council something that it can answer at once, and returns the
// answers that are not errors. If enough of them agree on the time for one to be
// honest, it tells the clock and reports true.
func (c *Client) Poll(ctx context.Context, r message.Request, clock *host.Clock) (answers []Answer, timed bool) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	roster, sent := c.network.Roster(), host.Steady()
	var witnesses []timebound.Sample
	for a := range c.AskAll(ctx, c.Council(), r) {
		if a.Err != nil {
			continue
		}
		witnesses = append(witnesses, timebound.Sample{Said: timebound.Exactly(a.Reply.Time), Sent: sent, Received: a.at})
		answers = append(answers, a)
		// Wait a little after a majority: liars can answer first, and so be half of it.
		if len(answers) == len(roster.Members)/2+1 {
			defer time.AfterFunc(pollLinger, cancel).Stop()
		}
	}
	return answers, clock.Sync(witnesses, roster.HonestAmong(), roster.Params.Slack())
}

// Council returns the members of the newest council.
func (c *Client) Council() []record.Peer {
	members := c.network.Roster().Members
	peers := make([]record.Peer, len(members))
	for i, m := range members {
		peers[i] = m.Peer
	}
	return peers
}
