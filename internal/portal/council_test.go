package portal_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/record/recordtest"
	"example.com/hopscotch/internal/rpc"
	"example.com/hopscotch/internal/server/directory"
)

// A council is one shared state behind several members, which seats whom a test
// tells it to and records what portals say.
type council struct {
	recordtest.Council

	mu      sync.Mutex
	tables  map[uint32]*keyspace.Table
	relays  map[record.Key]*enrolled
	log     []notice
	news    chan struct{} // closed and replaced when the log grows
	reports []report
	steady  []message.SteadyRelay // as member 1 was told
	stalled map[record.Key]bool   // as each portal last said
	copies  map[uint16]map[record.Hash]bool
	// lie may change what a member says of a relay.
	lie func(member uint16, s *message.Seated)
}

type enrolled struct {
	message.Event
	portal record.Key
	gone   bool
	homes  []uint32
	until  uint32 // if not 0, the last epoch that it is seated for
}

type notice struct {
	portal, relay record.Key
	probe         bool
}

type report struct {
	message.Event
	portal record.Key
	at     time.Time
}

func (c *council) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *council) notify(n notice) {
	c.log = append(c.log, n)
	close(c.news)
	c.news = make(chan struct{})
}

func (c *council) seat(relay record.Key, home uint32) {
	c.locked(func() {
		r := c.relays[relay]
		r.homes = append(r.homes, home)
		c.notify(notice{portal: r.portal, relay: relay})
	})
}

func (c *council) askProbe(portal, relay record.Key) {
	c.locked(func() { c.notify(notice{portal, relay, true}) })
}

// state returns a copy, which is zero for a stranger.
func (c *council) state(relay record.Key) (r enrolled) {
	c.locked(func() {
		if held := c.relays[relay]; held != nil {
			r = *held
		}
	})
	return r
}

func (c *council) reported(change message.Change) (list []report) {
	c.locked(func() {
		list = slices.DeleteFunc(slices.Clone(c.reports), func(r report) bool { return r.Change != change })
	})
	return list
}

func (c *council) answers() (list []message.SteadyRelay) {
	c.locked(func() { list = slices.Clone(c.steady) })
	return list
}

func (c *council) table(epoch uint32) *keyspace.Table {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.Params(); epoch > p.EpochAt(time.Now())+p.Ahead {
		return nil
	}
	if c.tables[epoch] == nil {
		c.tables[epoch] = c.Table(epoch, record.Replicas)
	}
	return c.tables[epoch]
}

func pass(home, epoch uint32) keyspace.Pass {
	return keyspace.Pass(recordtest.Seed("home %d in %d", home, epoch))
}

func (c *council) answerer(member uint16) rpc.Answerer {
	return func(ctx context.Context, _ netip.AddrPort, post *message.Post) message.Reply {
		var (
			signed message.Signed
			watch  message.Watch
			ask    message.AskGrants
			news   message.Report
			store  message.Store
			tag    message.AskTag
			steady message.Steady
		)
		recipient := c.Recipient(recordtest.MemberSeed(member).Signer().Key())
		switch {
		case post.Kind == message.KindPing:
			return message.Answer(nil)
		case post.Kind == message.KindJoin:
			return message.Answer(&message.Joined{})
		case post.Kind == message.KindStore && post.Decode(&store) == nil:
			c.locked(func() { c.copies[member][record.Digest(store.Registration)] = true })
			return message.Answer(&message.Stored{})
		case post.Decode(&signed) != nil:
		case signed.Verify(recipient, &watch) == nil:
			c.locked(func() { c.stalled[signed.From] = watch.Stalled })
			return message.Answer(c.watch(ctx, signed.From, watch.Cursor))
		case signed.Verify(recipient, &ask) == nil:
			return message.Answer(c.grants(member, &ask))
		case signed.Verify(recipient, &steady) == nil:
			if member == 1 {
				c.locked(func() { c.steady = append(c.steady, steady.Relays...) })
			}
			return message.Answer(nil)
		case signed.Verify(recipient, &tag) == nil:
			return message.Answer(c.evaluate(member, &tag))
		case signed.Verify(c.EraID(), &news) == nil:
			c.apply(signed.From, signed.Time, news.Events)
			return message.Answer(nil)
		}
		return directory.Answer(c.Network, c.table, post)
	}
}

