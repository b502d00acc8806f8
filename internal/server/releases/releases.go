// Package releases is a server's copy of the newest release of the users' program. It copies one from the gateways,
// and hands its files to whoever asks, within a budget.
//
// It trusts only the release keys and the roster. It learns which system a caller runs, and keeps and logs nothing of them.
package releases

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/update"
)

// Config sets up a Store. With no Keys, a server neither copies nor serves a release, and only warns if there is one.
type Config struct {
	Keys  update.Keys
	Every time.Duration // about how often to ask the gateways for a newer release
	Daily int64         // bytes that a gateway or a lifeline may spend on releases in a day, with the cost of each request
}

// Defaults cost $1.70 a day at most, and a quarter more for servers, at the prices in docs/lifeline.md.
var Defaults = Config{Keys: update.BuiltIn(), Every: 5 * time.Minute, Daily: 20e9}

const (
	// rereadEvery is how soon a server notices what "hopscotchd publish" has done.
	rereadEvery = 2 * time.Second
	// mendEvery is how often it replaces files that its disk has spoilt.
	mendEvery = 24 * time.Hour
)

var (
	errRefused    = errors.New("it cannot tell whether there is a newer release, since the gateways are too busy to say: run \"hopscotchd publish\" here if there is")
	errDistrusted = errors.New("a release has been published that is signed by no key that this server trusts, so it does not offer that: check its --release-key")
	errUnnamed    = errors.New(`the gateways offer another release than the roster names: see "hopscotchd show", and then publish that one, or amend the roster with --release`)
	errNoneNamed  = errors.New(`the roster names no release, so only programs of revision 4 install the one that is offered: amend it with --release`)
	errUnread     = errors.New("it cannot read its release from the disk")
)

// ShelfIn returns where the role in dir keeps its copy.
func ShelfIn(dir string) update.Shelf { return update.Shelf(filepath.Join(dir, "data", "release")) }

// A Store is safe for concurrent use.
type Store struct {
	cfg     Config
	dir     string
	shelf   update.Shelf
	log     *slog.Logger
	budget  *budget
	servers *budget                        // for those that the roster lists
	network atomic.Pointer[record.Network] // is set by Follow
	failure atomic.Pointer[error]          // to copy a release
	stocked time.Time                      // belongs to Follow

	mu    sync.Mutex
	read  time.Time
	head  []byte // as it is on the shelf
	held  *update.Release
	fault error
	files map[release.Name][]byte // that Shared has been asked for. They are all on the shelf
}

// Open returns the Store of the role in dir.
func Open(cfg Config, dir string, log *slog.Logger, registry *metrics.Registry) *Store {
	s := &Store{cfg: cfg, dir: dir, shelf: ShelfIn(dir), log: log, budget: newBudget(cfg.Daily), servers: newBudget(cfg.Daily / 4)}
	s.failure.Store(new(error))
	s.declare(cfg.Keys)
	registry.Warn("release", func() error {
		held, err := s.release()
		if n := s.network.Load(); held != nil && n != nil && n.Release().Version == "" {
			err = errNoneNamed
		}
		return cmp.Or(err, *s.failure.Load())
	})
	return s
}

// release returns the one that is held, or nil. With an error, the shelf has one that cannot be offered.
func (s *Store) release() (*update.Release, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.read) < rereadEvery {
		return s.held, s.fault
	}
	s.read = time.Now()
	head := s.shelf.Read(release.Head)
	switch {
	case head == nil && s.shelf.Size(release.Ask{Name: release.Head, Length: 1}) > 0:
		s.head, s.held, s.fault = nil, nil, errUnread
	case len(head) == 0:
		s.head, s.held, s.fault = nil, nil, nil
	case !bytes.Equal(head, s.head):
		s.head, s.files, s.fault = head, map[release.Name][]byte{}, errDistrusted
		s.held, _ = s.cfg.Keys.Verify(head)
		if s.held != nil {
			s.fault = nil
			s.log.Info("offering a release", "version", s.held.Version())
		}
	}
	return s.held, s.fault
}

// Shared returns what is asked for, or nothing. All callers share its memory, so they must not change it.
func (s *Store) Shared(a release.Ask) []byte {
	if held, _ := s.release(); held == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	file := s.files[a.Name]
	if file == nil {
		file = s.shelf.Read(a.Name)
	}
	if file != nil {
		s.files[a.Name] = file
	}
	return a.Of(file)
}

// Beside returns a portal's bulletins, with the release among them.
func (s *Store) Beside(bulletin func(name string) []byte) func(name string) []byte {
	return func(name string) []byte {
		if !strings.HasPrefix(name, release.Mark) {
			return bulletin(name)
		}
		a, ok := release.Parse([]byte(name))
		if !ok {
			return nil
		}
		return s.Shared(a)
	}
}

// Follow copies each newer release from the gateways, until ctx ends.
func (s *Store) Follow(ctx context.Context, network *record.Network, signer record.Signer, dial gatewayhttp.Dialer) {
	s.network.Store(network)
	for s.cfg.Every > 0 && host.Sleep(ctx, s.cfg.Every/2+rand.N(s.cfg.Every)) {
		err := s.copyNewer(ctx, network, signer, dial)
		s.failure.Store(&err)
	}
}

func (s *Store) copyNewer(ctx context.Context, network *record.Network, signer record.Signer, dial gatewayhttp.Dialer) error {
	gateways := network.Roster().Gateways
	var ways []release.Way
	for _, i := range rand.Perm(len(gateways)) {
		c := gatewayhttp.NewForServer(gateways[i], dial)
		defer c.Close()
		request := func(a release.Ask) []byte { return sign(network, signer, gateways[i].Key, a) }
		way := c.SignedReleaseWay(fmt.Sprint("gateway ", i+1), false, request)
		way.Named, way.Unbound = network.Release(), true
		ways = append(ways, way)
	}
	return s.copyFrom(ctx, ways)
}

func (s *Store) copyFrom(ctx context.Context, ways []release.Way) error {
	var refused atomic.Bool
	for i, way := range ways {
		ways[i].Get = func(ctx context.Context, a release.Ask) ([]byte, error) {
			piece, err := way.Get(ctx, a)
			refused.CompareAndSwap(false, errors.Is(err, release.ErrBusy))
			return piece, err
		}
	}
	f := &update.Fetcher{Keys: s.cfg.Keys, Ways: func() []release.Way { return ways }}
	held, _ := s.release()
	r, unanswered := f.Newest(ctx, held.Version(), false)
	if unanswered != nil && refused.Load() && len(s.cfg.Keys) > 0 { // Other checks say whether the gateways can be reached.
		return errRefused
	}
	if !r.After(held.Version()) {
		if f.Distrusted() {
			return errDistrusted
		}
		if unanswered == nil && f.Lacks(held.Version()) != nil {
			return errUnnamed
		}
		if held == nil || time.Since(s.stocked) < mendEvery {
			return nil
		}
		r = held
	}
	_, err := f.OrEarlier(ctx, r, held.Version(), func(r *update.Release) error { return f.Stock(ctx, r, s.shelf) })
	if err != nil {
		return fmt.Errorf("it has yet to copy release %s from the gateways: %w", r.Version(), err)
	}
	s.stocked = time.Now()
	return nil
}
