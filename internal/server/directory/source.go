package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/rpc"
)

// Config sets up a Source or a Mirror.
type Config struct {
	Dir     string             // for the cache, which may be lost or damaged at no risk
	Network *record.Network    // extended as new rosters arrive
	Clock   *host.Clock        // set from the council's answers, and from the cache
	Member  *host.Clock        // at a member, its own view of the network's time, which is only read
	Client  *rpc.Client        // for the council
	Dial    gatewayhttp.Dialer // for gateways, when the council cannot help
	Log     *slog.Logger
}

const (
	rostersFile    = "network.json"
	clockFile      = "clock"
	floorFile      = "reached"
	directoryFile  = "directory-%d" // by epoch
	fetchTimeout   = 30 * time.Second
	fetchHedge     = 500 * time.Millisecond // before one more server is asked
	fetchLinger    = 2 * time.Second        // for more replies, after the first
	maxGateways    = 4                      // tried in one fetch
	rosterInterval = 2 * time.Second        // see Mirror.WatchRosters
	collectTimeout = 2 * time.Minute        // for all of one gateway's directories
)

// A Source fetches what the council has published: from its members or, failing
// that, from gateways. It is for one goroutine, except where a method says otherwise.
type Source struct {
	Config
	saving     sync.Mutex                    // is held to change saved
	saved      atomic.Pointer[record.Roster] // the newest roster on disk
	clockSaved time.Time                     // what the clock showed when it was last saved

	writing sync.Mutex        // guards unsaved, and is held while those files are written
	unsaved map[string][]byte // by name, the files whose last write failed
	disk    host.Faults

	unread error // the first failure to read the cache

	reached atomic.Pointer[floor] // nil until the council has given a time

	// What the last Refresh found.
	councilAnswered, anyOffered atomic.Bool
}

// NewSource returns a Source, after adding any cached rosters to cfg.Network. It
// restores the clock, so that a server can restart while the council is down.
func NewSource(cfg Config) *Source {
	s := &Source{Config: cfg, unsaved: map[string][]byte{}}
	s.saved.Store(&cfg.Network.Rosters(0)[0])
	cfg.Clock.Restore(s.load(clockFile))
	s.restoreFloor()
	s.unread = nil // The council gives the time again.
	if cached, err := record.ParseNetwork(s.load(rostersFile)); err == nil && cached.ID() == cfg.Network.ID() {
		if cfg.Network.Extend(cached.Rosters(0)...) == nil {
			s.saved.Store(cached.Roster())
			cfg.Network.AddFronts(cached.FrontsEver()[len(cached.Fronts()):]...) // Their gateways cannot be asked again.
		}
	}
	return s
}

// load returns a file from the cache, or nothing. The caller must verify it.
func (s *Source) load(name string) []byte {
	content, err := host.ReadIfWritten(filepath.Join(s.Dir, name))
	s.unread = cmp.Or(s.unread, err)
	return content
}

// files lists the cache.
func (s *Source) files() []os.DirEntry {
	files, err := os.ReadDir(s.Dir)
	if !host.NeverWritten(err) {
		s.unread = cmp.Or(s.unread, err)
	}
	return files
}

// write makes one attempt at a file, which is durable if the result is nil.
func (s *Source) write(name string, content []byte) error {
	err := s.disk.Try(func() error { return host.WriteFile(filepath.Join(s.Dir, name), content, 0o600) })
	if err != nil {
		s.Log.Warn("cannot write to the cache; check the disk", "file", name, "err", err)
	}
	return err
}

// remove makes one attempt to remove a file that is outdated.
func (s *Source) remove(path string) error {
	return s.disk.Try(func() error { return os.Remove(path) })
}

// save reports whether a file is durable. If not, CheckDisk fails until saveAgain has written it.
func (s *Source) save(name string, content []byte) (ok bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.saveLocked(name, content)
}

func (s *Source) saveLocked(name string, content []byte) (ok bool) {
	err := s.write(name, content)
	if s.disk.Note(name, err); err != nil {
		s.unsaved[name] = content
		return false
	}
	delete(s.unsaved, name)
	return true
}

// saveAgain writes the files that could not be saved, and stops at the first that still cannot.
func (s *Source) saveAgain() {
	s.writing.Lock()
	defer s.writing.Unlock()
	for name, content := range s.unsaved {
		if !s.saveLocked(name, content) {
			return
		}
	}
}

// abandon gives up saving a file that is no longer wanted.
func (s *Source) abandon(name string) {
	s.writing.Lock()
	defer s.writing.Unlock()
	delete(s.unsaved, name)
	s.disk.Note(name, nil)
}

// CheckDisk is a health check: it fails while any file is unsaved. Any goroutine may call it.
func (s *Source) CheckDisk() error { return s.disk.Check() }

// SaveRosters saves any new rosters. Any goroutine may call it.
func (s *Source) SaveRosters() {
	s.saving.Lock()
	defer s.saving.Unlock()
	newest, saved := s.Network.Roster(), s.saved.Load()
	if (newest.Version != saved.Version || newest.Era != saved.Era) && s.save(rostersFile, s.Network.File()) {
		s.saved.Store(newest)
	}
}

