package portal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A member is the portal's dealings with one council member. Each has its own
// queues and goroutines, so a slow one holds up no other.
type member struct {
	record.Member
	changed *queue[record.Key] // relays that it has news of; someone may be waiting
	stale   *queue[record.Key] // relays to read again at leisure
	copies  *queue[copyKey]    // registrations that it lacks
	entries int                // relays that it has a view of; guarded by portal.mu

	checkpoint atomic.Pointer[[]byte] // the last that it gave
}

type copyKey struct {
	relay  record.Key
	region record.Region
}

// followCouncil deals with the members of each roster in turn.
func (p *portal) followCouncil(ctx context.Context) {
	for ctx.Err() == nil {
		roster := p.Network.Roster()
		term, end := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		for _, m := range p.seatMembers(roster) {
			p.loadCheckpoint(m)
			jobs := []func(context.Context, *member){p.keepInTouch, p.watch, p.keepCheckpoint, p.readChanged, p.readStale, p.readAhead}
			for range copiers {
				jobs = append(jobs, p.sendCopies)
			}
			for _, job := range jobs {
				tasks.Go(func() { job(term, m) })
			}
		}
		tasks.Go(func() { p.tagAddresses(term, roster) })
		for p.Network.Roster() == roster && host.Sleep(ctx, memberRetry) {
		}
		end()
		tasks.Wait()
	}
}

// seatMembers makes a roster's members the council, and forgets what others said.
func (p *portal) seatMembers(roster *record.Roster) []*member {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members = nil
	for _, m := range roster.Members {
		p.members = append(p.members, &member{
			Member: m, changed: newQueue[record.Key](), stale: newQueue[record.Key](), copies: newQueue[copyKey](),
		})
	}
	for _, r := range p.relays {
		clear(r.views)
		r.unendorse(func(_ *grant, id uint16) bool {
			_, listed := roster.Member(id)
			return !listed
		})
	}
	return p.members
}

// ask sends a request to one member, and decodes its answer.
func (p *portal) ask(ctx context.Context, to record.Peer, timeout time.Duration, q message.Request, answer wire.Coder) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := p.client.Ask(ctx, to, q)
	if err != nil {
		return err
	}
	return reply.Decode(answer)
}

// sign signs a report, which is for the whole council.
func (p *portal) sign(q *message.Report) message.Request {
	return message.Sign(p.Network.EraID(), p.signer, p.clock.Now(), q)
}

// signFor signs a request for one member, which cannot replay it to another.
func (p *portal) signFor(to record.Peer, q message.Request) message.Request {
	return message.Sign(p.Network.Recipient(to.Key), p.signer, p.clock.Now(), q)
}

// pause waits before a member that failed is tried again.
func pause(ctx context.Context, err error) {
	wait := memberRetry
	if declined := new(message.Declined); errors.As(err, &declined) {
		wait = min(max(wait, declined.RetryAfter), time.Second)
	}
	host.Sleep(ctx, wait)
}

// watch follows one member's notices.
func (p *portal) watch(ctx context.Context, m *member) {
	for cursor := uint64(0); ctx.Err() == nil; {
		var notices message.Notices
		q := &message.Watch{Cursor: cursor, Checkpoint: *m.checkpoint.Load(), Stalled: p.stalled.Load()}
		if err := p.ask(ctx, m.Peer, watchTimeout, p.signFor(m.Peer, q), &notices); err != nil {
			p.fetchRosters(ctx, m, err)
			pause(ctx, err)
			continue
		}
		cursor = notices.Cursor
		m.checkpoint.Store(&notices.Checkpoint)
		p.demand(notices.Probe)
		if notices.All {
			p.startOver(m, notices.Changed)
			pause(ctx, nil) // or a member that always says so could keep the portal busy
		} else {
			m.changed.put(notices.Changed...)
		}
	}
}

