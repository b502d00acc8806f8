package portal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

// The portal polls each council member separately, so that a slow one holds up no other.
// It keeps a copy of what each says of the operator's relays, and believes whatever a
// threshold of those copies agree on. The other direction is in reconcile.go.

// A member is the portal's view of one council member. It is guarded by portal.mu.
type member struct {
	record.Member
	relays    map[record.Key]control.RelayState // nil until it has answered a poll
	sought    map[record.Key]time.Time          // when it last asked for a search, for those of relays that have not changed since
	polled    time.Time                         // when it last did
	broken    bool                              // a poll has failed since
	elsewhere int                               // how many of relays are live at siblings
}

// take applies an answer to the copy of what the member says.
func (m *member) take(changes *control.Changes) {
	if changes.All || m.relays == nil {
		m.relays, m.sought, m.elsewhere = map[record.Key]control.RelayState{}, map[record.Key]time.Time{}, 0
	}
	count := func(relay record.Key, n int) {
		if state := m.relays[relay]; state.Live() && !state.Here {
			m.elsewhere += n
		}
	}
	for _, said := range changes.Relays {
		count(said.Relay, -1)
		delete(m.relays, said.Relay)
		delete(m.sought, said.Relay)
		if said.State != message.NotEnrolled && len(m.relays) < control.MaxRelays {
			m.relays[said.Relay] = said.RelayState
		}
		count(said.Relay, +1)
	}
}

// liveElsewhere returns how many relays, at least, a threshold of members put at siblings. The caller holds p.mu.
func (p *portal) liveElsewhere() int {
	counts := make([]int, 1+p.threshold)
	for _, m := range p.members {
		counts = append(counts, m.elsewhere)
	}
	slices.Sort(counts)
	return counts[len(counts)-max(p.threshold, 1)]
}

// followCouncil polls every member, and starts again whenever the roster changes.
func (p *portal) followCouncil(ctx context.Context) {
	for ctx.Err() == nil {
		roster := p.Network.Roster()
		term, end := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		for _, m := range p.setMembers(term, roster) {
			tasks.Go(func() { p.poll(term, m) })
		}
		for p.Network.Roster() == roster && host.Sleep(ctx, memberRetry) {
		}
		end()
		tasks.Wait()
	}
}

// setMembers switches to a roster's members. They will say all that they endorse, so of the grants only the usable are kept.
func (p *portal) setMembers(term context.Context, roster *record.Roster) []*member {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.relays {
		r.grants = slices.DeleteFunc(r.grants, func(g grant) bool { return !p.usable(g) })
		for i := range r.grants {
			r.grants[i].inherited, r.grants[i].withheld = true, nil
		}
	}
	p.members, p.threshold, p.rosterLife = nil, int(roster.Threshold), term
	for _, m := range roster.Members {
		p.members = append(p.members, &member{Member: m, broken: true})
	}
	return p.members
}

// hasQuorum reports whether a threshold of members are answering polls.
func (p *portal) hasQuorum(now time.Time) bool {
	inTouch := 0
	for _, m := range p.members {
		if !m.broken || now.Sub(m.polled) < quorumGap {
			inTouch++
		}
	}
	return inTouch >= int(p.Network.Roster().Threshold)
}

// ask sends a signed request to one member, and decodes its answer.
func (p *portal) ask(ctx context.Context, to record.Peer, q message.Request, answer wire.Coder) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	recipient := p.Network.Recipient(to.Key)
	if poll, ok := q.(*control.Poll); ok {
		poll.Reached = p.mirror.Reached()
	}
	reply, err := p.client.Ask(ctx, to, control.Sign(recipient, p.signer, p.clock.Now(), q))
	if err != nil {
		return err
	}
	// After a restore, members refuse requests that are signed under an older roster. And a restore must learn of every amendment. So fetch theirs at once.
	if reply.Roster > p.Network.Roster().Version || reply.Status != message.OK && reply.Roster >= p.Network.Settled() {
		var newer message.Update
		if reply, err := p.client.Ask(ctx, to, message.AskRosters(p.Network)); err == nil && reply.Decode(&newer) == nil {
			_ = p.Network.Extend(newer.Rosters...) // a forgery changes nothing
		}
	}
	if offer := directory.NextRoster(p.Network, reply); offer != nil && reply.Status != message.OK && q.Kind() == message.KindPoll {
		_, _ = p.client.Ask(ctx, to, offer) // or else after the next poll
	}
	return reply.Decode(answer)
}

// pause waits before a member that failed is tried again.
func pause(ctx context.Context, err error) {
	wait := memberRetry
	if declined, ok := errors.AsType[*message.Declined](err); ok {
		wait = min(max(wait, declined.RetryAfter), time.Second)
	}
	host.Sleep(ctx, wait)
}

