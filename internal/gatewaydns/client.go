package gatewaydns

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// Queries a second. The rate falls by half when they go unanswered, and rises slowly while they do not.
	minRate, firstRate, maxRate rate.Limit = 3, 10, 30
	// window is how many queries of one exchange may be open.
	window = 6
	// A query is sent at most tries times. Each is given firstTimeout more than the last.
	tries, firstTimeout = 4, time.Second
	// copyAfter is by how much a query is overdue when its copy is sent. A gateway holds one for less.
	copyAfter = 300 * time.Millisecond
	// pollEvery is the least time between questions for a reply that is not ready.
	pollEvery = 250 * time.Millisecond
)

// These name no query, since that would show the zone.
var (
	ErrDropped    = errors.New("the gateway dropped a request that was sent by DNS")
	errUnanswered = errors.New("the resolver brings no answer from the gateway")
	errTooLong    = errors.New("the message is too long for DNS")
)

// A Channel is one person's use of a resolver. It is safe for concurrent use.
type Channel struct {
	lookup  func(ctx context.Context, name string) ([]string, error)
	network record.Hash
	pace    *rate.Limiter

	mu        sync.Mutex
	slowed    time.Time
	roundTrip time.Duration
	cookies   map[string]Cookie // by zone
}

// NewChannel returns a Channel to a network's gateways. Lookup is like net.Resolver.LookupTXT.
func NewChannel(network record.Hash, lookup func(context.Context, string) ([]string, error)) *Channel {
	return &Channel{lookup: lookup, network: network, pace: rate.NewLimiter(firstRate, 2), roundTrip: firstTimeout, cookies: map[string]Cookie{}}
}

// Post sends an encoded request, and returns the encoded reply. Work is the longest that the gateway should take over it.
func (c *Channel) Post(ctx context.Context, to record.Zone, body []byte, work time.Duration) ([]byte, error) {
	sealed, secrets, err := to.Box.Seal(c.network, SealLabel, body)
	if err != nil {
		return nil, err
	}
	e := exchange{c, to.Name, rand.Uint64()}
	first, err := e.send(ctx, sealed)
	for until := time.Now().Add(work + tries*firstTimeout); err == nil && first.State == Pending; {
		if time.Now().After(until) {
			return nil, errUnanswered
		}
		next := time.Now().Add(pollEvery)
		if first, err = e.ask(ctx, Query{}); first.State == Pending {
			host.Sleep(ctx, time.Until(next))
		}
	}
	if err == nil {
		sealed, err = e.receive(ctx, first)
	}
	if err != nil {
		return nil, err
	}
	return message.ReplyCipher(secrets).Open(nil, nil, sealed, nil)
}

// An exchange is one request and its reply.
type exchange struct {
	*Channel
	zone string
	id   uint64
}

// send returns the first piece of the reply, if that was ready in time.
func (e exchange) send(ctx context.Context, request []byte) (first Answer, err error) {
	parts := slices.Collect(slices.Chunk(request, room(e.zone)-queryHead))
	if len(parts) > math.MaxUint8 {
		return first, errTooLong
	}
	answers, err := e.askAll(ctx, len(parts), func(i int) Query { return Query{Index: uint8(i), Parts: uint8(len(parts)), Part: parts[i]} })
	if i := slices.IndexFunc(answers, func(a Answer) bool { return a.State == Ready }); i >= 0 {
		first = answers[i]
	}
	return first, err
}

// receive returns the whole reply.
func (e exchange) receive(ctx context.Context, first Answer) ([]byte, error) {
	if first.Size > MaxReply {
		return nil, errTooLong
	}
	reply := first.Piece
	answers, err := e.askAll(ctx, (int(first.Size)-1)/PieceSize, func(i int) Query { return Query{Offset: uint32(i+1) * PieceSize} })
	for _, a := range answers {
		reply = append(reply, a.Piece...)
	}
	return reply, err
}

func (e exchange) askAll(ctx context.Context, count int, query func(int) Query) ([]Answer, error) {
	answers := make([]Answer, count)
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(window)
	for i := range answers {
		all.Go(func() (err error) {
			answers[i], err = e.ask(ctx, query(i))
			return err
		})
	}
	return answers, all.Wait()
}

// ask repeats a query until it is answered. Until the gateway has given a cookie it shows a wrong one, which
// sends the resolver to TCP. Every second try asks for a new one, in case the resolver cannot go there.
// If even that one fails, the resolver seems to have many addresses too, and the query is sent OnCredit.
func (e exchange) ask(ctx context.Context, q Query) (Answer, error) {
	for try := range time.Duration(tries) {
		e.mu.Lock()
		q.Cookie = cmp.Or(e.cookies[e.zone], Cookie{1})
		e.mu.Unlock()
		if try == 1 || try%2 == 1 && q.Cookie != OnCredit {
			q.Cookie = Cookie{}
		}
		a, err := e.askInTurn(ctx, q, (try+1)*firstTimeout)
		if err == nil && a.State == Unproved {
			copy(q.Cookie[:], a.Piece)
			if a, err = e.askInTurn(ctx, q, (try+1)*firstTimeout); err == errUnanswered {
				q.Cookie = OnCredit
			}
			e.mu.Lock()
			e.cookies[e.zone] = q.Cookie
			e.mu.Unlock()
		}
		if a.State == Dropped {
			return a, ErrDropped
		} else if err != errUnanswered && a.State != Unproved {
			return a, err
		}
	}
	return Answer{}, errUnanswered
}

// askInTurn keeps to the rate. It sends one copy of a query that is overdue, so that
// a lost one costs no more time than a lost packet of TCP, by which clients judge their line.
func (e exchange) askInTurn(ctx context.Context, q Query, timeout time.Duration) (Answer, error) {
	if err := e.pace.Wait(ctx); err != nil {
		return Answer{}, err
	}
	either, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sent, answers := time.Now(), make(chan Answer, 2)
	send := func(q Query) {
		began := time.Now()
		q.Exchange, q.Nonce = e.id, uint16(rand.Uint32())
		if a, ok := e.askOnce(either, q); ok {
			e.noteRoundTrip(time.Since(began))
			answers <- a
		}
	}
	go send(q)
	go func() {
		if host.Sleep(either, e.overdue()) {
			e.pace.Reserve() // The next query waits for it.
			send(q)
		}
	}()
	select {
	case a := <-answers:
		e.adapt(sent, true)
		return a, nil
	case <-either.Done(): // A failure takes the whole timeout, since a resolver may refuse at once what is over its limit.
	}
	if ctx.Err() != nil {
		return Answer{}, ctx.Err()
	}
	e.adapt(sent, false)
	return Answer{}, errUnanswered
}

func (e exchange) askOnce(ctx context.Context, q Query) (a Answer, ok bool) {
	texts, _ := e.lookup(ctx, q.Name(e.zone))
	ok = len(texts) == 1 && wire.Unmarshal([]byte(texts[0]), &a) == nil
	return a, ok
}

// noteRoundTrip lowers the estimate at once, and raises it slowly, since a gateway holds some answers back.
func (c *Channel) noteRoundTrip(took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roundTrip = min(took, c.roundTrip+(took-c.roundTrip)/8)
}

func (c *Channel) overdue() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.roundTrip + copyAfter
}

// adapt changes the rate after a query. Of those that are lost together, only one counts.
func (c *Channel) adapt(sent time.Time, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := c.pace.Limit(); answered {
		c.pace.SetLimit(min(maxRate, now+0.5/now))
	} else if sent.After(c.slowed) {
		c.slowed = time.Now()
		c.pace.SetLimit(max(minRate, now/2))
	}
}
