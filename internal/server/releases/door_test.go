package releases

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/update"
	"example.com/hopscotch/internal/update/updatetest"
)

// pull asks for pieces from an address until ctx ends, and counts those that it is given.
func pull(ctx context.Context, b *budget, address [4]byte, pause time.Duration, got *atomic.Int64) {
	for host.Sleep(ctx, pause) {
		if b.take(ctx, quota.ByAddress(netip.AddrFrom4(address)), release.MaxPiece) {
			got.Add(1)
		}
	}
}

func TestAFloodSpendsNoMoreThanTheBudgetAndLeavesOthersTheirShare(t *testing.T) {
	const daily, span = 20e9, 30 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		b := newBudget(daily)
		var flood, honest atomic.Int64
		var callers sync.WaitGroup
		for i := range byte(12) {
			callers.Go(func() { pull(ctx, b, [4]byte{198, 51, i, i}, 100*time.Millisecond, &flood) })
		}
		time.Sleep(time.Minute)
		if flood.Load()*release.MaxPiece > 61*maxRate {
			t.Errorf("it sent %d pieces in the first minute", flood.Load())
		}
		time.Sleep(span/2 - time.Minute) // What was saved up has gone.
		before := flood.Load()
		pull(ctx, b, [4]byte{203, 0, 113, 1}, time.Millisecond, &honest)
		callers.Wait()
		spent := float64(flood.Load()+honest.Load()) * (release.MaxPiece + requestCost)
		allowed := daily/8 + daily*7/8*span.Hours()/24
		if spent > allowed || spent < allowed*0.9 || honest.Load() < (flood.Load()-before)/2 {
			t.Errorf("it spent %.0f of %.0f. One person got %d pieces, beside the flood's %d", spent, allowed, honest.Load(), flood.Load()-before)
		}
	})
}

func TestADoorServesItsReleaseUnlessItIsBusyOrHasNoBudget(t *testing.T) {
	key := updatetest.NewKey()
	files, keys := updatetest.Release("v1.0.0", "hopscotch test/64", []byte("program"), key), update.Keys{key.Fingerprint()}
	synctest.Test(t, func(t *testing.T) {
		dir, other := t.TempDir(), errors.New("not for a release")
		open := func(cfg Config) frontdoor.Config {
			registry := metrics.New()
			return Open(cfg, dir, slog.New(slog.DiscardHandler), registry).AtDoor(frontdoor.Config{
				Metrics: registry, OnShed: func() {}, Parse: func([]byte) (frontdoor.Job, error) { return nil, other },
			})
		}
		answers := func(when string, door frontdoor.Config, want []byte, wantErr error) {
			t.Helper()
			job, _ := door.Parse(release.Ask{Length: release.MaxPiece}.Encode())
			got, err := release.Open(job(t.Context()))
			if !bytes.Equal(got, want) || err != wantErr {
				t.Errorf("%s it answers %q, %v", when, got, err)
			}
		}
		door := open(Config{Keys: keys, Daily: 1e9})
		answers("at first", door, nil, nil)
		r, _ := keys.Verify(files[release.Head])
		f := &update.Fetcher{Keys: keys, Ways: func() []release.Way { return []release.Way{files.Way("")} }}
		_, err := door.Parse([]byte{1})
		if err != other || f.Stock(t.Context(), r, ShelfIn(dir)) != nil {
			t.Fatal("it took another's request, or could not be stocked")
		}
		time.Sleep(rereadEvery)
		answers("once it is stocked", door, files[release.Head], nil)
		door.OnShed()
		answers("in a wave", door, nil, release.ErrBusy)
		time.Sleep(standAside)
		answers("after it", door, files[release.Head], nil)
		answers("with no budget", open(Config{Keys: keys}), nil, release.ErrBusy)
		answers("with other keys", open(Config{Keys: update.Keys{"SHA256:x"}, Daily: 1e9}), nil, nil)
	})
}

func TestAPortalCopiesAReleaseFromAGatewayThatStrangersFlood(t *testing.T) {
	tier.Slow(t)
	key := updatetest.NewKey()
	program := make([]byte, 9e6)
	rand.Read(program)
	network, portal := withPortal(t, record.Key{})
	files := updatetest.Release("v1.0.0", "hopscotch test/64", program, key)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		var callers sync.WaitGroup
		defer callers.Wait()
		defer cancel()
		keys, shelf := update.Keys{key.Fingerprint()}, ShelfIn(t.TempDir())
		gateway := Open(Config{Keys: keys, Daily: Defaults.Daily}, t.TempDir(), slog.New(slog.DiscardHandler), metrics.New())
		gateway.network.Store(network)
		if Publish(ctx, &update.Fetcher{Ways: func() []release.Way { return []release.Way{files.Way("")} }}, gateway.dir) != nil {
			t.Fatal("it could not be stocked")
		}
		b, door := gateway.budget, gateway.AtDoor(frontdoor.Config{Metrics: metrics.New()})
		for i := range byte(8) {
			callers.Go(func() { pull(ctx, b, [4]byte{11 + i, 0, 0, 1}, 20*time.Millisecond, new(atomic.Int64)) })
		}
		way := release.Way{Unbound: true, Piece: release.MaxPiece, Get: func(ctx context.Context, a release.Ask) ([]byte, error) {
			job, _ := door.Parse(sign(network, portal, record.Key{}, a))
			return release.Open(job(ctx))
		}}
		f := &update.Fetcher{Keys: update.Keys{key.Fingerprint()}, Ways: func() []release.Way { return []release.Way{way} }}
		time.Sleep(15 * time.Minute) // What was saved up has gone.
		for ; ctx.Err() == nil; host.Sleep(ctx, Defaults.Every) {
			r, _ := f.Newest(ctx, "", false)
			if r != nil && f.Stock(ctx, r, shelf) == nil {
				return
			}
		}
		t.Error("the portal has no release")
	})
}

