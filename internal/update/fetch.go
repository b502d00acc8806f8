package update

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/release"
)

const (
	// atOnce is how many requests are open. Behind a front that speaks HTTP/1.1, each takes a connection.
	atOnce = 4
	// So many servers are asked for their newest release. Through the tunnel no two can hide it. A direct one sees the address.
	hiddenOpinions, directOpinions = 3, 2

	// Once one has offered a newer release, the others have secondOpinion left of their headTimeout.
	headTimeout, secondOpinion = 20 * time.Second, 3 * time.Second
	// pieceTimeout also bounds how slowly a hostile server can keep a download going.
	pieceTimeout = 40 * time.Second
	// A busy server is asked busyTries times, about busyWait apart, before the next is shown the caller's address.
	busyTries, busyWait = 5, time.Second
	// A file is given up after every way has failed it so often. The pause between rounds doubles from a second.
	maxRounds = 6
)

var (
	errNoAnswer  = errors.New("no server that has releases could be reached")
	errNoRelease = errors.New("that is not a release's .update file")
	errLacking   = errors.New("the server does not have the file")
	errForged    = errors.New("a file differs from what was signed")
	errCutOff    = errors.New("the download was cut off, and will go on from there if you try again")
)

// A Fetcher gets releases. It is safe for concurrent use.
type Fetcher struct {
	Keys Keys
	// Ways returns those that there are now, the best first.
	Ways func() []release.Way

	mu     sync.Mutex
	good   string          // the name of the way that last worked
	forged map[string]bool // those that have sent a false file

	council    council
	distrusted atomic.Bool
	sheltered  atomic.Bool // see Discreet
}

// Discreet returns a Fetcher with none of f's direct ways, from the moment that one which is not direct is open. So no
// portal can make a person show their address by withholding a file, or by closing the way.
func (f *Fetcher) Discreet() *Fetcher {
	discreet := &Fetcher{Keys: f.Keys}
	discreet.Ways = func() []release.Way {
		all := f.Ways()
		hidden := slices.DeleteFunc(slices.Clone(all), func(w release.Way) bool { return w.Direct })
		if len(hidden) == 0 && !discreet.sheltered.Load() {
			return all
		}
		discreet.sheltered.Store(true)
		return hidden
	}
	return discreet
}

// HeldBack reports whether a Discreet fetcher's error is one that a direct way might have avoided.
func (f *Fetcher) HeldBack(err error) bool {
	return f.sheltered.Load() && (errors.Is(err, errCutOff) || errors.Is(err, errForged) || err == errNoAnswer || err == errWithheld)
}

// Newest returns the newest release that some servers offer, or nil if they answer and have none. It asks no more
// once one is after the version have. Unless it is to insist, it also stops once enough have answered.
func (f *Fetcher) Newest(ctx context.Context, have string, insist bool) (*Release, error) {
	return f.newestBefore(ctx, have, nil, insist)
}

// newestBefore is Newest, but passes over a release that is not nil, and all later ones.
func (f *Fetcher) newestBefore(ctx context.Context, have string, withheld *Release, insist bool) (newest *Release, _ error) {
	answers, failure, asked := 0, errNoAnswer, map[string]bool{}
	for ways := f.nextToAsk(asked); len(ways) > 0; ways = f.nextToAsk(asked) {
		enough := opinions(ways[0])
		if newest.After(have) && len(asked)-len(ways) >= enough || answers >= enough && !insist || ctx.Err() != nil {
			break
		}
		found, errs := make([]*Release, len(ways)), make([]error, len(ways))
		var asking sync.WaitGroup
		waiting, giveUp := context.WithTimeout(ctx, headTimeout)
		for i, way := range ways {
			asking.Go(func() {
				found[i], errs[i] = f.head(waiting, way)
				if withheld != nil && !withheld.After(found[i].Version()) {
					found[i] = nil
				}
				if found[i].After(have) {
					time.AfterFunc(secondOpinion, giveUp)
				}
			})
		}
		asking.Wait()
		giveUp()
		for i, err := range errs {
			if err == nil {
				answers++
			} else if err == errUnsigned || err == errMalformed {
				failure = err
				f.distrusted.Store(true)
			}
			if found[i].After(newest.Version()) {
				newest = found[i]
				f.note(ways[i], nil)
			}
		}
	}
	if answers == 0 || newest == nil && failure != errNoAnswer {
		return nil, cmp.Or(ctx.Err(), failure)
	}
	return newest, nil
}