func (c *council) evaluate(member uint16, q *message.AskTag) *message.TagPart {
	dealer := blstest.New(c.ID(), int(c.Roster().Threshold))
	return &message.TagPart{Sharing: dealer.Sharing(), Value: dealer.Share(member).SignBlinded(q.Blinded)}
}

func (c *council) watch(ctx context.Context, portal record.Key, cursor uint64) *message.Notices {
	for timeout := time.After(10 * time.Second); ; {
		c.mu.Lock()
		n, news := &message.Notices{Cursor: uint64(len(c.log)) + 1, All: cursor == 0}, c.news
		if n.All {
			for key, r := range c.relays {
				if r.portal == portal {
					n.Changed = append(n.Changed, key)
				}
			}
			cursor = n.Cursor
		}
		for _, e := range c.log[cursor-1:] {
			if e.portal == portal && e.probe {
				n.Probe = append(n.Probe, e.relay)
			} else if e.portal == portal {
				n.Changed = append(n.Changed, e.relay)
			}
		}
		c.mu.Unlock()
		if n.All || len(n.Changed)+len(n.Probe) > 0 {
			return n
		}
		select {
		case <-news:
		case <-timeout:
			return n
		case <-ctx.Done():
			return n
		}
	}
}

func (c *council) grants(member uint16, q *message.AskGrants) *message.Grants {
	c.mu.Lock()
	defer c.mu.Unlock()
	seed, p := recordtest.MemberSeed(member), c.Params()
	answer := &message.Grants{Height: uint64(len(c.log)), Relays: make([]message.Seated, len(q.Relays))}
	for i, key := range q.Relays {
		s, r := &answer.Relays[i], c.relays[key]
		if r == nil {
			continue
		}
		*s = message.Seated{Standing: message.Reserve, Portal: r.portal, Gone: r.gone, Locator: r.Locator}
		for _, home := range r.homes {
			s.Standing = message.Serving
			for epoch := q.First; epoch <= min(q.Last, p.EpochAt(time.Now())+p.Ahead) && (r.until == 0 || epoch <= r.until); epoch++ {
				g := record.Grant{
					Epoch: epoch, Region: pass(home, epoch).Region(), Term: 1,
					Relay: key, Commitment: r.Commitment, Operator: operator.Signer().Key(),
					Home: recordtest.Home(uint64(home)).Name(), Council: recordtest.Key(),
				}
				e := g.Endorse(c.ID(), member, seed.Signer())
				s.Grants = append(s.Grants, message.Endorsed{Grant: g, Endorsement: e})
			}
		}
		if c.lie != nil {
			c.lie(member, s)
		}
	}
	return answer
}

// apply believes every report, once, so that a test sees every mistake.
func (c *council) apply(portal record.Key, at time.Time, events []message.Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range events {
		if slices.ContainsFunc(c.reports, func(r report) bool { return r.Relay == e.Relay && r.Change == e.Change && r.at.Equal(at) }) {
			continue
		}
		c.reports = append(c.reports, report{e, portal, at})
		if c.relays[e.Relay] == nil && e.Change == message.Attached && c.inPrefix(e.Tags.Prefix) >= perPrefix {
			c.notify(notice{portal: portal, relay: e.Relay})
			continue
		}
		if c.relays[e.Relay] == nil {
			c.relays[e.Relay] = &enrolled{portal: portal}
		}
		switch r := c.relays[e.Relay]; e.Change {
		case message.Attached:
			c.notify(notice{portal: r.portal, relay: e.Relay})
			r.Event, r.portal, r.gone = e, portal, false
		default:
			r.gone = true
			c.notify(notice{portal: r.portal, relay: e.Relay}) // as the real one does, whoever reported it
		}
		c.notify(notice{portal: portal, relay: e.Relay})
	}
}

// perPrefix is the one limit on enrolment that this council keeps.
const perPrefix = 8

func (c *council) inPrefix(tag record.Hash) (n int) {
	for _, r := range c.relays {
		if r.Tags.Prefix == tag && !r.gone {
			n++
		}
	}
	return n
}
