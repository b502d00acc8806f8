// Package notices tells replicas when a relay's service begins or ends.
//
// A relay's grants outlive its service, in backups and on old disks. So when the council takes a relay out of a home,
// or puts one in, its portal tells the replicas of every epoch that has been granted. They then give a replaced
// relay no lease, whatever a portal hands it while the council is down. A notice counts as given once a majority have saved it.
package notices

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/grants"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	noticesPerSecond = 32 // a replacement takes 28
	relaysPerNotice  = 16 // a portal sends one more a second for so many of its relays
	// In a die-off, those for epochs that no relay can use yet are spread over noticeSpread, once people have had time to come back.
	noticeSpread = 40 * time.Second
	noticeWait   = 3 * time.Second
	maxNotices   = 1 << 17 // that wait
)

// A posting is a notice that too few replicas have saved.
type posting struct {
	record.Notice
	due    time.Time
	prompt bool // few were waiting when it was given
}

// Config configures Open.
type Config struct {
	Dir      string // the portal's data
	Network  *record.Network
	Operator record.Signer
	Clock    *host.Clock
	Client   *rpc.Client
	Grants   *grants.Book
	Disk     *host.Faults
	Log      *slog.Logger

	Replicas func(record.Grant) []record.Peer // nil if they are not known yet
	Posted   func(relay record.Key)           // told when a majority have saved one of a relay's notices
}

// An Office holds the notices that have yet to be saved. It is safe for concurrent use.
type Office struct {
	Config
	toPost, toKeep chan struct{} // wake Post and Keep
	relays         atomic.Int64

	mu       sync.Mutex
	postings map[record.Grant]*posting
}

// Open returns an office with the notices that the last run left.
func Open(cfg Config) *Office {
	o := &Office{Config: cfg, toPost: make(chan struct{}, 1), toKeep: make(chan struct{}, 1), postings: map[record.Grant]*posting{}}
	o.load()
	return o
}

// SetRelays says how many the portal has, which decides how fast it posts.
func (o *Office) SetRelays(n int) { o.relays.Store(int64(n)) }

func (o *Office) rate() int { return noticesPerSecond + int(o.relays.Load())/relaysPerNotice }

// Soon reports whether the notice of one of some grants waits, and is worth waiting for. In a die-off none is.
func (o *Office) Soon(grants []record.Grant) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	prompt := func(g record.Grant) bool { return o.postings[g] != nil && o.postings[g].prompt }
	return len(o.postings) <= o.rate() && slices.ContainsFunc(grants, prompt)
}

// Give has the replicas told that a relay has begun to serve under a grant, or has ceased to.
func (o *Office) Give(g grants.Grant, serving bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.Clock.IsSet() || len(o.postings) >= maxNotices && o.postings[g.Grant] == nil {
		return
	}
	n := &posting{Notice: record.Notice{Grant: g.Grant, Endorsements: g.Endorsements, Serving: serving, Since: o.Clock.Now()}}
	n.prompt = len(o.postings) < o.rate()
	if !n.prompt && o.isFar(g.Epoch) {
		n.due = time.Now().Add(timing.Settle + rand.N(noticeSpread))
	}
	o.postings[g.Grant] = n
	host.Wake(o.toPost)
	host.Wake(o.toKeep)
}

// Post sends each notice until a majority of its replicas have saved it, or its epoch ends. None waits for another's shard.
func (o *Office) Post(ctx context.Context) {
	var posts sync.WaitGroup
	defer posts.Wait()
	pace := rate.NewLimiter(noticesPerSecond, noticesPerSecond)
	for host.Await(ctx, time.Second, o.toPost, nil) {
		pace.SetLimit(rate.Limit(o.rate()))
		pace.SetBurst(o.rate())
		for _, n := range o.dueNotices(int(pace.Tokens())) {
			pace.Allow()
			posts.Go(func() { o.post(ctx, n) })
		}
	}
}

// dueNotices returns some to try now. Those that have yet to be tried go first, and of them the earliest epochs.
func (o *Office) dueNotices(most int) (notices []record.Notice) {
	if most <= 0 {
		return nil
	}
	now, present := time.Now(), o.Network.Params().EpochAt(o.Clock.Now())
	var due []*posting
	o.mu.Lock()
	for g, n := range o.postings {
		if g.Epoch < present {
			o.dropPosting(g)
		} else if !now.Before(n.due) {
			due = append(due, n)
		}
	}
	o.mu.Unlock()
	slices.SortFunc(due, func(a, b *posting) int {
		return cmp.Or(a.due.Compare(b.due), cmp.Compare(a.Grant.Epoch, b.Grant.Epoch))
	})

	o.mu.Lock()
	defer o.mu.Unlock()
	for _, n := range due[:min(len(due), most)] {
		// The first endorsements to make a threshold may have included a false one.
		for _, g := range o.Grants.Usable(n.Grant.Relay, func(g record.Grant) bool { return g == n.Grant }) {
			n.Endorsements = g.Endorsements
		}
		n.due = now.Add(min(max(o.Clock.Now().Sub(n.Since), time.Second), message.StoreEvery))
		notices = append(notices, n.Notice)
	}
	return notices
}

// post sends a notice to all its replicas once, and forgets it as soon as a majority have saved it.
// The rest are still given their time, since those few may lose their disks before they have passed it on.
func (o *Office) post(ctx context.Context, n record.Notice) {
	ctx, cancel := context.WithTimeout(ctx, noticeWait)
	defer cancel()
	replicas, saved := o.Replicas(n.Grant), 0
	for a := range o.Client.AskAll(ctx, replicas, &message.Store{Registration: n.Sign(o.Network.ID(), o.Operator)}) {
		if a.Err != nil || a.Reply.Status != message.OK {
			continue
		}
		if saved++; saved == keyspace.Majority(len(replicas)) {
			o.posted(n)
			o.Posted(n.Grant.Relay)
		}
	}
}

// isFar reports whether no relay can register for an epoch until well after its notices have been sent.
func (o *Office) isFar(epoch uint32) bool {
	params := o.Network.Params()
	return epoch > params.EpochAt(o.Clock.Now().Add(params.Lease+2*noticeSpread))
}

func (o *Office) dropPosting(g record.Grant) {
	delete(o.postings, g)
	if len(o.postings) == 0 {
		host.Wake(o.toKeep)
	}
}

func (o *Office) posted(n record.Notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if waiting := o.postings[n.Grant]; waiting != nil && waiting.Since.Equal(n.Since) {
		o.dropPosting(n.Grant)
	}
}