func opinions(way release.Way) int {
	if way.Direct {
		return directOpinions
	}
	return hiddenOpinions
}

// Distrusted reports whether a server has offered a release that the keys do not verify.
func (f *Fetcher) Distrusted() bool { return f.distrusted.Load() }

// nextToAsk returns the best ways that are not yet in asked, and adds them. A direct one never goes beside a hidden one.
// It lists them anew, since asking a dormant client's relay opens the others that are hidden.
func (f *Fetcher) nextToAsk(asked map[string]bool) (next []release.Way) {
	for _, way := range f.ways() {
		if !asked[way.Name] && (next == nil || len(next) < opinions(way) && way.Direct == next[0].Direct) {
			next, asked[way.Name] = append(next, way), true
		}
	}
	return next
}

// OrEarlier calls take with a release. If that cannot be fetched, it goes on to the newest earlier one that is offered and is
// after the version have, since anyone can name a release that this network has not published. It returns the one that
// was taken. If no earlier one is offered, the error is the first release's.
func (f *Fetcher) OrEarlier(ctx context.Context, r *Release, have string, take func(*Release) error) (*Release, error) {
	first := take(r)
	for err := first; err != nil; err = take(r) {
		if !errors.Is(err, errCutOff) && err != errForged && err != errUnnamed {
			return nil, err
		}
		r, _ = f.newestBefore(ctx, have, r, true)
		if !r.After(have) {
			return nil, first
		}
	}
	return r, nil
}

func (f *Fetcher) head(ctx context.Context, way release.Way) (*Release, error) {
	head, err := read(ctx, way, release.Head, nil, maxHead)
	if err != nil || len(head) == 0 {
		return nil, err
	}
	r, err := f.Keys.Verify(head)
	if err == nil && !f.permits(r) {
		if r.After(f.named()) {
			f.council.unnamed.Store(r)
		}
		return nil, nil
	}
	return r, err
}

// read appends the rest of a file to its start. With an error it returns what it has so far.
func read(ctx context.Context, way release.Way, name release.Name, file []byte, limit int) ([]byte, error) {
	for len(file) < limit {
		ask := release.Ask{Name: name, Offset: uint32(len(file)), Length: min(way.Piece, uint32(limit-len(file)))}
		piece, err := get(ctx, way, ask)
		switch {
		case err != nil:
			return file, err
		case len(piece) > int(ask.Length):
			return nil, errForged
		case len(piece) < int(ask.Length) || len(piece) == 0:
			return append(file, piece...), nil
		}
		file = append(file, piece...)
	}
	return file, nil
}

// get gives a way one pieceTimeout, however often it says that it is busy.
func get(ctx context.Context, way release.Way, ask release.Ask) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceTimeout)
	defer cancel()
	for tries := 1; ; tries++ {
		piece, err := way.Get(ctx, ask)
		if !errors.Is(err, release.ErrBusy) || tries == busyTries || !host.Sleep(ctx, busyWait/2+rand.N(busyWait)) {
			return piece, err
		}
	}
}