// window returns the epochs from the previous one to the furthest that may have been issued.
func (s *Source) window() (first, end uint32) {
	p := s.Network.Params()
	now := p.EpochAt(s.Clock.Now())
	return max(now, 1) - 1, now + p.Ahead + 2
}

func (s *Source) certified(h keyspace.Header) bool {
	_, err := h.Verify(s.Network)
	return err == nil
}

// Refresh updates the clock and the rosters. Of the epochs from the previous one to the
// furthest issued, it returns in order those that the caller lacks and some server
// offers. It also returns the offered headers, which have not been verified.
func (s *Source) Refresh(ctx context.Context, have func(epoch uint32) bool) (offered []uint32, headers []keyspace.Header) {
	s.saveAgain()
	defer s.SaveRosters()
	first, end := s.window()
	for first < end && have(first) {
		first++
	}
	headers = s.askForUpdates(ctx, message.AskHeaders(s.Network, first, uint8(end-first)))
	s.anyOffered.Store(len(headers) > 0)
	for epoch := first; epoch < end; epoch++ {
		if !have(epoch) && slices.ContainsFunc(headers, func(h keyspace.Header) bool { return h.Epoch == epoch }) {
			offered = append(offered, epoch)
		}
	}
	return offered, headers
}

// WhyNoDirectory explains a lack of the present epoch's directory. Any goroutine may call it.
func (s *Source) WhyNoDirectory() error {
	const lack = "no directory for the present epoch: "
	switch {
	case s.anyOffered.Load():
		return errors.New(lack + "it is being issued or fetched")
	case s.councilAnswered.Load():
		return fmt.Errorf(lack+"the council answers, but has issued none; it waits until %d of its members are up and reach a gateway, and at first until %d nodes have joined",
			s.Network.Roster().Threshold, s.Network.Params().MinNodes)
	}
	return errors.New(lack + "most of the council has not answered; check that it is up, and reachable from here")
}

// A floor is a time that the network has reached.
type floor struct {
	timebound.Floor
	restored bool // The clock too may be from the cache, where nothing shows damage to it.
}

// A savedFloor has a clock that was set to the floor, so that it shows how long ago that was, until the machine restarts.
type savedFloor struct {
	reached time.Time
	clock   []byte
	sum     record.Hash
}

// checksum shows damage, and a floor from another network. The council could not take back a step to either.
func (f savedFloor) checksum(network record.Hash) record.Hash {
	f.sum = network
	return record.Sum("saved floor", wire.Marshal(&f))
}

func (f *savedFloor) Code(c *wire.Codec) {
	c.U32(new(uint32)) // unused
	c.Time(&f.reached)
	c.Bytes(&f.clock, host.MaxSavedClock)
	f.sum.Code(c)
}

// saveTime saves the clock and the floor, now and then.
func (s *Source) saveTime() {
	due := s.Clock.Now().Sub(s.clockSaved).Abs() >= s.Network.Params().Lease
	if !due || !s.save(clockFile, s.Clock.Save()) {
		return
	}
	s.clockSaved = s.Clock.Now()
	reached, since := s.Reached(), new(host.Host).NewClock()
	since.Set(reached)
	f := savedFloor{reached: reached, clock: since.Save()}
	f.sum = f.checksum(s.Network.ID())
	s.save(floorFile, wire.Marshal(&f))
}

func (s *Source) restoreFloor() {
	var f savedFloor
	since := new(host.Host).NewClock()
	if wire.Unmarshal(s.load(floorFile), &f) != nil || f.sum != f.checksum(s.Network.ID()) {
		return
	}
	if since.Restore(f.clock); since.IsSet() {
		passed := since.Now().Sub(f.reached)
		s.reached.Store(&floor{Floor: timebound.Floor{Reached: f.reached, Steady: host.Steady().Add(-passed)}, restored: true})
	}
}

// Reached returns a time that the network's has reached, or zero. Unlike the
// clock, it does not go back with a council that has lost time. Any goroutine may call it.
func (s *Source) Reached() time.Time {
	if f := s.reached.Load(); f != nil {
		return f.At(host.Steady())
	}
	return time.Time{}
}

// askCouncil polls the members, which may set the clock back. So it first notes what the clock had reached.
func (s *Source) askCouncil(ctx context.Context, q message.Request) (answers []rpc.Answer, timed bool) {
	raise := func() {
		latest := slices.MaxFunc([]time.Time{s.Reached(), s.Clock.Span().Earliest}, time.Time.Compare)
		s.reached.Store(&floor{Floor: timebound.Floor{Reached: latest, Steady: host.Steady()}})
	}
	if !s.Reached().IsZero() && !s.reached.Load().restored {
		raise()
	}
	if answers, timed = s.Client.Poll(ctx, q, s.Clock); timed {
		raise()
	}
	return answers, timed
}

