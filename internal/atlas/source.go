package atlas

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/rpc"
)

// Config is what a server lends to its Source or Atlas.
type Config struct {
	Dir     string          // for the cache, which may be lost or damaged at no risk
	Network *record.Network // extended as new rosters arrive
	Clock   *host.Clock     // set from the council's answers, and from the cache
	Client  *rpc.Client     // for the council
	Dial    front.Dialer    // for gateways, when the council cannot help
	Log     *slog.Logger
}

const (
	rostersFile    = "network.json"
	clockFile      = "clock"
	fetchTimeout   = 30 * time.Second
	fetchHedge     = 500 * time.Millisecond
	maxGateways    = 4               // tried in one fetch
	collectTimeout = 2 * time.Minute // for all of one gateway's directories
)

// A Source fetches what the council has published: from its members or, failing
// that, from gateways. It is for one goroutine.
type Source struct {
	cfg   Config
	saved uint32 // the newest roster on disk

	clockSaved time.Time // what the clock showed when it was last saved
	// compare, if set, is shown the unverified headers that others offer for
	// every epoch in use, and not only for those that are missing.
	compare func(keyspace.Header)
}

// NewSource returns a Source, after adding any cached rosters to cfg.Network. It
// restores the clock, so that a server can restart while the council is down.
func NewSource(cfg Config) *Source {
	s := &Source{cfg: cfg}
	clock, _ := os.ReadFile(filepath.Join(cfg.Dir, clockFile))
	cfg.Clock.Restore(clock)
	file, _ := os.ReadFile(filepath.Join(cfg.Dir, rostersFile))
	if cached, err := record.ParseNetwork(file); err == nil && cached.ID() == cfg.Network.ID() {
		if cfg.Network.Extend(cached.Rosters(0)...) == nil {
			s.saved = cached.Roster().Version
		}
	}
	return s
}

// Refresh updates the clock and the rosters. Of the epochs from the last to
// the furthest issued, it returns those that the caller lacks and someone
// claims to have, most urgent first.
func (s *Source) Refresh(ctx context.Context, have func(epoch uint32) bool) []uint32 {
	wanted := s.missing(have)
	offered := s.bulletins(ctx, wanted)
	// The clock may have been so wrong that the wrong epochs were asked for.
	if again := s.missing(have); !slices.Equal(again, wanted) {
		wanted, offered = again, s.bulletins(ctx, again)
	}
	s.saveRosters()
	return slices.DeleteFunc(wanted, func(epoch uint32) bool { return !offered[epoch] })
}

func (s *Source) missing(have func(epoch uint32) bool) (epochs []uint32) {
	p := s.cfg.Network.Params()
	now := p.EpochAt(s.cfg.Clock.Now())
	for i := range p.Ahead + 2 {
		epochs = append(epochs, now+i)
	}
	if now > 0 {
		epochs = slices.Insert(epochs, 2, now-1)
	}
	return slices.DeleteFunc(epochs, have)
}

func (s *Source) bulletins(ctx context.Context, wanted []uint32) (offered map[uint32]bool) {
	q := &message.AskBulletin{Roster: s.cfg.Network.Roster().Version + 1}
	if s.compare != nil {
		wanted = s.missing(func(uint32) bool { return false })
	}
	if len(wanted) > 0 {
		q.Epoch = slices.Min(wanted)
		q.Epochs = uint8(slices.Max(wanted) - q.Epoch + 1)
	}
	offered = make(map[uint32]bool)
	take := func(reply message.Reply) error {
		headers, err := s.takeBulletin(reply)
		for _, h := range headers {
			offered[h.Epoch] = true
			if s.compare != nil {
				s.compare(h)
			}
		}
		return err
	}
	answers, timed := s.cfg.Client.Poll(ctx, q, s.cfg.Clock)
	if timed {
		s.saveClock()
	}
	majority := len(answers) > len(s.cfg.Client.Council())/2
	useful := 0
	for _, a := range answers {
		if take(a.Reply) == nil {
			useful++
		}
	}
	if !majority || useful < s.cfg.Network.Roster().HonestAmong() {
		race(ctx, s.gateways(q), 2, take)
	}
	return offered
}

