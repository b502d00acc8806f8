package council

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

const (
	// maxInFlight is above what all the lanes hold.
	maxInFlight = 1 << 15
	// maxJoins bounds the Joins in progress, in place of a lane.
	maxJoins = 1024
	// rankLife is how long an identity keeps its rank. No hint is shorter.
	rankLife = 2 * time.Second
	// rowsPerSecond bounds the sending of whole directories, at about 30 MB/s.
	rowsPerSecond = 50_000
	// declineLife is how long a decision against a client stands for its retries.
	declineLife = time.Second
)

// lanes bound the requests in progress, each kind apart, so that a flood of one
// kind leaves room for the others.
type lanes map[message.Kind]chan struct{}

func newLanes() lanes {
	l := lanes{}
	for kind, width := range map[message.Kind]int{
		message.KindRedeem: 3072, message.KindCheck: 12288, message.KindVouch: 4096,
		message.KindStore: 2048, message.KindDirectory: 16,
		message.KindWatch: 2 * record.MaxPortals, message.KindReport: 4096, message.KindGrants: 256,
		message.KindTag: 64,
	} {
		l[kind] = make(chan struct{}, width)
	}
	return l
}

// inProgress counts each identity's requests that hold a place in a lane, which
// bounds its size. The zero inProgress is ready to use.
type inProgress struct {
	mu sync.Mutex
	by map[record.Key]int
}

// enter counts a request, unless the identity has limit of them already.
func (p *inProgress) enter(identity record.Key, limit int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.by[identity] >= limit {
		return false
	}
	if p.by == nil {
		p.by = map[record.Key]int{}
	}
	p.by[identity]++
	return true
}

func (p *inProgress) leave(identity record.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.by[identity]--; p.by[identity] == 0 {
		delete(p.by, identity)
	}
}

// outranked reports whether to shed a client's request. Shedding begins when its
// lane is a third full, and takes the lowest ranks first. A client needs most
// members' answers, so members that each shed at random would serve almost nobody.
func (m *member) outranked(kind message.Kind, identity record.Key) bool {
	used := float64(len(m.lanes[kind])) / float64(cap(m.lanes[kind]))
	excess := (3*used - 1) / 2
	if excess <= 0 {
		return false
	}
	var rank float64
	m.machine.view(func(s *state.State) { rank = s.Rank(identity, m.clock.Now().Truncate(rankLife)) })
	return rank < excess
}

// measureLag keeps the figure by which gateways hold back a crowd that this
// member lacks the processors even to turn away.
func (m *member) measureLag(ctx context.Context) {
	for {
		lag, err := host.Lag(ctx, 100*time.Millisecond)
		if err != nil {
			return
		}
		m.lag.Store((m.lag.Load() + int64(min(lag, time.Second))) / 2)
	}
}

// tooManyDirectories charges a request for a whole directory by its size.
func (m *member) tooManyDirectories() bool {
	t := m.table(m.epoch())
	return t != nil && !m.directoryRate.AllowN(time.Now(), int(t.Header().Rows))
}

// busy spreads its hints, so that those who were shed do not return together.
func (m *member) busy() message.Reply {
	m.counts.shed.Inc()
	return message.Later(rankLife+rand.N(2*rankLife), "the council is busy")
}
