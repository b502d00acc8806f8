package parking

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

// A cdn has few connections to a gateway, on a fake clock. Beyond them it refuses, or queues.
type cdn struct {
	*testing.T
	lot    *Lot
	conns  chan struct{}
	queues bool
	tasks  sync.WaitGroup

	asked, jobs, parked, requests atomic.Int64
}

func encode(r message.Reply) []byte { return wire.Marshal(&r) }

func withCDN(t *testing.T, conns int, queues bool, test func(*cdn)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cdn{T: t, conns: make(chan struct{}, conns), queues: queues}
		c.lot = New(t.Context(), encode, func() { c.parked.Add(1) }, metrics.New().ExpectedPanics("gateway", slog.New(slog.DiscardHandler)))
		t.Cleanup(c.tasks.Wait)
		test(c)
	})
}

const toClient, toGateway = 40 * time.Millisecond, 10 * time.Millisecond

// post has the gateway echo the request's body, after takes.
func (c *cdn) post(body []byte, takes time.Duration) ([]byte, error) {
	ctx := c.Context()
	c.requests.Add(1)
	host.Sleep(ctx, toClient+rand.N(toClient/4))
	defer host.Sleep(ctx, toClient)
	select {
	case c.conns <- struct{}{}:
	default:
		if !c.queues {
			return nil, &gatewayhttp.BusyError{}
		}
		c.conns <- struct{}{}
	}
	defer func() { <-c.conns }()
	host.Sleep(ctx, toGateway)
	defer host.Sleep(ctx, toGateway)
	req := new(message.RawRequest)
	if err := wire.Unmarshal(body, req); err != nil {
		return nil, err
	}
	return c.lot.Serve(ctx, netip.MustParseAddr("192.0.2.1"), nil, req, func(ctx context.Context) []byte {
		c.jobs.Add(1)
		host.Sleep(ctx, takes)
		return encode(message.Reply{Body: req.Body})
	}), nil
}

// ask repeats a refused request each second, and returns how much longer than takes the reply took.
func (c *cdn) ask(kind message.Kind, takes time.Duration) (late time.Duration) {
	began, own := time.Now(), fmt.Append(nil, c.asked.Add(1))
	body := wire.Marshal(&message.RawRequest{Kind: kind, Body: own})
	for c.Context().Err() == nil && time.Since(began) < time.Minute {
		b, err := gatewayhttp.Claiming(c.Context(), body, message.MaxDeadline, func(body []byte, _ time.Duration) ([]byte, error) { return c.post(body, takes) })
		var reply message.Reply
		if err == nil && wire.Unmarshal(b, &reply) == nil && reply.Status == message.OK {
			if !bytes.Equal(reply.Body, own) {
				c.Errorf("request %s got the reply to %s", own, reply.Body)
			}
			break
		}
		host.Sleep(c.Context(), time.Second-rand.N(time.Second/4))
	}
	return time.Since(began) - takes
}

// portals keep a request each open, until the test ends.
func (c *cdn) portals(n int) {
	for range n {
		c.tasks.Go(func() {
			for host.Sleep(c.Context(), rand.N(5*time.Second)); c.Context().Err() == nil; {
				c.ask(message.KindCollect, 5*time.Second)
			}
		})
	}
	time.Sleep(20 * time.Second)
}

// wave has people ask within two seconds what those who are cut off do. It returns by how much each was delayed, in order.
func (c *cdn) wave(people int) []time.Duration {
	late := make([]time.Duration, people)
	var all sync.WaitGroup
	for i := range people {
		all.Go(func() {
			time.Sleep(rand.N(2 * time.Second))
			late[i] = c.ask(message.KindPing, 0) + c.ask(message.KindBatch, 50*time.Millisecond) +
				c.ask(message.KindBatch, 4*time.Second) + c.ask(message.KindBatch, 300*time.Millisecond)
		})
	}
	all.Wait()
	slices.Sort(late)
	return late
}

func TestPortalsAndAWaveAreServedThroughFewConnections(t *testing.T) {
	tier.Slow(t)
	for _, size := range []struct{ conns, portals, people int }{{16, 1, 48}, {16, 16, 20}, {16, 32, 20}, {200, 48, 1000}} {
		for _, queues := range []bool{false, true} {
			t.Run(fmt.Sprint(size, queues), func(t *testing.T) {
				withCDN(t, size.conns, queues, func(c *cdn) {
					c.portals(size.portals)
					late := c.wave(size.people)
					median, slowest := late[len(late)/2], slices.Max(late)
					t.Log(median, slowest, c.asked.Load(), c.requests.Load())
					if median > 4*time.Second || slowest > 15*time.Second {
						t.Errorf("four requests were %v late at the median, and %v at most", median, slowest)
					}
					if c.jobs.Load() > c.asked.Load() {
						t.Errorf("%d requests were worked on %d times", c.asked.Load(), c.jobs.Load())
					}
				})
			})
		}
	}
}

func TestAFrontWithNoLimitCostsFewClaims(t *testing.T) {
	tier.Slow(t)
	withCDN(t, 1<<14, false, func(c *cdn) {
		c.tasks.Go(func() {
			for host.Sleep(c.Context(), time.Duration(rand.ExpFloat64()*float64(time.Second/6))) {
				c.tasks.Go(func() { c.ask(message.KindBatch, 100*time.Millisecond) })
			}
		})
		c.portals(48)
		c.parked.Store(0)
		time.Sleep(5 * time.Minute)
		calm := c.parked.Swap(0)
		const people = 3000
		late := c.wave(people)
		t.Log(calm, c.parked.Load(), late[people/2], late[people*99/100], slices.Max(late))
		if calm > 2400 || c.parked.Load() > people || slices.Max(late) > 1500*time.Millisecond {
			t.Errorf("%d claims in five calm minutes, and %d in a wave, whose slowest was %v late", calm, c.parked.Load(), slices.Max(late))
		}
	})
}

