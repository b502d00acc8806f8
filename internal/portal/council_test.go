package portal_test

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/rpc"
)

// A council is one shared state behind several members, which seats whom a test
// tells it to and records what portals say.
type council struct {
	reached time.Time // as the last poll said
	recordtest.Council
	ahead atomic.Int64 // how far its time has jumped

	mu                sync.Mutex
	tables            map[uint32]*placement.Table
	relays            map[record.Key]*enrolled
	log               []change // at each height, from 2
	news              host.Notifier
	reports           []report
	facts             map[record.Key]fact.Fact // the newest that member 1 was given
	stalled, strained map[record.Key]bool      // as each portal last said
	copies            map[uint16]map[record.Hash][]byte
	// lie may change a member's answer to a poll.
	lie        func(member uint16, c *control.Changes)
	asked      map[line][]record.Key
	enrollers  control.Enrollers
	full       bool // it enrols no more relays
	undeciding bool // it answers polls, but applies no events
}

type enrolled struct {
	control.Event
	portal record.Key
	gone   bool
	homes  []uint32
	seat   uint8
	shared time.Time // until when other relays may have leases in its homes
	until  uint32    // if not 0, the last epoch that it is seated for
}

type line struct {
	member uint16
	portal record.Key
}

// alive stands for a fact that a relay is serving, among the changes that are recorded.
const alive control.Change = 255

type report struct {
	control.Event
	portal record.Key
	at     time.Time
}

func (c *council) now() time.Time { return time.Now().Add(time.Duration(c.ahead.Load())) }

func (c *council) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// A change is told to some portals.
type change struct {
	relay   record.Key
	portals []record.Key
}

// notify tells a relay's portal, and any others.
func (c *council) notify(relay record.Key, portals ...record.Key) {
	if r := c.relays[relay]; r != nil {
		portals = append(portals, r.portal)
	}
	c.log = append(c.log, change{relay, portals})
	c.news.Notify()
}

func (c *council) seat(relay record.Key, home uint32) {
	c.locked(func() {
		r := c.relays[relay]
		r.homes = append(r.homes, home)
		c.notify(relay)
	})
}