// takeBulletin adds a bulletin's rosters to the network, and returns its headers unverified.
func (s *Source) takeBulletin(reply message.Reply) ([]keyspace.Header, error) {
	var b message.Bulletin
	if err := reply.Decode(&b); err != nil {
		return nil, err
	}
	return b.Headers, s.cfg.Network.Extend(b.Rosters...)
}

func (s *Source) saveClock() {
	now := s.cfg.Clock.Now()
	if now.Sub(s.clockSaved).Abs() < s.cfg.Network.Params().Lease {
		return
	}
	if err := host.WriteFile(filepath.Join(s.cfg.Dir, clockFile), s.cfg.Clock.Save(), 0o600); err != nil {
		s.cfg.Log.Warn("cannot cache the time; check the disk", "err", err)
		return
	}
	s.clockSaved = now
}

func (s *Source) saveRosters() {
	version := s.cfg.Network.Roster().Version
	if version == s.saved {
		return
	}
	if err := host.WriteFile(filepath.Join(s.cfg.Dir, rostersFile), s.cfg.Network.File(), 0o600); err != nil {
		s.cfg.Log.Warn("cannot cache the roster; check the disk", "err", err)
		return
	}
	s.saved = version
}

// Fetch asks one source after another until take has accepted want replies or
// none is left, and returns how many it accepted. Take must verify them.
func (s *Source) Fetch(ctx context.Context, q message.Request, want int, take func(message.Reply) error) int {
	var askers []asker
	for _, member := range shuffled(s.cfg.Client.Council()) {
		askers = append(askers, func(ctx context.Context) (message.Reply, error) { return s.cfg.Client.Ask(ctx, member, q) })
	}
	return race(ctx, append(askers, s.gateways(q)...), want, take)
}

type asker func(context.Context) (message.Reply, error)

func (s *Source) gateways(q message.Request) (askers []asker) {
	for _, g := range shuffled(s.cfg.Network.Roster().Gateways) {
		askers = append(askers, func(ctx context.Context) (message.Reply, error) { return s.askGateway(ctx, g, q) })
	}
	return askers[:min(len(askers), maxGateways)]
}

func (s *Source) askGateway(ctx context.Context, g record.Gateway, q message.Request) (message.Reply, error) {
	c := front.New(g, s.cfg.Dial)
	defer c.Close()
	return c.Ask(ctx, q)
}

func shuffled[T any](list []T) []T {
	list = slices.Clone(list)
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// race starts want askers, and another whenever one fails or all are slow.
func race(ctx context.Context, askers []asker, want int, take func(message.Reply) error) (taken int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	answers := make(chan rpc.Answer, len(askers))
	running := 0
	start := func() {
		if len(askers) > 0 {
			ask := askers[0]
			askers, running = askers[1:], running+1
			calls.Go(func() {
				reply, err := ask(ctx)
				answers <- rpc.Answer{Reply: reply, Err: err}
			})
		}
	}
	for range want {
		start()
	}
	for running > 0 && taken < want {
		select {
		case a := <-answers:
			if running--; a.Err == nil && take(a.Reply) == nil {
				taken++
			} else {
				start()
			}
		case <-time.After(fetchHedge):
			if taken > 0 && len(askers) == 0 {
				return taken
			}
			start()
		}
	}
	return taken
}

// Follow calls refresh until ctx ends: about once an interval while it reports
// that all is well, and otherwise sooner, slowing down as the trouble lasts.
func Follow(ctx context.Context, interval time.Duration, refresh func() (well bool)) {
	for lastWell := time.Now(); ctx.Err() == nil; {
		wait := interval
		if refresh() {
			lastWell = time.Now().Add(interval)
		} else {
			wait = min(max(time.Since(lastWell)/10, 500*time.Millisecond), interval)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait - rand.N(wait/4)):
		}
	}
}
