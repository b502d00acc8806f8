package update

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/update/updatetest"
)

const build = "hopscotch test/64"

var (
	publisher, spare, stranger = updatetest.NewKey(), updatetest.NewKey(), updatetest.NewKey()
	keys                       = Keys{publisher.Fingerprint(), spare.Fingerprint()}
)

func noise(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func fetcher(ways ...release.Way) *Fetcher {
	return &Fetcher{Keys: keys, Ways: func() []release.Way { return slices.Clone(ways) }}
}

func verify(t *testing.T, files updatetest.Files) *Release {
	t.Helper()
	r, err := keys.Verify(files[release.Head])
	check(t, err)
	return r
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// altered passes an honest way's pieces through a function.
func altered(way release.Way, alter func(context.Context, release.Ask, []byte) ([]byte, error)) release.Way {
	honest := way.Get
	way.Get = func(ctx context.Context, a release.Ask) ([]byte, error) {
		piece, err := honest(ctx, a)
		if err != nil {
			return nil, err
		}
		return alter(ctx, a, slices.Clone(piece))
	}
	return way
}

func counted(way release.Way, bytes *atomic.Int64) release.Way {
	return altered(way, func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) {
		bytes.Add(int64(len(piece)))
		return piece, nil
	})
}

func download(t *testing.T, f *Fetcher, r *Release, s Shelf) ([]byte, error) {
	builds, err := f.Builds(t.Context(), r, s)
	if err != nil {
		return nil, err
	}
	return f.Program(t.Context(), builds[0], s, nil)
}

func TestOnlyATrustedKeysSignatureOfAReleaseCounts(t *testing.T) {
	head := func(signers ...updatetest.Key) []byte {
		return updatetest.Release("v1.2.0", build, nil, signers...)[release.Head]
	}
	sums := head()
	for name, c := range map[string]struct {
		head []byte
		want error
	}{
		"the publisher's":               {head(publisher), nil},
		"the spare's":                   {head(spare), nil},
		"a later key's and then an old": {head(stranger, spare), nil},
		"nobody's":                      {sums, errUnsigned},
		"a stranger's":                  {head(stranger), errUnsigned},
		"renumbered":                    {bytes.Replace(head(publisher), []byte("1.2.0"), []byte("9.2.0"), 1), errUnsigned},
		"with a line before":            {slices.Concat(bytes.Replace(sums, []byte("1.2.0"), []byte("9.2.0"), 1), head(publisher)), errUnsigned},
		"with a line after":             {slices.Concat(head(publisher), bytes.Replace(sums, []byte("1.2.0"), []byte("9.2.0"), 1)), nil},
		"signed for another use":        {slices.Concat(sums, publisher.Sign(sums, "git")), errUnsigned},
		"from before updates":           {slices.Concat([]byte("x\n"), publisher.Sign([]byte("x\n"), namespace)), errMalformed},
	} {
		r, err := keys.Verify(c.head)
		if err != c.want || err == nil && r.Version() != "v1.2.0" {
			t.Errorf("%s: %q, %v", name, r.Version(), err)
		}
	}
	_, err := Keys{}.Verify(head(publisher))
	if err != errUnsigned {
		t.Errorf("with no keys: %v", err)
	}
}

func FuzzNoHeadVerifiesButASignedOne(f *testing.F) {
	files := updatetest.Release("v1.2.0", build, nil, publisher)
	signed, _ := keys.Verify(files[release.Head])
	f.Add(files[release.Head])
	f.Add(files[signed.index])
	f.Fuzz(func(t *testing.T, file []byte) {
		parseIndex(file)
		r, err := keys.Verify(file)
		if err == nil && (r.version != signed.version || r.index != signed.index) {
			t.Errorf("it took %q", file)
		}
	})
}

func TestTwoServersCannotHideARelease(t *testing.T) {
	old, fresh := updatetest.Release("v1.1.0", build, nil, publisher), updatetest.Release("v1.10.0", build, nil, publisher)
	silent := altered(old.Way("silent"), func(ctx context.Context, _ release.Ask, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	for name, hostile := range map[string]release.Way{
		"none": updatetest.Files{}.Way("none"), "an older one": old.Way("old"), "silence": silent,
		"a forged one": updatetest.Release("v9.0.0", build, nil, stranger).Way("forged"),
	} {
		synctest.Test(t, func(t *testing.T) {
			began, honest := time.Now(), altered(fresh.Way("honest"), func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) {
				time.Sleep(2 * time.Second)
				return piece, nil
			})
			r, err := fetcher(hostile, old.Way("accomplice"), honest).Newest(t.Context(), "v1.0.0", false)
			if r.Version() != "v1.10.0" || time.Since(began) > 5*time.Second {
				t.Errorf("beside %s it found %q: %v", name, r.Version(), err)
			}
		})
	}

	var asked atomic.Int64
	f := fetcher(old.Way("first"), old.Way("second"), old.Way("third"), counted(fresh.Way("fourth"), &asked))
	r, _ := f.Newest(t.Context(), "v1.1.0", false)
	if r.Version() != "v1.1.0" || asked.Load() != 0 {
		t.Error("it showed itself to a fourth server")
	}
	r, _ = f.Newest(t.Context(), "v1.1.0", true)
	if r.Version() != "v1.10.0" {
		t.Error("a program that is too old believed three servers")
	}
}

func TestNoAnswerIsNotTakenForNoRelease(t *testing.T) {
	down := release.Way{Piece: 1, Get: func(context.Context, release.Ask) ([]byte, error) { return nil, os.ErrDeadlineExceeded }}
	for want, f := range map[error]*Fetcher{
		errNoAnswer: fetcher(down), nil: fetcher(down, updatetest.Files{}.Way("none")),
		errUnsigned: fetcher(updatetest.Files{}.Way("none"), updatetest.Release("v2.0.0", build, nil, stranger).Way("forged")),
	} {
		r, err := f.Newest(t.Context(), "v1.0.0", false)
		if r != nil || err != want {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAHostileServerCostsLittleAndChangesNothing(t *testing.T) {
	program := noise(20 * release.MaxFile)
	files := updatetest.Release("v2.0.0", build, program, publisher)
	r, other := verify(t, files), updatetest.Release("v1.0.0", build, noise(100), publisher)
	for name, alter := range map[string]func(context.Context, release.Ask, []byte) ([]byte, error){
		"a changed bit": func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) { piece[0] ^= 1; return piece, nil },
		"endless data":  func(_ context.Context, a release.Ask, _ []byte) ([]byte, error) { return make([]byte, a.Length), nil },
		"too much":      func(_ context.Context, a release.Ask, _ []byte) ([]byte, error) { return make([]byte, a.Length+1), nil },
		"a trickle":     func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) { return piece[:1], nil },
		"nothing":       func(context.Context, release.Ask, []byte) ([]byte, error) { return nil, nil },
		"always busy":   func(context.Context, release.Ask, []byte) ([]byte, error) { return nil, release.ErrBusy },
		"silence": func(ctx context.Context, _ release.Ask, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"another release's": func(_ context.Context, a release.Ask, _ []byte) ([]byte, error) {
			return a.Of(other[verify(t, other).index]), nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var wasted atomic.Int64
			hostile, began := counted(altered(files.Way("hostile"), alter), &wasted), time.Now()
			got, err := download(t, fetcher(hostile, files.Way("honest")), r, Shelf(t.TempDir()))
			if !bytes.Equal(got, program) || wasted.Load() > release.MaxFile || time.Since(began) > pieceTimeout {
				t.Errorf("%s: %v, after %v and %d false bytes", name, err, time.Since(began), wasted.Load())
			}
			got, err = download(t, fetcher(hostile), r, Shelf(t.TempDir()))
			if err == nil || got != nil || time.Since(began) > 10*time.Minute {
				t.Errorf("%s alone: %v, after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestADownloadGoesOnFromWhereItWasCut(t *testing.T) {
	program := noise(20 * release.MaxFile)
	files := updatetest.Release("v2.0.0", build, program, publisher)
	synctest.Test(t, func(t *testing.T) {
		var sent, requests atomic.Int64
		limit, shelf := int64(len(program)/2), Shelf(t.TempDir())
		f := fetcher(counted(altered(files.Way("only"), func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) {
			if sent.Load() > limit || requests.Add(1)%7 == 0 { // No part comes without a failure.
				return nil, os.ErrDeadlineExceeded
			}
			return piece, nil
		}), &sent))
		_, err := download(t, f, verify(t, files), shelf)
		if !errors.Is(err, errCutOff) {
			t.Fatal(err)
		}
		limit *= 3
		got, err := download(t, f, verify(t, files), shelf)
		if !bytes.Equal(got, program) || sent.Load() > int64(len(program)+(atOnce+1)*release.MaxFile) {
			t.Errorf("%d bytes were sent for %d: %v", sent.Load(), len(program), err)
		}
	})
}

func TestAShelfOffersOnlyWholeReleasesAndNeverGoesBack(t *testing.T) {
	first, second := updatetest.Release("v1.0.0", build, noise(1000), publisher), updatetest.Release("v2.0.0", build, noise(2*release.MaxFile), publisher)
	synctest.Test(t, func(t *testing.T) {
		shelf := Shelf(t.TempDir())
		stock := func(files updatetest.Files) error {
			return fetcher(files.Way("")).Stock(t.Context(), verify(t, files), shelf)
		}
		holds := func(files updatetest.Files) {
			t.Helper()
			for name, file := range files {
				if !bytes.Equal(shelf.Read(name), file) {
					t.Fatalf("it lacks %s", fileName(name))
				}
			}
		}
		check(t, stock(first))
		builds, _ := parseIndex(second[verify(t, second).index])
		partial := maps.Clone(second)
		delete(partial, builds[0].parts[1])
		if stock(partial) == nil {
			t.Fatal("it took part of a release")
		}
		holds(first)
		check(t, stock(second))
		if stock(first) == nil || stock(updatetest.Release("v2.0.0", build, noise(5), publisher)) == nil {
			t.Error("it took an older release, or another of the same version")
		}
		check(t, os.WriteFile(shelf.path(builds[0].parts[0]), []byte("spoilt"), 0o600))
		check(t, stock(second))
		holds(second)
		entries, _ := os.ReadDir(string(shelf))
		if len(entries) != len(second)+1 {
			t.Errorf("it keeps %d files", len(entries))
		}
	})
}

func TestNoServerIsAskedDirectlyWhileHiddenOnesAreLeft(t *testing.T) {
	files := updatetest.Release("v1.0.0", build, nil, publisher)
	var shown, awake atomic.Int64
	down := altered(files.Way("down"), func(context.Context, release.Ask, []byte) ([]byte, error) { return nil, os.ErrDeadlineExceeded })
	direct, waking := counted(files.Way("direct"), &shown), counted(files.Way("relay"), &awake)
	direct.Direct, waking.Direct = true, true
	r, err := fetcher(down, files.Way("first"), files.Way("second"), direct).Newest(t.Context(), "v1.0.0", false)
	if r == nil || shown.Load() != 0 {
		t.Errorf("beside one that is down, %d bytes came directly: %v", shown.Load(), err)
	}

	// A dormant client lists only its relay, and the rest once that has woken it.
	newer := updatetest.Release("v2.0.0", build, nil, publisher)
	f := &Fetcher{Keys: keys, Ways: func() []release.Way {
		if awake.Load() == 0 {
			return []release.Way{waking}
		}
		return []release.Way{files.Way("relay"), newer.Way("hidden"), direct}
	}}
	r, err = f.Newest(t.Context(), "v0.9.0", false)
	if r.Version() != "v2.0.0" || shown.Load() != 0 {
		t.Errorf("after waking it found %q, and %d bytes came directly: %v", r.Version(), shown.Load(), err)
	}
}

func TestSayingBusyBuysASlowServerNoMoreTime(t *testing.T) {
	files := updatetest.Release("v2.0.0", build, noise(release.MaxFile/2), publisher)
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		slow := altered(files.Way("slow"), func(ctx context.Context, _ release.Ask, piece []byte) ([]byte, error) {
			if !host.Sleep(ctx, pieceTimeout-time.Second) {
				return nil, ctx.Err()
			} else if requests.Add(1)%busyTries != 0 {
				return nil, release.ErrBusy
			}
			return piece, nil
		})
		began := time.Now()
		_, err := download(t, fetcher(slow, files.Way("honest")), verify(t, files), Shelf(t.TempDir()))
		if err != nil || time.Since(began) > 6*pieceTimeout {
			t.Errorf("six pieces took %v: %v", time.Since(began), err)
		}
	})
}

func TestAFileThatIsNoReleaseIsCalledThat(t *testing.T) {
	for _, name := range []string{"hopscotch.exe", "head"} {
		var packed bytes.Buffer
		archive, path := zip.NewWriter(&packed), filepath.Join(t.TempDir(), "release.zip")
		archive.Create(name)
		check(t, errors.Join(archive.Close(), os.WriteFile(path, packed.Bytes(), 0o600)))
		_, err := FromFile(t.Context(), keys, path)
		if err != errNoRelease {
			t.Errorf("with only an empty %s: %v", name, err)
		}
	}
}

func TestAPortalThatClosesTheHiddenWaysDoesNotOpenTheDirectOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := updatetest.Release("v2.0.0", build, noise(release.MaxFile), publisher)
		var sent, shown atomic.Int64
		direct := counted(files.Way("direct"), &shown)
		direct.Direct = true
		f := (&Fetcher{Keys: keys, Ways: func() []release.Way {
			if sent.Load() > 0 {
				return []release.Way{direct}
			}
			return []release.Way{counted(files.Way("relay"), &sent), direct}
		}}).Discreet()
		_, err := download(t, f, verify(t, files), Shelf(t.TempDir()))
		if !f.HeldBack(err) || shown.Load() != 0 {
			t.Errorf("%d bytes came directly: %v", shown.Load(), err)
		}
	})
}

func TestAServerThatReplacesItsReleaseDuringADownloadIsNoForger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := updatetest.Release("v2.0.0", build, noise(300_000), publisher)
		way := altered(files.Way(""), func(_ context.Context, a release.Ask, piece []byte) ([]byte, error) {
			return map[bool][]byte{true: piece}[a.Offset < 2*release.MaxPiece], nil
		})
		_, err := download(t, fetcher(way), verify(t, files), Shelf(t.TempDir()))
		if !errors.Is(err, errLacking) {
			t.Error(err)
		}
	})
}