// file returns the one whose content has that name. It joins no two ways' bytes, so it knows whom to blame.
func (f *Fetcher) file(ctx context.Context, name release.Name) ([]byte, error) {
	begun, failure := map[string][]byte{}, errNoAnswer
	for round := 0; round < maxRounds; {
		ways, further := f.usable(), false
		for _, way := range ways {
			file, err := read(ctx, way, name, begun[way.Name], release.MaxFile)
			further = further || err != nil && len(file) > len(begun[way.Name])
			begun[way.Name] = nil
			switch {
			case err != nil:
				begun[way.Name] = file
			case nameOf(file) == name:
			case len(file) < release.MaxFile && len(file)%int(way.Piece) == 0: // It ended with an empty piece, as when a newer release takes its place.
				err = errLacking
			default:
				err = errForged
			}
			f.note(way, err)
			if err == nil || ctx.Err() != nil {
				return file, cmp.Or(err, ctx.Err())
			}
			failure = err
		}
		if len(ways) == 0 && len(f.Ways()) > 0 {
			return nil, errForged
		}
		if !further {
			round++
		}
		if round < maxRounds && !host.Sleep(ctx, time.Second<<round/2) {
			return nil, ctx.Err()
		}
	}
	return nil, fmt.Errorf("%w: %w", errCutOff, failure)
}

func (f *Fetcher) note(way release.Way, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.forged == nil {
		f.forged = map[string]bool{}
	}
	if err == nil {
		f.good = way.Name
	} else if err == errForged {
		f.forged[way.Name] = true
	}
}

// usable returns the ways that have not lied. The last to have worked comes before the others that are as direct.
func (f *Fetcher) usable() []release.Way {
	ways := slices.Clone(f.ways())
	f.mu.Lock()
	defer f.mu.Unlock()
	ways = slices.DeleteFunc(ways, func(w release.Way) bool { return f.forged[w.Name] })
	good := slices.IndexFunc(ways, func(w release.Way) bool { return w.Name == f.good })
	if good >= 0 {
		way := ways[good]
		first := slices.IndexFunc(ways, func(w release.Way) bool { return w.Direct == way.Direct })
		ways = slices.Insert(slices.Delete(ways, good, good+1), first, way)
	}
	return ways
}

// Builds returns what a release has. It keeps the index on a shelf.
func (f *Fetcher) Builds(ctx context.Context, r *Release, s Shelf) ([]Build, error) {
	err := f.fill(ctx, s, []release.Name{r.index}, userReserve, nil)
	if err != nil {
		return nil, err
	}
	return parseIndex(s.Read(r.index))
}

// fill fetches those of some files that a shelf lacks, if that leaves its disk a reserve. Progress, if not nil, is told how many it has.
func (f *Fetcher) fill(ctx context.Context, s Shelf, names []release.Name, reserve int64, progress func(done, of int)) error {
	err := s.fits(s.lacking(names), reserve)
	if err != nil {
		return err
	}
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(atOnce)
	var counting sync.Mutex
	done := 0
	for _, name := range names {
		fetching.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if s.Read(name) == nil {
				file, err := f.file(ctx, name)
				if err == nil {
					err = s.fits(int64(len(file)), reserve) // Others may be filling the same disk.
				}
				if err == nil {
					err = s.put(name, file)
				}
				if err != nil {
					return err
				}
			}
			counting.Lock()
			defer counting.Unlock()
			done++
			if progress != nil {
				progress(done, len(names))
			}
			return nil
		})
	}
	return fetching.Wait()
}

// FromFile returns a Fetcher that reads a release's .update file, which stays open until ctx ends.
func FromFile(ctx context.Context, keys Keys, path string) (*Fetcher, error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the release's .update file: %w", err)
	}
	context.AfterFunc(ctx, func() { archive.Close() })
	head, _ := readFile(archive, release.Head)
	if len(head) == 0 {
		return nil, errNoRelease
	}
	get := func(_ context.Context, a release.Ask) ([]byte, error) {
		file, err := readFile(archive, a.Name)
		if err != nil {
			return nil, errForged // Trying again would not help.
		}
		return a.Of(file), nil
	}
	ways := []release.Way{{Name: "the file", Unbound: true, Piece: release.MaxFile, Get: get}}
	return &Fetcher{Keys: keys, Ways: func() []release.Way { return ways }}, nil
}

func readFile(folder fs.FS, name release.Name) ([]byte, error) {
	f, err := folder.Open(fileName(name))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, release.MaxFile))
}