// poll follows one member's changes.
//
// It saves the member's last checkpoint, and shows it in the next poll. That is how a council
// that has gone back to old disks finds out. It shows only what is on its disk, since members
// answer on the strength of that, and it hands out no grant whose checkpoint is not. The portal need
// not verify a checkpoint, since each member is only shown its own.
func (p *portal) poll(ctx context.Context, m *member) {
	file := filepath.Join(p.Dir, "data", fmt.Sprint("checkpoint-", m.ID))
	q, heights := new(control.Poll), map[uint32]uint64{} // by epoch, up to which it has given its grants
	defer p.disk.Note(file, nil)
	q.Checkpoint = p.readCheckpoint(ctx, file)
	stamp, stamped := file+".stamp", time.Time{}
	q.Doubtful = len(q.Checkpoint) == 0 || host.Copied(stamp)
	for ctx.Err() == nil {
		q.Roster = p.Network.Roster().Version
		present, _ := p.epochs()
		last := present + p.Network.Params().Ahead
		delete(heights, present-1)
		q.Epochs = nil
		for epoch := present; epoch <= last; epoch++ {
			q.Epochs = append(q.Epochs, control.Cursor{Epoch: epoch, Since: heights[epoch]})
		}
		var changes control.Changes
		if err := p.ask(ctx, m.Peer, q, &changes); err != nil {
			p.mu.Lock()
			m.broken = true
			p.mu.Unlock()
			pause(ctx, err)
			continue
		}
		p.noteAsked(m.ID, changes.Asked)
		p.noteSought(m, changes.Asked)
		unasked := func(g control.Grants) bool { return g.Epoch < present || g.Epoch > last }
		changes.Grants = slices.DeleteFunc(changes.Grants[:min(len(changes.Grants), len(q.Epochs))], unasked)
		shown := q.Checkpoint
		saved := p.saveCheckpoint(file, q, changes.Checkpoint)
		if saved && time.Since(stamped) > host.StampEvery && len(changes.Checkpoint) > 0 { // A member answers only when it is sure.
			stamped, q.Doubtful = time.Now(), false
			_ = p.disk.Try(func() error { return host.Stamp(stamp) }) // or else the last one stands
		}
		if changes.Held { // If that lasts, the member is as good as down.
			p.mu.Lock()
			m.broken = true
			p.mu.Unlock()
			if !saved || bytes.Equal(shown, changes.Checkpoint) {
				pause(ctx, nil)
			}
			continue
		}
		for _, grants := range changes.Grants {
			if saved { // or else they are asked for again
				heights[grants.Epoch] = changes.Height
			}
		}
		work := len(changes.Asked) + p.learn(m, &changes, saved)
		if q.Since = changes.Height; !saved {
			host.Sleep(ctx, diskRetry)
		}
		host.Sleep(ctx, time.Duration(work)*restPerRelay) // or a hostile member could keep the portal busy
	}
}

// readCheckpoint returns the checkpoint in a file, if there is one. It waits while
// the file cannot be read, since showing none would vouch for any old disk.
func (p *portal) readCheckpoint(ctx context.Context, file string) []byte {
	for {
		checkpoint, err := os.ReadFile(file)
		if p.disk.Note(file, ignoreMissing(err)); ignoreMissing(err) == nil {
			return checkpoint
		}
		p.Log.Warn("cannot read the council's checkpoint; check the disk", "err", err)
		if !host.Sleep(ctx, diskRetry) {
			return nil
		}
	}
}

// saveCheckpoint reports whether a checkpoint is durable, and if so puts it in the next poll.
// A member has none before its era's first block.
func (p *portal) saveCheckpoint(file string, next *control.Poll, checkpoint []byte) bool {
	if len(checkpoint) == 0 || bytes.Equal(checkpoint, next.Checkpoint) {
		return true
	}
	err := p.disk.Try(func() error { return host.WriteFile(file, checkpoint, 0o600) })
	if p.disk.Note(file, err); err != nil {
		p.Log.Warn("cannot save the council's checkpoint, so no new grant is used; check the disk", "err", err)
		return false
	}
	next.Checkpoint = checkpoint
	return true
}

// learn applies one member's answer to a poll, and returns how many relays it looked at.
func (p *portal) learn(m *member, changes *control.Changes, saved bool) (work int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	m.polled, m.broken = time.Now(), false
	m.take(changes)
	for _, said := range changes.Relays {
		p.learnRelay(&said, !changes.All)
	}
	if work = len(changes.Relays); changes.All {
		for _, r := range p.relays {
			p.agree(r)
		}
		work += len(p.relays)
	}
	for _, grants := range changes.Grants {
		work += p.learnGrants(m, &grants, saved)
	}
	return work
}

// learnRelay acts on what one member has just said of a relay. So that no member can invent
// relays, an unknown one is taken on only with a contact backup that this portal made, or if a threshold agree.
// A refusal comes as a change. A full list, as after a restart, may be older than every report.
func (p *portal) learnRelay(said *control.RelayStatus, isChange bool) {
	r := p.relays[said.Relay]
	if said.Here && said.Live() && (r == nil || r.contact == nil) {
		if contact, ok := p.backups.Open(said.Relay, said.ContactBackup); ok {
			r = p.entry(said.Relay)
			r.contact = &contact
		} else if agreed := p.agreedOn(said.Relay); agreed != nil && agreed.Here {
			r = p.entry(said.Relay)
		}
	}
	if r != nil {
		r.refused = !said.Live() && (isChange || r.refused) && r.rereport > minRereport // reported more than once, and still not enrolled
		p.agree(r)
		host.Wake(r.statusChanged)
	}
}

// agreedOn returns what a threshold of members say of a relay, or nil.
func (p *portal) agreedOn(key record.Key) *control.RelayState {
	votes := map[control.RelayState]uint8{}
	for _, m := range p.members {
		if state := m.relays[key]; m.relays != nil {
			if votes[state]++; votes[state] >= p.Network.Roster().Threshold {
				return &state
			}
		}
	}
	return nil
}

// agree updates r.agreed. While the members disagree, it keeps its last value.
func (p *portal) agree(r *relay) {
	if agreed := p.agreedOn(r.key); agreed != nil && (r.agreed == nil || *agreed != *r.agreed) {
		r.agreed, r.agreedAt = agreed, time.Now()
		r.dropped = r.dropped && !(r.enrolledHere() && r.confirmed())
		p.noteListing(r)
		host.Wake(r.statusChanged)
		host.Wake(p.changed)
	}
}
