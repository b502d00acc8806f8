package connect

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/hopscotch/client/internal/connect/machine"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/tunnel"
)

// checkInEvery is how often, in epochs, an identity in use tells the council so.
const checkInEvery = 28

// A Lookup is what one lookup, or one answer of the council, showed an identity.
type Lookup struct {
	Identity *wallet.Identity
	Epoch    *keyspace.Epoch // nil if it failed before it had the header
	Row      *keyspace.Row   // nil then too, and if Council is set
	Council  bool            // the relays came from the council, not from replicas
	Relays   []record.Relay
	Majority bool
	Bytes    int
	Took     time.Duration
	Err      error
}

// A Claim is the outcome of offering a voucher, or of checking in.
type Claim struct {
	Key      record.Key
	Voucher  *record.Voucher  // nil in a check-in
	From     *wallet.Identity // what a re-hop left
	Identity *wallet.Identity // nil if it failed
	Took     time.Duration
	Err      error
}

// ErrNoIdentity is the result of a lookup by a client that has never connected.
var ErrNoIdentity = errors.New("this client has no identity yet: connect first")

// Lookup makes one verified lookup. Unless a majority of replicas answered and
// there is a relay, Err is set; the relays that did verify are returned even so.
func (c *Client) Lookup(ctx context.Context) Lookup {
	w := c.snapshot()
	if w.Identity == nil {
		return Lookup{Err: ErrNoIdentity}
	}
	return c.lookup(ctx, w.Identity, nil, func(found []record.Relay) []wallet.Relay { return append(wallet.Remember(found), w.Relays...) })
}

// lookup gives early, if it is not nil, each relay that is worth dialling as soon
// as it has verified. If the council cannot say the time, a portal is asked: through
// the tunnel, or else through the relays that toDial gives, if that is not nil.
func (c *Client) lookup(ctx context.Context, id *wallet.Identity, early func([]record.Relay), toDial func([]record.Relay) []wallet.Relay) Lookup {
	start := time.Now()
	r, err := c.servers.Lookup(ctx, id, early)
	if r.Unsure && (c.hearTime(ctx, c.tunnel) || toDial != nil && c.dialForTime(ctx, toDial(r.Candidates))) {
		r, err = c.servers.Lookup(ctx, id, early)
	}
	l := Lookup{Identity: id, Row: r.Row, Relays: r.Relays, Majority: r.Majority, Bytes: r.Bytes, Took: time.Since(start), Err: err}
	if l.Row != nil {
		l.Epoch = l.Row.Epoch()
	}
	if c.cfg.OnLookup != nil {
		c.cfg.OnLookup(l)
	}
	return l
}

// hearTime takes one portal's word for the time. Its operator is in the roster, and
// has proved its key in the tunnel.
func (c *Client) hearTime(ctx context.Context, t *tunnel.Client) bool {
	if t.Status().State != tunnel.Up {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, c.patience())
	defer cancel()
	sent := host.Steady()
	said, err := t.Time(ctx)
	return err == nil && c.clock.Hear([]timebound.Witness{{Said: said, Sent: sent, Received: host.Steady()}}, 1, 0)
}

// dialForTime tries relays in turn, until the portal behind one has told the time.
func (c *Client) dialForTime(ctx context.Context, relays []wallet.Relay) (told bool) {
	for i := 0; i < len(relays) && !told; i++ {
		if conn, err := c.dialRelay(ctx, relays[i], 0, func(tunnel.Stage) {}); err == nil {
			t := tunnel.Over(conn)
			told = c.hearTime(ctx, t)
			t.Close()
		}
	}
	return told
}

// found gives the machine an identity's relays, unless the client has moved since.
func (c *Client) found(id *wallet.Identity, relays []record.Relay, all bool) {
	c.update(func() {
		if c.wallet.Identity.Seed == id.Seed {
			c.step(machine.Found{Relays: wallet.Remember(relays), All: all})
		}
	})
}

// claim makes a claim, and shows its outcome to whoever audits the client.
func (c *Client) claim(ctx context.Context, claim discover.Claim) (discover.Answer, error) {
	start := time.Now()
	answer, err := c.servers.Claim(ctx, claim)
	seen := Claim{Identity: answer.Identity, Took: time.Since(start), Err: err}
	if claim.Offer != nil {
		seen.Key, seen.Voucher, seen.From = claim.Offer.Voucher.Key, &claim.Offer.Voucher, claim.Identity
	} else {
		seen.Key = claim.Identity.Seed.Signer().Key()
	}
	mayHaveGivenHome := claim.Complaint == nil || claim.Offer != nil && (answer.Identity != nil || err != nil)
	if mayHaveGivenHome && c.cfg.OnClaim != nil {
		c.cfg.OnClaim(seen)
	}
	if len(answer.Relays) > 0 && c.cfg.OnLookup != nil {
		c.cfg.OnLookup(Lookup{Identity: cmp.Or(answer.Identity, claim.Identity), Epoch: answer.Epoch, Council: true, Relays: answer.Relays})
	}
	return answer, err
}

// doChores does a connected client's chores, at least once an epoch, so that it is never
// more than one round trip from a lookup, and hears of new gateways and removed operators.
func (c *Client) doChores() {
	var backoff machine.Backoff
	c.await(c.ctx, c.up)
	// The first wait keeps chores away from the first bytes that someone is waiting
	// for. They share one stream, so a lost segment of either holds up both.
	wait := max(2*time.Second, 8*c.servers.Line().RTT()) + rand.N(3*time.Second)
	for host.Sleep(c.ctx, wait) && c.await(c.ctx, c.up) == nil {
		if f := failure(c.chores()); f != nil {
			wait = 10 * backoff.After(f.RetryAfter, rand.Int64N)
			continue
		}
		params := c.servers.Network().Params()
		wait = params.End(c.servers.Epoch()).Sub(c.clock.Now()) + rand.N(params.Epoch/2)
		backoff, wait = machine.Backoff{}, min(wait, time.Hour+rand.N(time.Hour))
	}
}

func (c *Client) chores() error {
	id := c.snapshot().Identity
	c.hearTime(c.ctx, c.tunnel)
	l := c.lookup(c.ctx, id, nil, nil)
	if c.servers.Epoch() >= id.CheckedIn+checkInEvery {
		answer, err := c.claim(c.ctx, discover.Claim{Identity: id})
		c.update(func() {
			if err == nil && c.wallet.Identity.Seed == id.Seed {
				c.wallet.Identity = answer.Identity
			}
		})
	}
	err := c.servers.Prefetch(c.ctx, id)
	c.tunnel.Forget(c.servers.Network().Removed)
	c.found(id, l.Relays, l.Majority)
	c.save()
	return errors.Join(l.Err, err)
}