func TestAServerWarnsWhileEveryGatewayRefusesToNameItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Open(Config{Keys: update.Keys{updatetest.NewKey().Fingerprint()}}, t.TempDir(), slog.New(slog.DiscardHandler), metrics.New())
		answering := func(name string, err error) release.Way {
			return release.Way{Name: name, Piece: release.MaxPiece, Get: func(context.Context, release.Ask) ([]byte, error) { return nil, err }}
		}
		down := errors.New("no route")
		for _, c := range []struct{ one, other, want error }{
			{release.ErrBusy, release.ErrBusy, errRefused}, {release.ErrBusy, down, errRefused}, {release.ErrBusy, nil, nil}, {down, down, nil},
		} {
			err := s.copyFrom(t.Context(), []release.Way{answering("one", c.one), answering("other", c.other)})
			if err != c.want {
				t.Errorf("gateways answer %v and %v, and it says %v", c.one, c.other, err)
			}
		}
	})
}

func TestOnlyWhatAServerWillOfferIsPublishedAndAnythingElseIsWarnedOf(t *testing.T) {
	key := updatetest.NewKey()
	files, right, wrong := updatetest.Release("v1.0.0", "hopscotch test/64", []byte("program"), key), update.Keys{key.Fingerprint()}, update.Keys{"SHA256:x"}
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		for _, c := range []struct {
			cfg    Config
			offers bool
		}{{Config{Daily: 1e9}, false}, {Config{Keys: wrong, Daily: 1e9}, false}, {Config{Keys: right}, false}, {Config{Keys: right, Daily: 1e9}, true}} {
			s := Open(c.cfg, dir, slog.New(slog.DiscardHandler), metrics.New())
			door := s.AtDoor(frontdoor.Config{Metrics: metrics.New()})
			s.release()
			err := Publish(t.Context(), &update.Fetcher{Keys: right, Ways: func() []release.Way { return []release.Way{files.Way("")} }}, dir)
			job, _ := door.Parse(release.Ask{Length: release.MaxPiece}.Encode())
			head, _ := release.Open(job(t.Context()))
			if (err == nil) != c.offers || (len(head) > 0) != c.offers {
				t.Errorf("with %+v it offers %d bytes: %v", c.cfg, len(head), err)
			}
		}
		for _, keys := range []update.Keys{nil, wrong} {
			_, onShelf := Open(Config{Keys: keys}, dir, slog.New(slog.DiscardHandler), metrics.New()).release()
			atGateway := Open(Config{Keys: keys}, t.TempDir(), slog.New(slog.DiscardHandler), metrics.New()).copyFrom(t.Context(), []release.Way{files.Way("")})
			if onShelf != errDistrusted || atGateway != errDistrusted {
				t.Errorf("with the keys %q it warns %v, and %v", keys, onShelf, atGateway)
			}
		}
	})
}

// withPortal returns a network whose gateway has a key, and the signer of its portal.
func withPortal(t *testing.T, gateway record.Key) (*record.Network, record.Signer) {
	portal := record.NewSeed().Signer()
	roster := recordtest.Roster(1, time.Now())
	roster.Gateways[0].Key, roster.Portals[0].Key = gateway, portal.Key()
	network, err := record.NewNetwork(roster)
	if err != nil {
		t.Fatal(err)
	}
	return network, portal
}

func TestOnlyAListedServersOwnRequestToThisGatewaySpendsTheServersBudget(t *testing.T) {
	self, stranger, a := record.NewSeed().Signer().Key(), record.NewSeed().Signer(), release.Ask{Length: 1}
	network, portal := withPortal(t, self)
	genuine := sign(network, portal, self, a)
	for name, request := range map[string][]byte{
		"its own": genuine, "no signature": a.Encode(), "half of one": genuine[:len(genuine)-9], "zeros": append(a.Encode(), make([]byte, 96)...),
		"a stranger's": sign(network, stranger, self, a), "one to another gateway": sign(network, portal, stranger.Key(), a),
		"one for another piece": append(a.Encode(), sign(network, portal, self, release.Ask{Length: 2})[len(a.Encode()):]...),
	} {
		parsed, ok := release.Parse(request)
		_, listed := signerOf(network, self, parsed, request)
		if !ok || parsed != a || listed != (name == "its own") {
			t.Errorf("%s is taken for a server's: %v", name, listed)
		}
	}
}