// parkOne returns the claim for a job that it has parked.
func (c *cdn) parkOne(job Job) (claim *message.RawRequest, ok bool) { return c.parkFor("", job) }

func (c *cdn) parkFor(sender string, job Job) (claim *message.RawRequest, ok bool) {
	wanted := make(chan struct{})
	close(wanted)
	ctx, cancel := context.WithTimeout(c.Context(), time.Millisecond)
	defer cancel()
	reply, parked := c.lot.await(ctx, c.lot.start(netip.Addr{}, quota.Owner{sender}, job), wanted)
	if !parked {
		return nil, false
	}
	return message.Encode(message.ClaimIn(reply)), true
}

func (c *cdn) isLost(claim *message.RawRequest) bool {
	return bytes.Equal(c.lot.Serve(c.Context(), netip.Addr{}, nil, claim, nil), c.lot.lost())
}

func replyOf(size int) Job {
	reply := make([]byte, size)
	return func(ctx context.Context) []byte {
		host.Sleep(ctx, time.Second)
		return reply
	}
}

func TestAClaimIsGoodOnceAndForAWhile(t *testing.T) {
	withCDN(t, 1, false, func(c *cdn) {
		claim, _ := c.parkOne(replyOf(1))
		if c.isLost(claim) || !c.isLost(claim) {
			t.Error("it was not good just once")
		}
		var ended atomic.Bool
		claim, _ = c.parkOne(func(ctx context.Context) []byte {
			<-ctx.Done()
			ended.Store(true)
			return []byte{1}
		})
		time.Sleep(keep + time.Millisecond)
		if !ended.Load() || !c.isLost(claim) {
			t.Error("work that nobody claimed was kept")
		}
		claim, _ = c.parkOne(func(context.Context) []byte {
			time.Sleep(time.Second)
			panic("a bug")
		})
		if !c.isLost(claim) || !c.isLost(&message.RawRequest{Kind: message.KindClaim}) {
			t.Error("a failed job, or a malformed claim, had a reply")
		}
	})
}

func TestWhatIsParkedIsBounded(t *testing.T) {
	withCDN(t, 1, false, func(c *cdn) {
		const size = 1 << 20
		var claims []*message.RawRequest
		job := replyOf(size)
		for range maxParked + 10 {
			if claim, ok := c.parkOne(job); ok {
				claims = append(claims, claim)
			}
		}
		time.Sleep(2 * time.Second)
		parked, held := len(claims), c.lot.places.Held()
		kept := len(slices.DeleteFunc(claims, c.isLost))
		if parked != maxParked || kept == 0 || kept*size > maxParked*placeSize || held != int64(kept*(1+size/placeSize)) || c.lot.places.Held() != 0 {
			t.Errorf("%d were parked, %d replies were kept in %d places, and %d places are left", parked, kept, held, c.lot.places.Held())
		}
	})
}

func TestAGatewayThatOnlyParksHoldsNobodyLonger(t *testing.T) {
	for _, refusal := range []error{nil, &gatewayhttp.BusyError{}} {
		synctest.Test(t, func(t *testing.T) {
			began, sent := time.Now(), 0
			_, err := gatewayhttp.Claiming(t.Context(), nil, 5*time.Second, func([]byte, time.Duration) ([]byte, error) {
				sent++
				if sent > 1 && refusal != nil {
					return nil, refusal
				}
				return encode(message.Parked(message.Claim{})), nil
			})
			if !errors.Is(err, refusal) || time.Since(began) > 6*time.Second || sent > 27 {
				t.Errorf("%v after %d requests in %v", err, sent, time.Since(began))
			}
		})
	}
}

// On a line that freezes, a claim needs a new connection: three round trips after the request was parked, and more after a loss.
func TestAClaimOnASlowLineThatFreezesFindsItsReply(t *testing.T) {
	for _, rtt := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second} {
		for _, losses := range []time.Duration{0, 3 * time.Second, 7 * time.Second} {
			withCDN(t, 1, false, func(c *cdn) {
				claim, _ := c.parkOne(replyOf(1))
				time.Sleep(400*time.Millisecond + 3*rtt + losses)
				if c.isLost(claim) {
					t.Errorf("with a round trip of %v, and %v for losses, it came too late", rtt, losses)
				}
			})
		}
	}
}

func TestAStrangerWhoNeverClaimsCostsNobodyElseAReply(t *testing.T) {
	for _, size := range []int{1, 2 << 10, 32 << 10} {
		withCDN(t, 1, false, func(c *cdn) {
			const ownSize = 20 << 10
			job := replyOf(size)
			slow := func(ctx context.Context) []byte {
				host.Sleep(ctx, time.Second)
				return replyOf(ownSize)(ctx)
			}
			before, _ := c.parkFor("a person", slow)
			for range maxParked {
				c.parkFor("a stranger", job)
			}
			time.Sleep(1500 * time.Millisecond)
			after, parked := c.parkFor("another", replyOf(ownSize))
			time.Sleep(1500 * time.Millisecond)
			if c.isLost(before) || !parked || c.isLost(after) {
				t.Errorf("its replies of %d bytes took the others' room", size)
			}
		})
	}
}