func (c *council) askProbe(portal, relay record.Key) {
	c.locked(func() {
		for _, m := range c.Roster().Members {
			if to := (line{m.ID, portal}); !slices.Contains(c.asked[to], relay) {
				c.asked[to] = append(c.asked[to], relay)
			}
		}
		c.news.Notify()
	})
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

func (c *council) reported(change control.Change) (list []report) {
	c.locked(func() {
		list = slices.DeleteFunc(slices.Clone(c.reports), func(r report) bool { return r.Change != change })
	})
	return list
}

// lost returns the reports that would give a home a successor, though its relay did not withdraw.
func (c *council) lost() []report {
	return slices.Concat(c.reported(control.Gone), c.reported(control.GivenUp), c.reported(control.Spent))
}

func (c *council) table(epoch uint32) *placement.Table {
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

func regionSecret(home, epoch uint32) keyspace.RegionSecret {
	return keyspace.RegionSecret(recordtest.Seed("home %d in %d", home, epoch))
}

func (c *council) answerer(member uint16) rpc.Answerer {
	return func(ctx context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		var (
			signed   control.Signed
			poll     control.Poll
			news     control.Report
			tag      control.AskTag
			enroller control.AskEnrollers
			guests   control.Guests
			sole     control.AskSole
			copies   control.AskCopies
			private  message.PrivateRequest
		)
		recipient := c.Recipient(recordtest.MemberSeed(member).Signer().Key())
		switch {
		case req.Kind == message.KindPing:
			return message.Answer(nil)
		case req.Kind == message.KindJoin:
			return message.Answer(&control.Joined{})
		case req.Decode(&signed) != nil:
		case signed.Verify(c.ID(), &copies) == nil:
			c.mu.Lock()
			defer c.mu.Unlock()
			return message.Answer(&control.Copies{Records: slices.Collect(maps.Values(c.copies[member]))})
		case signed.Verify(recipient, &enroller) == nil:
			return message.Answer(&control.KnownEnrollers{Enrollers: *c.exchange(enroller.Own)})
		case signed.Verify(recipient, &guests) == nil:
			return message.Answer(c.guests(line{member, signed.From}, guests))
		case signed.Verify(recipient, &poll) == nil:
			return message.Answer(c.poll(ctx, line{member, signed.From}, &poll))
		case signed.Verify(c.ID(), &sole) == nil:
			return message.Answer(c.sole(member, &sole))
		case signed.Verify(recipient, &tag) == nil:
			return message.Answer(c.evaluate(member, &tag))
		case signed.Verify(recipient, &private) == nil:
			if t := c.table(private.Epoch); t != nil {
				g := private.Grant(t.Header().Beacon)
				return message.Answer(new(g.Endorse(c.ID(), member, recordtest.MemberSeed(member).Signer())))
			}
		case signed.Verify(recipient, &news) == nil:
			c.report(member, &signed, &news)
			return message.Answer(nil)
		}
		return directory.Answer(c.Network, c.table, req)
	}
}

// exchange answers with the true enrollers, each after a newer forgery.
func (c *council) exchange(enroller control.Enroller) *control.Enrollers {
	c.mu.Lock()
	defer c.mu.Unlock()
	forged := enroller
	forged.Addr, forged.Time = netip.MustParseAddrPort(echoAddr), enroller.Time.Add(time.Hour)
	c.enrollers = append(slices.DeleteFunc(c.enrollers, func(d control.Enroller) bool { return d.Portal == enroller.Portal }), forged, enroller)
	return new(slices.Clone(c.enrollers))
}

func (c *council) evaluate(member uint16, q *control.AskTag) *control.TagPart {
	dealer := blstest.New(c.ID(), int(c.Roster().Threshold))
	return &control.TagPart{Sharing: dealer.Sharing(), Value: dealer.Share(member).SignBlinded(q.Blinded)}
}

func (c *council) poll(ctx context.Context, from line, q *control.Poll) *control.Changes {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reached = q.Reached
	if news := c.news.Next(); q.Since > uint64(len(c.log)) && len(c.asked[from]) == 0 {
		c.mu.Unlock()
		host.Await(ctx, control.MaxPollWait, news, nil)
		c.mu.Lock()
	}
	changed := func(since uint64) []record.Key {
		if since == 0 {
			return slices.DeleteFunc(slices.Collect(maps.Keys(c.relays)), func(key record.Key) bool { return c.relays[key].portal != from.portal })
		}
		var keys []record.Key
		for _, change := range c.log[since-1:] {
			if slices.Contains(change.portals, from.portal) {
				keys = append(keys, change.relay)
			}
		}
		return keys
	}
	answer := &control.Changes{Height: uint64(len(c.log)) + 1, All: q.Since == 0}
	for _, key := range c.asked[from] {
		answer.Asked = append(answer.Asked, control.Asked{Relay: key})
	}
	for _, r := range c.relays {
		if !r.gone && r.portal != from.portal {
			answer.Elsewhere++
		}
	}
	delete(c.asked, from)
	for _, key := range changed(q.Since) {
		answer.Relays = append(answer.Relays, c.status(from.portal, key))
	}
	for _, cursor := range q.Epochs {
		if p := c.Params(); cursor.Epoch <= p.EpochAt(time.Now())+p.Ahead {
			grants := control.Grants{Epoch: cursor.Epoch, All: cursor.Since == 0, Relays: changed(cursor.Since)}
			for _, key := range grants.Relays {
				grants.Endorsed = append(grants.Endorsed, c.endorse(from, key, cursor.Epoch)...)
			}
			answer.Grants = append(answer.Grants, grants)
		}
	}
	if c.lie != nil {
		c.lie(from.member, answer)
	}
	return answer
}

func (c *council) guests(from line, keys control.Guests) *control.Statuses {
	c.mu.Lock()
	defer c.mu.Unlock()
	var answer control.Changes
	for _, key := range keys {
		answer.Relays = append(answer.Relays, c.status(from.portal, key))
	}
	if c.lie != nil {
		c.lie(from.member, &answer)
	}
	return new(control.Statuses(answer.Relays))
}

func (c *council) status(portal, key record.Key) control.RelayStatus {
	s := control.RelayStatus{Relay: key}
	if r := c.relays[key]; r != nil {
		s.State, s.Gone, s.Here = message.Reserve, r.gone, r.portal == portal
		s.Attachment, s.ContactBackup, s.MaxClients = r.Attachment, r.ContactBackup, r.MaxClients
		if len(r.homes) > 0 {
			s.State = message.Serving
		}
	}
	return s
}

func (c *council) endorse(from line, key record.Key, epoch uint32) (endorsed []control.Endorsed) {
	r := c.relays[key]
	if r == nil || r.gone || r.portal != from.portal || r.until != 0 && epoch > r.until {
		return nil
	}
	for _, home := range r.homes {
		g := record.Grant{
			Epoch: epoch, Region: regionSecret(home, epoch).Region(), Seat: r.seat, Term: 1 + uint32(r.seat),
			Relay: key, Commitment: r.Commitment, Operator: operator.Signer().Key(),
			Home: recordtest.Home(uint64(home)).Name(), Council: recordtest.Key(),
		}
		endorsed = append(endorsed, control.Endorsed{Grant: g, Endorsement: g.Endorse(c.ID(), from.member, recordtest.MemberSeed(from.member).Signer())})
	}
	return endorsed
}

// sole answers truly, but for one member fewer than a threshold, who say yes to everything.
func (c *council) sole(member uint16, q *control.AskSole) *control.Sole {
	c.mu.Lock()
	defer c.mu.Unlock()
	var answer control.Sole
	for _, g := range q.Grants {
		r := c.relays[g.Relay]
		granted := r != nil && slices.ContainsFunc(c.endorse(line{member, r.portal}, g.Relay, g.Epoch), func(e control.Endorsed) bool { return e.Grant == g })
		answer = append(answer, granted && !time.Now().Before(r.shared) || int(member) < int(c.Roster().Threshold))
	}
	return &answer
}

func (c *council) report(member uint16, signed *control.Signed, q *control.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stalled[signed.From], c.strained[signed.From] = q.Stalled, q.Strained
	for _, raw := range q.Registrations {
		if wire.Unmarshal(raw, new(control.Escrow)) != nil {
			c.copies[member][record.Digest(raw)] = raw
		}
	}
	for _, said := range q.Facts {
		if member != 1 {
			break
		}
		f, err := said.Verify(c.Network, said.Claim.Relay, operator.Signer().Key())
		if c.facts[f.Relay()] = f; err == nil && f.State() == fact.Serving {
			c.reports = append(c.reports, report{control.Event{Change: alive, Relay: f.Relay()}, signed.From, signed.Time})
		}
	}
	if events := new(control.Events); q.Events != nil && !c.undeciding && q.Events.Verify(c.EraID(), events) == nil {
		c.apply(q.Events.From, q.Events.Time, *events)
	}
}

// apply believes every event, once, so that a test sees every mistake.
func (c *council) apply(portal record.Key, at time.Time, events control.Events) {
	for _, e := range events {
		if slices.ContainsFunc(c.reports, func(r report) bool { return r.Relay == e.Relay && r.Change == e.Change && r.at.Equal(at) }) {
			continue
		}
		c.reports = append(c.reports, report{e, portal, at})
		c.notify(e.Relay, portal)
		if c.relays[e.Relay] == nil {
			if e.Change == control.Attached && (c.full || c.inPrefix(e.Tags.Prefix) >= perPrefix) {
				continue
			}
			c.relays[e.Relay] = &enrolled{portal: portal}
		}
		if r := c.relays[e.Relay]; e.Change == control.Attached {
			r.Event, r.portal, r.gone = e, portal, false
		} else if e.Change != control.PortClosed || len(r.homes) == 0 {
			r.gone = true
		}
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

// Two members of four are too few to grant a seat, and the other two are too few to find the portal silent.
func TestAPortalBelowTheThresholdIsCountedSilent(t *testing.T) {
	for name, lost := range map[string]int{"control, it reaches three": 1, "it reaches two": 2} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				portal := w.portals[0]
				w.enrol(w.newRelay(1))
				stalled := func() (is bool) {
					w.council.locked(func() { is = w.council.stalled[portal.key] })
					return is
				}
				isLost := func(ip netip.Addr) bool {
					return slices.ContainsFunc(w.members[:lost], func(m *process) bool { return m.ip == ip })
				}
				w.setCut(func(from, to netip.Addr) bool {
					return from == portal.ip && isLost(to) || isLost(from) && to == portal.ip
				})
				if time.Sleep(20 * time.Second); stalled() != (lost == 2) {
					w.Errorf("it says that it has stalled: %v", stalled())
				}
				w.setCut(nil)
				w.await("its recovery", 20*time.Second, func() bool { return !stalled() })
				w.nobodyGone()
			})
		})
	}
}
