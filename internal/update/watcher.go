package update

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/release"
)

const (
	// A program looks for a release about every lookEvery, at random times, so that they are no fingerprint.
	lookEvery = 12 * time.Hour
	// It tries about every tryEvery until a server has answered, and every tooOldEvery while it is too old.
	tryEvery, tooOldEvery = time.Minute, 10 * time.Minute
	// wakeEvery is how often it notices that it has a way again, or has become too old. That uses no network.
	wakeEvery = 10 * time.Second
)

var errNoneYet = errors.New("no server offers a newer version yet")

// A Watcher looks for releases while a client or a relay runs, and installs one on request. It is safe for concurrent use.
type Watcher struct {
	Program Program
	Dir     string // the role's. The newest head is kept there, so that the notice outlasts a restart
	Ways    func() []release.Way
	TooOld  func() bool
	Log     *slog.Logger
	// Restart, if not nil, starts the installed program in this one's place.
	Restart func()
	// Spread, if above zero, has Run install each release and restart, at a random time within so long of learning of it.
	Spread time.Duration

	mu     sync.Mutex
	state  state
	wanted chan struct{}
}

// state is all that the page shows.
type state struct {
	newest    *Release // nil unless it is newer than the program
	installed string   // a newer version that is used from the next start
	setback   string   // one that has been tried, and has failed
	obstacle  error    // to replacing the program
	cancel    func()   // nil unless it is at work for the person
	percent   int
	err       error // of the last thing that the person asked for
	heldBack  bool  // that might work by a direct way
	directly  bool  // the person has allowed those
}

func memory(dir string) Shelf { return Shelf(filepath.Join(dir, "data", "newest-release")) }

// Known returns the release that the role in dir has learnt of, if that is newer than p, or else nil.
func (p Program) Known(dir string) *Release {
	r := memory(dir).Release(p.Keys)
	if p.TakesReleases() != nil || !r.After(p.Version) {
		return nil
	}
	return r
}

// Quote returns a folder's name as it can be typed in a command, from anywhere.
func Quote(dir string) string {
	whole, err := filepath.Abs(dir)
	if err == nil {
		dir = whole
	}
	if strings.Contains(dir, " ") {
		return `"` + dir + `"`
	}
	return dir
}

// Find returns the newer of the release that f offers and a known one, which may be nil. It returns nil unless that is newer than p.
func (p Program) Find(ctx context.Context, f *Fetcher, known *Release, insist bool) (*Release, error) {
	r, err := f.Newest(ctx, p.Version, insist)
	if err != nil || !r.After(p.Version) || known.After(r.version) {
		return known, err
	}
	return r, nil
}

func (w *Watcher) change(f func(*state)) state {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wanted == nil {
		w.wanted = make(chan struct{}, 1)
	}
	f(&w.state)
	return w.state
}

func (w *Watcher) snapshot() state { return w.change(func(*state) {}) }

func (w *Watcher) fetcher(direct bool) *Fetcher {
	return &Fetcher{Keys: w.Program.Keys, Ways: func() []release.Way {
		return slices.DeleteFunc(w.Ways(), func(way release.Way) bool { return way.Direct && !direct })
	}}
}

// Run returns when ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	w.learn(w.Program.Known(w.Dir))
	w.refresh()
	scale := func(d time.Duration) time.Duration { // A short spread shortens all waits.
		if w.Spread > 0 {
			d = min(d, w.Spread/4)
		}
		return d/2 + rand.N(d+1)
	}
	wait := newCountdown(w.Program, w.Spread)
	var attempted time.Time                 // to install unattended
	var tried, answered, sufficed time.Time // the last is when it was last not too old
	for retry, again, soon := scale(tryEvery), scale(lookEvery), scale(tooOldEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-w.wanted:
			w.install(ctx)
			continue
		case <-time.After(scale(wakeEvery)):
		}
		w.refresh()
		tooOld := w.TooOld() && w.snapshot().newest == nil
		// The wall clock counts the time for which a laptop has slept.
		since := func(t time.Time) time.Duration { return time.Since(t.Round(0)).Abs() }
		f := w.fetcher(tooOld)
		if !tooOld {
			sufficed = time.Now() // Everyone becomes too old at once, and must not ask at once.
		}
		ripe := wait.due() && time.Since(attempted) >= again
		due := ripe || since(answered) >= again || min(since(answered), since(sufficed)) >= soon
		if !due || since(tried) < retry || len(f.Ways()) == 0 {
			continue
		}
		r, err := w.Program.Find(ctx, f, nil, false)
		tried, retry = time.Now(), scale(min(2*retry, tooOldEvery))
		if err != nil {
			continue
		}
		answered, retry, again, soon = tried, scale(tryEvery), scale(lookEvery), scale(tooOldEvery)
		worked.Store(true)
		if !w.Program.away {
			w.Program.removeEarlier()
		}
		w.learn(r)
		if w.Spread > 0 {
			wait.offer(r)
		}
		if ripe && wait.due() { // It is still the one on offer.
			attempted = time.Now()
			w.installUnattended(ctx, f, r)
		}
	}
}

// refresh looks at the disk, where another process may have installed a version, or made room.
func (w *Watcher) refresh() {
	s := w.snapshot()
	if s.obstacle != nil {
		s.obstacle = w.Program.Replaceable()
	}
	t, _ := w.Program.load()
	w.change(func(now *state) {
		now.obstacle, now.setback = s.obstacle, ""
		switch {
		case t.Version == w.Program.Version:
		case t.inUse() && (now.installed != "" || !now.newest.After(t.Version)):
			now.installed = t.Version
		case t.Stage == failed:
			now.installed, now.setback = "", t.Version
		}
	})
}

// learn takes a release that is newer than the program, or nil.
func (w *Watcher) learn(r *Release) {
	if !r.After(w.snapshot().newest.Version()) {
		return
	}
	if r.After(w.Program.Known(w.Dir).Version()) {
		memory(w.Dir).put(release.Head, r.head) // If that fails, it is learnt again after a restart.
	}
	obstacle := w.Program.Replaceable()
	w.change(func(s *state) { s.newest, s.obstacle, s.installed = r, obstacle, "" })
	w.Log.Info("a newer version is available; leave this running while you update", "version", r.version, "run", "hopscotch update --dir "+Quote(w.Dir))
}

// install does what the person has asked for.
func (w *Watcher) install(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f := w.fetcher(true)
	if !w.snapshot().directly && !w.TooOld() {
		f = f.Discreet()
	}
	w.change(func(s *state) { s.cancel, s.percent, s.err = cancel, 0, nil })
	r, err := w.Program.Find(ctx, f, w.snapshot().newest, w.TooOld())
	w.learn(r)
	if r == nil {
		err = cmp.Or(err, errNoneYet)
	} else {
		r, err = w.Program.Update(ctx, f, r, func(done, of int) { w.change(func(s *state) { s.percent = 100 * done / of }) })
	}
	w.change(func(s *state) {
		s.cancel, s.heldBack = nil, f.HeldBack(err)
		if err == nil {
			s.installed, s.setback = r.version, ""
		}
		if ctx.Err() == nil {
			s.err = err
		}
	})
}
