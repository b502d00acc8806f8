// Package hostile is the censor's nodes, gateways and junk. Its nodes and
// gateways are the shipped ones with a liar in front, so they know all that an
// honest one would, and hold their places like one.
package hostile

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Conduct says how a hostile member behaves.
type Conduct struct {
	Behaviours []scenario.Behaviour // it draws one for each request
	Wake       time.Time            // until then it only records
	Seed       int64
	// Saw, if not nil, is shown each request and honest reply, as plain as
	// the member can make them.
	Saw func(plaintext []byte)
	// Loot, if not nil, returns registrations of the censor's relays. Without
	// any, a node injects genuine registrations from other regions.
	Loot func() [][]byte
}

// Never is the delay of a dropped request: longer than any caller waits.
const Never = message.MaxDeadline + 2*time.Second

// stall is just short of how long a client waits for one round.
const stall = 1900 * time.Millisecond

// longestHint is more than any honest server would ask for.
const longestHint = 24 * time.Hour

// dice makes one member's random choices. It is safe for concurrent use.
type dice struct {
	mu   sync.Mutex
	rand *rand.Rand
}

func newDice(seed int64) *dice { return &dice{rand: rand.New(rand.NewPCG(uint64(seed), 0))} }

func (d *dice) roll(n int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rand.IntN(n)
}

// garble returns a copy of b with one bit changed.
func (d *dice) garble(b []byte) []byte {
	b = append([]byte(nil), b...)
	if len(b) > 0 {
		b[d.roll(len(b))] ^= 1 << d.roll(8)
	}
	return b
}

func (d *dice) bytes(n int) []byte {
	b := make([]byte, n)
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range b {
		b[i] = byte(d.rand.Uint32())
	}
	return b
}

func (c Conduct) draw(d *dice, now time.Time) scenario.Behaviour {
	if len(c.Behaviours) == 0 || now.Before(c.Wake) {
		return scenario.Record
	}
	return c.Behaviours[d.roll(len(c.Behaviours))]
}

func (c Conduct) see(plaintext []byte) {
	if c.Saw != nil {
		c.Saw(plaintext)
	}
}

func sleep(ctx context.Context, d time.Duration) {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
}

// RunNode runs a hostile node until ctx ends.
func RunNode(ctx context.Context, cfg node.Config, c Conduct) error {
	liar := NewLiar(c, cfg.Network.Params())
	cfg.Wrap = func(honest rpc.Answerer) rpc.Answerer {
		return func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
			reply, delay := liar.Answer(req, time.Now(), func() message.Reply { return honest(ctx, from, req) })
			sleep(ctx, delay)
			return reply
		}
	}
	return node.Run(ctx, cfg)
}

// RunGateway runs a hostile gateway until ctx ends.
func RunGateway(ctx context.Context, cfg gateway.Config, c Conduct) error {
	cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
		return (&meddler{Conduct: c, params: cfg.Network.Params(), dice: newDice(c.Seed), honest: honest, old: make(map[message.Kind]message.Reply)}).answer
	}
	return gateway.Run(ctx, cfg)
}