// fetchRosters asks a member for a newer roster, if its refusal mentions one. After a
// restore, members take no request that is signed for the era before.
func (p *portal) fetchRosters(ctx context.Context, m *member, err error) {
	q, answer := &message.AskBulletin{Roster: p.Network.Roster().Version + 1}, new(message.Bulletin)
	declined, ok := errors.AsType[*message.Declined](err)
	if ok && declined.Roster >= q.Roster && p.ask(ctx, m.Peer, callTimeout, q, answer) == nil {
		_ = p.Network.Extend(answer.Rosters...) // a forgery changes nothing
	}
}

// startOver reads everything again from a member that has lost its place, as
// after a restart, and gives it the copies that it will have lost too.
func (p *portal) startOver(m *member, listed []record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.stale.put(listed...)
	for key, r := range p.relays {
		m.stale.put(key)
		for region := range r.copies {
			m.copies.put(copyKey{key, region})
		}
		if v, ok := r.views[m.ID]; ok {
			v.height = 0
			r.views[m.ID] = v
		}
	}
}

// reread has every member asked about a relay. The caller holds p.mu.
func (p *portal) reread(key record.Key) {
	for _, m := range p.members {
		m.changed.put(key)
	}
}

func (p *portal) readChanged(ctx context.Context, m *member) { p.read(ctx, m, m.changed) }
func (p *portal) readStale(ctx context.Context, m *member)   { p.read(ctx, m, m.stale) }

func (p *portal) read(ctx context.Context, m *member, from *queue[record.Key]) {
	for keys := from.take(ctx, fetchBatch); keys != nil; keys = from.take(ctx, fetchBatch) {
		present, _ := p.epochs()
		if err := p.fetch(ctx, m, keys, present, present+p.Network.Params().Ahead+1); err != nil {
			from.put(keys...)
			pause(ctx, err)
		}
	}
}

// readAhead fetches the grants of each epoch as its directory is issued. It
// reads the epoch before again, in case the member was behind the last time.
func (p *portal) readAhead(ctx context.Context, m *member) {
	for through := -1; host.Sleep(ctx, time.Second); {
		present, _ := p.epochs()
		ahead := p.mirror.Ahead()
		newest := int(present) + ahead
		if ahead < 0 || newest <= through {
			continue
		}
		if through < 0 {
			// This first time the council may have issued nothing when it was last read.
			m.stale.put(p.seatedRelays()...)
			through = newest
			continue
		}
		var err error
		for keys := range slices.Chunk(p.seatedRelays(), fetchBatch) {
			if err = p.fetch(ctx, m, keys, max(uint32(through), present), uint32(newest)); err != nil {
				break
			}
		}
		if err == nil {
			through = newest
		}
	}
}

func (p *portal) seatedRelays() []record.Key {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(p.relays)), func(key record.Key) bool {
		r := p.relays[key]
		return len(r.grants) == 0 && (r.agreed == nil || r.agreed.standing < message.Serving)
	})
}

// fetch asks a member about some relays, and their grants for a run of epochs.
func (p *portal) fetch(ctx context.Context, m *member, keys []record.Key, first, last uint32) error {
	q, asked := &message.AskGrants{Relays: keys, First: first, Last: last}, time.Now()
	var answer message.Grants
	if err := p.ask(ctx, m.Peer, callTimeout, p.signFor(m.Peer, q), &answer); err != nil {
		return err
	}
	if len(answer.Relays) != len(keys) {
		return wire.ErrMalformed
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, key := range keys {
		p.learn(m, key, &answer.Relays[i], q, answer.Height, asked)
	}
	return nil
}

// sendCopies gives a member relays' registrations, with which it answers re-hops.
func (p *portal) sendCopies(ctx context.Context, m *member) {
	for keys := m.copies.take(ctx, 1); keys != nil; keys = m.copies.take(ctx, 1) {
		raw := p.copyOf(keys[0])
		if raw == nil {
			continue
		}
		err := p.ask(ctx, m.Peer, callTimeout, &message.Store{Registration: raw}, nil)
		if declined := new(message.Declined); err == nil || errors.As(err, &declined) && declined.Status != message.Retry {
			continue
		}
		m.copies.put(keys...)
		pause(ctx, err)
	}
}

func (p *portal) copyOf(k copyKey) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.relays[k.relay]; r != nil {
		return r.copies[k.region].raw
	}
	return nil
}
