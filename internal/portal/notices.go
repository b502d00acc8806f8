package portal

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/uplink"
)

// A relay's grants outlive its service, in backups and on old disks. So when the council takes a relay out of a home,
// or puts one in, its portal tells the replicas of every epoch that has been granted. They then give a replaced
// relay no lease, whatever a portal hands it while the council is down.

const (
	noticesPerSecond = 32 // a replacement takes 28
	relaysPerNotice  = 16 // a portal sends one more a second for so many of its relays
	// noticeLead is the longest that the report of a lost relay waits for its notices. A home whose replicas are down must get a successor too.
	noticeLead = 500 * time.Millisecond
	// In a die-off, those for epochs that no relay can use yet are spread over noticeSpread, once people have had time to come back.
	noticeSpread = 40 * time.Second
	noticeWait   = 3 * time.Second
	noticeLinger = 300 * time.Millisecond // for the rest, once a majority have it
	maxNotices   = 1 << 17                // that wait
)

// A tenure is what the portal has seen of one relay's service.
type tenure struct {
	homes map[record.HomeName]bool // that it serves; nil if it has served since before the portal followed it
	ended []record.Grant           // those that it held when it was lost
}

// A posting is a notice that too few replicas have saved.
type posting struct {
	record.Notice
	due time.Time
}

// endTenure gives notice for a relay that is lost, before its grants are dropped. If the council cannot be told, it is not replaced.
func (p *portal) endTenure(r *relay) {
	r.tenure = tenure{homes: map[record.HomeName]bool{}}
	for _, g := range r.grants {
		if p.usable(g) && r.enrolledHere() && p.conditions.quorum {
			p.giveNotice(g, false)
			r.tenure.ended = append(r.tenure.ended, g.Grant)
		}
	}
	time.AfterFunc(noticeLead, func() { host.Wake(p.changed) })
}

// awaitsNotices reports whether the council should not yet hear that r is lost. In a die-off the wait would be in vain.
func (p *portal) awaitsNotices(r *relay, now time.Time) bool {
	return now.Sub(r.judged) < noticeLead && len(p.postings) <= p.noticeRate() && slices.ContainsFunc(r.tenure.ended, func(g record.Grant) bool { return p.postings[g] != nil })
}

func (p *portal) noticeRate() int { return noticesPerSecond + len(p.relays)/relaysPerNotice }

// reviewTenure gives notice for each home that r has begun to serve.
func (p *portal) reviewTenure(r *relay) {
	switch before := r.tenure.homes; {
	case r.agreed == nil || !p.conditions.quorum || !p.conditions.clockSet:
	case !r.seated():
		if before == nil || len(before) > 0 {
			r.tenure.homes = map[record.HomeName]bool{}
		}
	case !r.enrolledHere():
		r.tenure.homes = nil
	case r.confirmed() && slices.ContainsFunc(r.grants, func(g grant) bool { return g.Epoch <= p.conditions.firm && !before[g.Home] && p.usable(g) }):
		r.tenure = tenure{homes: map[record.HomeName]bool{}}
		for _, g := range r.grants {
			if !p.usable(g) {
				continue
			}
			if r.tenure.homes[g.Home] = true; before != nil && !before[g.Home] {
				p.giveNotice(g, true)
			}
		}
	}
}

func (p *portal) giveNotice(g grant, serving bool) {
	if !p.clock.IsSet() || len(p.postings) >= maxNotices && p.postings[g.Grant] == nil {
		return
	}
	n := &posting{Notice: record.Notice{Grant: g.Grant, Endorsements: slices.Clone(g.endorsements), Serving: serving, Since: p.clock.Now()}}
	params := p.Network.Params()
	if len(p.postings) > p.noticeRate() && g.Epoch > params.EpochAt(n.Since.Add(params.Lease+2*noticeSpread)) {
		n.due = time.Now().Add(timing.Settle + rand.N(noticeSpread))
	}
	p.postings[g.Grant] = n
	host.Wake(p.toPost)
	host.Wake(p.toKeep)
}

// postNotices sends each notice until a majority of its replicas have saved it, or its epoch ends. None waits for another's shard.
func (p *portal) postNotices(ctx context.Context) {
	operator, pace := p.Operator.Signer(), rate.NewLimiter(noticesPerSecond, noticesPerSecond)
	for host.Await(ctx, time.Second, p.toPost, nil) {
		p.mu.Lock()
		pace.SetLimit(rate.Limit(p.noticeRate()))
		pace.SetBurst(p.noticeRate())
		p.mu.Unlock()
		for _, n := range p.dueNotices(int(pace.Tokens())) {
			pace.Allow()
			p.tasks.Go(func() { p.post(ctx, n, operator) })
		}
	}
}

// dueNotices returns some to try now. Those that have yet to be tried go first, and of them the earliest epochs.
func (p *portal) dueNotices(most int) (notices []record.Notice) {
	if most <= 0 {
		return nil
	}
	now := time.Now()
	var due []*posting
	p.mu.Lock()
	for g, n := range p.postings {
		if g.Epoch < p.conditions.present {
			p.dropPosting(g)
		} else if !now.Before(n.due) {
			due = append(due, n)
		}
	}
	p.mu.Unlock()
	slices.SortFunc(due, func(a, b *posting) int {
		return cmp.Or(a.due.Compare(b.due), cmp.Compare(a.Grant.Epoch, b.Grant.Epoch))
	})

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, n := range due[:min(len(due), most)] {
		if r := p.relays[n.Grant.Relay]; r != nil { // The first endorsements to make a threshold may have included a false one.
			if i := slices.IndexFunc(r.grants, func(g grant) bool { return g.Grant == n.Grant && p.usable(g) }); i >= 0 {
				n.Endorsements = slices.Clone(r.grants[i].endorsements)
			}
		}
		n.due = now.Add(min(max(p.clock.Now().Sub(n.Since), time.Second), message.StoreEvery))
		notices = append(notices, n.Notice)
	}
	return notices
}

// post sends a notice to its replicas once, and forgets it as soon as a majority have saved it.
func (p *portal) post(ctx context.Context, n record.Notice, operator record.Signer) {
	g := n.Grant
	table := p.mirror.Table(g.Epoch)
	if table == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, noticeWait)
	defer cancel()
	replicas, saved := p.replicasOf(uplink.Shard{Epoch: g.Epoch, Index: keyspace.ShardOf(g.Region, table.Header().Shards)}), 0
	for a := range p.client.AskAll(ctx, replicas, &message.Store{Registration: n.Sign(p.Network.ID(), operator)}) {
		if a.Err == nil && a.Reply.Status == message.OK {
			if saved++; saved == keyspace.Majority(len(replicas)) {
				p.posted(n)
				defer time.AfterFunc(noticeLinger, cancel).Stop()
			}
		}
	}
}

func (p *portal) dropPosting(g record.Grant) {
	if delete(p.postings, g); len(p.postings) == 0 {
		host.Wake(p.toKeep)
	}
}

func (p *portal) posted(n record.Notice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if waiting := p.postings[n.Grant]; waiting != nil && waiting.Since.Equal(n.Since) {
		p.dropPosting(n.Grant)
	}
	if r := p.relays[n.Grant.Relay]; r != nil && time.Since(r.judged) < noticeLead {
		host.Wake(p.changed)
	}
}