// askForUpdates asks the whole council, and gateways too if too few members answer.
func (s *Source) askForUpdates(ctx context.Context, q *message.AskUpdate) (headers []keyspace.Header) {
	take := func(reply message.Reply) error {
		more, err := s.takeUpdate(reply)
		headers = append(headers, more...)
		return err
	}
	answers, timed := s.askCouncil(ctx, q)
	if timed {
		s.saveTime()
	}
	majority := len(answers) > len(s.Client.Council())/2
	s.councilAnswered.Store(majority)
	useful := 0
	for _, a := range answers {
		if take(a.Reply) == nil {
			useful++
		}
	}
	if !majority || useful < s.Network.Roster().HonestAmong() {
		race(ctx, s.gateways(q), 2, take)
	}
	return headers
}

// takeUpdate adds an update's rosters to the network, and returns its headers unverified.
func (s *Source) takeUpdate(reply message.Reply) ([]keyspace.Header, error) {
	var update message.Update
	if err := reply.Decode(&update); err != nil {
		return nil, err
	}
	return update.Headers, s.Network.Extend(update.Rosters...)
}

// Fetch asks one source after another until take has accepted want replies or
// none is left, and returns how many it accepted. Take must verify them.
func (s *Source) Fetch(ctx context.Context, q message.Request, want int, take func(message.Reply) error) int {
	return race(ctx, append(s.members(q), s.gateways(q)...), want, take)
}

// FetchWhole is for an answer from which a source could leave something out, so that take must add up the replies.
// It reports whether they include an honest member's. If not, it has asked all members and some gateways,
// any number of which may be hostile, and taken is how many of those replied.
func (s *Source) FetchWhole(ctx context.Context, q message.Request, take func(message.Reply) error) (taken int, whole bool) {
	if need := s.Network.Roster().HonestAmong(); s.councilAnswered.Load() && race(ctx, s.members(q), need, take) == need {
		return need, true
	}
	return s.Fetch(ctx, q, len(s.Client.Council())+maxGateways, take), false
}

type asker func(context.Context) (message.Reply, error)

func (s *Source) members(q message.Request) (askers []asker) {
	for _, member := range shuffled(s.Client.Council()) {
		askers = append(askers, func(ctx context.Context) (message.Reply, error) { return s.Client.Ask(ctx, member, q) })
	}
	return askers
}

func (s *Source) gateways(q message.Request) (askers []asker) {
	for _, g := range shuffled(s.Network.Roster().Gateways) {
		askers = append(askers, func(ctx context.Context) (message.Reply, error) { return s.askGateway(ctx, g, q) })
	}
	return askers[:min(len(askers), maxGateways)]
}

func (s *Source) askGateway(ctx context.Context, g record.Gateway, q message.Request) (message.Reply, error) {
	c := s.Gateway(g)
	defer c.Close()
	return c.Ask(ctx, q)
}

// Gateway returns a client for a listed gateway, which must be closed. Any goroutine may call it.
func (s *Source) Gateway(g record.Gateway) *gatewayhttp.Client {
	c := gatewayhttp.NewForServer(g, s.Dial)
	s.TellTime(c)
	return c
}

// TellTime gives c the council's time, if that is known, so that a fast date refuses no valid certificate. Any goroutine may call it.
func (s *Source) TellTime(c *gatewayhttp.Client) {
	for _, clock := range []*host.Clock{s.Member, s.Clock} {
		if clock == nil {
			continue
		}
		if span := clock.Span(); span.Known() {
			c.SetTime(span.Earliest)
			return
		}
	}
}

func shuffled[T any](list []T) []T {
	list = slices.Clone(list)
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// race starts want askers, and one more whenever one fails or fetchHedge passes.
// It returns how many replies take accepted. Calls of take do not overlap.
func race(ctx context.Context, askers []asker, want int, take func(message.Reply) error) (taken int) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	failed := make(chan struct{}, len(askers))
	for i, ask := range askers {
		if i >= want && !host.Await(ctx, fetchHedge, failed, nil) {
			break
		}
		calls.Go(func() {
			reply, err := ask(ctx)
			mu.Lock()
			defer mu.Unlock()
			if err != nil || taken == want || take(reply) != nil {
				host.Wake(failed)
			} else if taken++; taken == want {
				cancel()
			} else {
				time.AfterFunc(fetchLinger, cancel)
			}
		})
	}
	calls.Wait()
	return taken
}

// Follow calls refresh until ctx ends: about once an interval while it reports
// that all is well, and otherwise sooner, slowing down as the trouble lasts. Wake, which may be nil, ends any wait.
func Follow(ctx context.Context, interval time.Duration, wake <-chan struct{}, refresh func() (well bool)) {
	for lastWell := time.Now(); ctx.Err() == nil; {
		wait := interval
		if refresh() {
			lastWell = time.Now().Add(interval)
		} else {
			wait = min(max(time.Since(lastWell)/10, 500*time.Millisecond), interval)
		}
		host.Await(ctx, wait-rand.N(wait/4), wake, nil)
	}
}
