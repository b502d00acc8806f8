package update

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/update/updatetest"
)

func script(version string) []byte {
	return fmt.Appendf(nil, "#!/bin/sh\necho hopscotch %s go1 test/64\nexit\n", version)
}

func releaseOf(version string) updatetest.Files {
	return updatetest.Release(version, build, script(version), publisher)
}

func installed(t *testing.T, link string) Program {
	p := Program{Name: "hopscotch", System: "test/64", Version: "v1.0.0", Keys: keys, Path: filepath.Join(t.TempDir(), "hopscotch")}
	check(t, os.WriteFile(p.Path, WithLink(script(p.Version), link), 0o750))
	return p
}

// is fails unless the program's commands are now done by a file with that content.
func (p Program) is(t *testing.T, file []byte) {
	t.Helper()
	got, err := os.ReadFile(cmp.Or(p.Successor(), p.Path))
	if !bytes.Equal(got, file) {
		t.Fatalf("the program is %q: %v", got, err)
	}
}

// files lists all that is beside the program, but for the state and its locks.
func (p Program) files() string {
	var names []string
	filepath.WalkDir(filepath.Dir(p.Path), func(_ string, e os.DirEntry, err error) error {
		if err == nil && !e.IsDir() && !slices.Contains([]string{stateName, lockName, keptName, relayName}, e.Name()) {
			names = append(names, e.Name())
		}
		return nil
	})
	slices.Sort(names)
	return strings.Join(names, " ")
}

func (p Program) take(t *testing.T, files updatetest.Files) error {
	return p.Install(t.Context(), fetcher(files.Way("")), verify(t, files), nil)
}

func TestAnUpdateKeepsTheLinkAndTheModeAndOnlyTheVersionsThatMayBeNeeded(t *testing.T) {
	for _, link := range []string{"", "hopscotch://abc"} {
		p := installed(t, link)
		check(t, p.take(t, releaseOf("v1.1.0")))
		unproved := p
		unproved.Version, unproved.away, unproved.onTrial = "v1.1.0", true, true
		check(t, unproved.take(t, releaseOf("v1.3.0")))
		check(t, p.take(t, releaseOf("v1.2.0"))) // by a process that is still of the first version
		p.is(t, WithLink(script("v1.3.0"), link))
		if p.files() != "hopscotch hopscotch-v1.3.0 hopscotch.old-v1.0.0" {
			t.Errorf("it keeps %s", p.files())
		}
		Program{Path: p.Path}.is(t, WithLink(script("v1.0.0"), link))
		Program{Path: p.aside("v1.0.0")}.is(t, WithLink(script("v1.0.0"), link))
		check(t, p.promote("v1.3.0"))
		Program{Path: p.Path}.is(t, WithLink(script("v1.3.0"), link))
		info, _ := os.Stat(p.Path)
		if info.Mode().Perm() != 0o750 || p.files() != "hopscotch" {
			t.Errorf("its mode is %v, among %s", info.Mode(), p.files())
		}
	}
}

func TestEveryVersionKnowsTheProgramsName(t *testing.T) {
	for _, name := range []string{"hopscotch", "Hopscotch (1).exe", "a.old-vintage"} {
		p := Program{Path: filepath.Join(t.TempDir(), name)}
		check(t, os.WriteFile(p.Path, nil, 0o700))
		for _, file := range []string{p.Path, p.aside("v1.0.0-rc.1"), p.candidate("v1.1.0")} {
			if lastingName(file) != p.Path {
				t.Errorf("%s takes %s for its name", file, lastingName(file))
			}
		}
	}
}

func TestWhatIsNotTheNextVersionOfThisProgramIsNotInstalled(t *testing.T) {
	for name, c := range map[string]struct {
		files updatetest.Files
		want  error
	}{
		"the same":               {releaseOf("v1.0.0"), errNotNewer},
		"an older one":           {releaseOf("v0.9.9"), errNotNewer},
		"its own trial version":  {releaseOf("v1.0.0-rc1"), errNotNewer},
		"another system's":       {updatetest.Release("v2.0.0", "hopscotch test/32", script("v2.0.0"), publisher), errNoBuild},
		"another program":        {updatetest.Release("v2.0.0", "hopscotchd test/64", script("v2.0.0"), publisher), errNoBuild},
		"no program at all":      {updatetest.Release("v2.0.0", build, noise(100), publisher), errNoStart},
		"one that fails":         {updatetest.Release("v2.0.0", build, bytes.Replace(script("v2.0.0"), []byte("exit"), []byte("exit 2"), 1), publisher), errNoStart},
		"an old one, mislabeled": {updatetest.Release("v2.0.0", build, script("v0.1.0"), publisher), errNoStart},
	} {
		p := installed(t, "")
		err := p.take(t, c.files)
		if err != c.want {
			t.Errorf("%s: %v", name, err)
		}
		p.is(t, script("v1.0.0"))
	}
}

func TestAProgramThatCannotReplaceItselfSaysWhatToDo(t *testing.T) {
	for path, want := range map[string]error{
		"/usr/bin/hopscotch": errPackaged, "/opt/homebrew/Cellar/hopscotch/1/bin/hopscotch": errPackaged,
		`C:\Users\A\scoop\apps\hopscotch\1\hopscotch.exe`: errPackaged, "": errReadOnly,
		filepath.Join(t.TempDir(), "gone", "hopscotch"): errReadOnly, filepath.Join(t.TempDir(), "hopscotch"): nil,
	} {
		if want == nil {
			check(t, os.WriteFile(path, nil, 0o700))
		}
		err := Program{Path: path}.Replaceable()
		if !errors.Is(err, want) {
			t.Errorf("%s: %v", path, err)
		}
	}
	if (Program{Name: "hopscotch", Version: "v1.0.0"}).TakesReleases() != errNoKeys || (Program{Name: "hopscotchd", Version: "v1.0.0", Keys: keys}).TakesReleases() != errServers {
		t.Error("a program without keys, or the servers', takes releases")
	}
}

func TestAnotherUsersFolderOrLinkIsNotUsedForTheDownload(t *testing.T) {
	p, elsewhere := installed(t, ""), installed(t, "")
	shop := filepath.Join(filepath.Dir(p.Path), ".hopscotch-update")
	check(t, os.Symlink(filepath.Dir(elsewhere.Path), shop))
	if p.take(t, releaseOf("v2.0.0")) == nil {
		t.Error("it followed a link")
	}
	elsewhere.is(t, script("v1.0.0"))
	check(t, errors.Join(os.Remove(shop), os.Mkdir(shop, 0o777)))
	if os.Chown(shop, 1234, 1234) == nil && p.take(t, releaseOf("v2.0.0")) == nil {
		t.Error("it used another user's folder")
	}
	p.is(t, script("v1.0.0"))
}

func TestRootsUpdateKeepsTheOwnerAndTheCapabilities(t *testing.T) {
	p := installed(t, "")
	bindsLowPorts := []byte{1, 0, 0, 2, 0, 4, 19: 0}
	if os.Chown(p.Path, 1234, 1234) != nil || syscall.Setxattr(p.Path, capabilities, bindsLowPorts, 0) != nil {
		t.Skip("this needs root, and a file system with capabilities")
	}
	check(t, os.Chmod(p.Path, 0o755))
	check(t, p.take(t, releaseOf("v2.0.0")))
	for _, file := range []string{p.beside("trial"), p.inTrial(lockName)} {
		info, err := os.Stat(file)
		if err != nil || info.Sys().(*syscall.Stat_t).Uid != 1234 {
			t.Errorf("the program's owner cannot use %s: %v", file, err)
		}
	}
	check(t, p.promote("v2.0.0"))
	var now syscall.Stat_t
	got := make([]byte, 64)
	n, err := syscall.Getxattr(p.Path, capabilities, got)
	check(t, errors.Join(err, syscall.Stat(p.Path, &now)))
	if now.Uid != 1234 || !bytes.Equal(got[:n], bindsLowPorts) {
		t.Errorf("it is %d's, with %x", now.Uid, got[:n])
	}
}

// This imitates Windows, by a rename that refuses to overwrite. No Windows has run it.
func TestARunningProgramStepsAsideAndComesBackIfTheNewOneCannotMoveIn(t *testing.T) {
	for _, failing := range []int{0, 2, 3} { // The first tries to overwrite.
		dir, renames := t.TempDir(), 0
		p, fresh := Program{Version: "v1.0.0", Path: filepath.Join(dir, "hopscotch.exe")}, filepath.Join(t.TempDir(), "new.exe")
		check(t, errors.Join(os.WriteFile(p.Path, script("v1.0.0"), 0o700), os.WriteFile(fresh, script("v2.0.0"), 0o700)))
		p.around = func(rename func() error) error {
			renames++
			if renames == 1 || renames == failing {
				return &os.LinkError{Err: os.ErrPermission}
			}
			return rename()
		}
		err := p.replace(fresh)
		p.is(t, script(map[bool]string{true: "v2.0.0", false: "v1.0.0"}[failing == 0]))
		p.Version = "v2.0.0"
		p.removeEarlier()
		if (err == nil) != (failing == 0) || p.files() != "hopscotch.exe" {
			t.Errorf("when rename %d fails: %v, leaving %s", failing, err, p.files())
		}
	}
}

func run(t *testing.T, w *Watcher) (stop func()) {
	w.Log = slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		w.Run(ctx)
	}()
	return func() { cancel(); <-done }
}

func (w *Watcher) says(t *testing.T, want string) {
	t.Helper()
	synctest.Wait()
	said := fmt.Sprint(w.Sections(phrase.English))
	if !strings.Contains(said, want) {
		t.Fatalf("the page has %s, and not %q", said, want)
	}
}

func TestAClientLooksOnlyInSecretAndInstallsOnlyOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hiddenLooks, directBytes atomic.Int64
		var offered atomic.Pointer[updatetest.Files]
		offered.Store(new(updatetest.Files))
		w := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: func() []release.Way {
			hidden := altered(offered.Load().Way("hidden"), func(_ context.Context, a release.Ask, piece []byte) ([]byte, error) {
				hiddenLooks.Add(1)
				return map[bool][]byte{true: piece}[a.Name == release.Head], nil
			})
			direct := counted(releaseOf("v2.0.0").Way("direct"), &directBytes)
			direct.Direct = true
			return []release.Way{hidden, direct}
		}}
		stop := run(t, w)
		time.Sleep(10 * 24 * time.Hour)
		w.says(t, "[]")
		if hiddenLooks.Load() < 13 || hiddenLooks.Load() > 41 {
			t.Errorf("it looked %d times in ten days", hiddenLooks.Load())
		}
		offered.Store(new(releaseOf("v2.0.0")))
		time.Sleep(19 * time.Hour)
		w.says(t, "v2.0.0 is available")
		w.Program.is(t, script("v1.0.0"))
		if directBytes.Load() != 0 {
			t.Error("it showed its address unasked")
		}
		w.Press(installButton, "")
		time.Sleep(time.Hour)
		w.says(t, directButton)
		if directBytes.Load() != 0 {
			t.Error("a portal that withheld the release made it show its address")
		}
		w.Press(directButton, "")
		w.says(t, "v2.0.0 is installed")
		w.Program.is(t, script("v2.0.0"))
		stop()
	})
}

func TestAReleaseThatWasSeenIsRememberedButDoesNotHoldBackTheOneThatIsOffered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, dir := installed(t, ""), t.TempDir()
		for _, version := range []string{"v3.0.0", "v2.0.0"} {
			files := releaseOf(version)
			w := &Watcher{Program: p, Dir: dir, TooOld: func() bool { return false }, Ways: fetcher(files.Way("")).Ways}
			stop := run(t, w)
			time.Sleep(time.Hour)
			w.says(t, "v3.0.0 is available")
			if version == "v2.0.0" {
				w.Press(installButton, "")
				time.Sleep(time.Hour)
				w.says(t, "v2.0.0 is installed")
			}
			stop()
		}
		p.is(t, script("v2.0.0"))
	})
}

func TestClientsThatBecomeTooOldTogetherDoNotAskTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tooOld atomic.Bool
		direct, watchers := releaseOf("v2.0.0").Way("direct"), make([]*Watcher, 40)
		direct.Direct = true
		for i := range watchers {
			ways := fetcher(updatetest.Files{}.Way("hidden"), direct).Ways
			watchers[i] = &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: tooOld.Load, Ways: ways}
			defer run(t, watchers[i])()
		}
		time.Sleep(time.Hour)
		tooOld.Store(true)
		time.Sleep(4 * time.Minute)
		for _, w := range watchers {
			w.says(t, "even without a relay")
		}
		time.Sleep(12 * time.Minute)
		for _, w := range watchers {
			w.says(t, "v2.0.0 is available")
		}
	})
}

func TestRelaysUpdateAtSpreadOutTimes(t *testing.T) {
	const relays, spread = 24, 4 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		began, restarts := time.Now(), make(chan time.Duration, relays)
		var watchers []*Watcher
		for range relays {
			w := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: fetcher(releaseOf("v2.0.0").Way("")).Ways, Spread: spread}
			check(t, memory(w.Dir).put(release.Head, releaseOf("v2.0.0")[release.Head]))
			ctx, stop := context.WithCancel(t.Context())
			w.Log, w.Restart = slog.New(slog.DiscardHandler), func() { restarts <- time.Since(began); stop() }
			watchers = append(watchers, w)
			go w.Run(ctx)
		}
		first := <-restarts
		last := first
		for range relays - 1 {
			last = <-restarts
		}
		if first < spread/4 || last > spread+2*time.Minute || last-first < spread/4 {
			t.Errorf("they restarted after %v to %v", first, last)
		}
		for _, w := range watchers {
			w.Program.is(t, script("v2.0.0"))
		}
	})
}

// withheld has the head of a release and nothing else, which anyone can make from its download site.
func withheld(version string) release.Way {
	return updatetest.Files{release.Head: releaseOf(version)[release.Head]}.Way("withholding " + version)
}

func TestAWithheldReleaseDoesNotStrandAClientThatIsTooOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ways := fetcher(withheld("v4.0.0"), withheld("v3.0.0"), releaseOf("v0.9.0").Way("behind"), releaseOf("v2.0.0").Way("honest")).Ways
		w := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: func() bool { return true }, Ways: ways}
		defer run(t, w)()
		time.Sleep(time.Hour)
		w.says(t, "v4.0.0 is available")
		w.Press(installButton, "")
		time.Sleep(5 * time.Minute)
		w.says(t, "v2.0.0 is installed")
		w.Program.is(t, script("v2.0.0"))
	})
}

// unattended runs a relay's watcher for a time at most, and returns how long it ran before it restarted, or 0.
func unattended(t *testing.T, p Program, spread, most time.Duration, files updatetest.Files) (took time.Duration) {
	ctx, stop := context.WithTimeout(t.Context(), most)
	defer stop()
	began := time.Now()
	w := &Watcher{Program: p, Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: fetcher(files.Way("")).Ways, Spread: spread, Log: slog.New(slog.DiscardHandler)}
	w.Restart = func() { took = time.Since(began); stop() }
	check(t, memory(w.Dir).put(release.Head, files[release.Head]))
	check(t, os.Chtimes(memory(w.Dir).path(release.Head), time.Time{}, began.AddDate(-1, 0, 0))) // No date counts.
	w.Run(ctx)
	return took
}

func TestTheWaitIsTimeThatHasPassedSinceThatVeryReleaseWasHeardOf(t *testing.T) {
	const spread = 4 * time.Hour
	first, again := releaseOf("v2.0.0"), updatetest.Release("v2.0.0", build, append(script("v2.0.0"), "other code"...), publisher)
	for name, c := range map[string]struct {
		next   updatetest.Files
		spoil  func(*Program)
		goesOn bool
	}{
		"the same release":           {first, func(*Program) {}, true},
		"a later one":                {releaseOf("v3.0.0"), func(*Program) {}, false},
		"other code of that version": {again, func(*Program) {}, false},
		"a damaged state":            {first, func(p *Program) { os.Truncate(p.inTrial(stateName), 30) }, false},
		"a later one, when the first writes fail": {releaseOf("v3.0.0"), func(p *Program) {
			mended := time.Now().Add(spread / 8)
			p.around = func(change func() error) error {
				if time.Now().Before(mended) {
					return syscall.ENOSPC
				}
				return change()
			}
		}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := installed(t, "")
			_, err := p.step(func(now trial) (trial, error) { return now.heard(verify(t, first), spread), nil })
			check(t, err)
			c.spoil(&p)
			took := unattended(t, p, spread, 2*spread, c.next)
			if took == 0 || c.goesOn != (took < spread/4) {
				t.Errorf("with %s it restarted after %v", name, took)
			}
		})
	}
}

func TestARelayThatIsOftenRestartedUpdatesButNoSooner(t *testing.T) {
	const spread, life = 4 * time.Hour, 35 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		p, began := installed(t, ""), time.Now()
		for unattended(t, p, spread, life, releaseOf("v2.0.0")) == 0 {
			if time.Since(began) > 2*spread {
				t.Fatal("it never updates")
			}
		}
		if time.Since(began) < spread/4 {
			t.Errorf("it restarted after %v", time.Since(began))
		}
	})
}

func TestAFailedReleaseIsInstalledAgainAfterWaitsThatDouble(t *testing.T) {
	const spread = 16 * time.Minute
	synctest.Test(t, func(t *testing.T) {
		p, files := installed(t, ""), releaseOf("v2.0.0")
		check(t, p.take(t, files))
		for _, c := range []struct {
			strikes int
			wait    time.Duration
		}{{mishap, spread / 8}, {mishap, spread / 4}, {mishap, spread / 2}, {crash, 64 * spread}} {
			_, err := p.step(func(now trial) (trial, error) { return now.failed("v2.0.0", c.strikes), nil })
			check(t, err)
			p.is(t, script("v1.0.0"))
			took := unattended(t, p, spread, c.wait+15*time.Minute, files)
			if took < c.wait {
				t.Errorf("it restarted after %v, and not %v", took, c.wait)
			}
		}
		_, err := p.step(func(now trial) (trial, error) { return now.failed("v2.0.0", crash), nil })
		check(t, err)
		if unattended(t, p, spread, 2*spread, releaseOf("v2.0.1")) == 0 {
			t.Error("it did not take the mended release")
		}
	})
}

func TestThePageFollowsTheDisk(t *testing.T) {
	p := installed(t, "")
	dir := filepath.Dir(p.Path)
	if syscall.Mount("none", dir, "tmpfs", 0, "nr_inodes=20") != nil {
		t.Skip("this needs to mount a small disk")
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	check(t, os.WriteFile(p.Path, script("v1.0.0"), 0o700))
	for i := range 20 {
		os.MkdirAll(filepath.Join(dir, "junk", fmt.Sprint(i)), 0o700)
	}
	synctest.Test(t, func(t *testing.T) {
		w := &Watcher{Program: p, Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: fetcher(releaseOf("v2.0.0").Way("")).Ways, Restart: func() {}}
		defer run(t, w)()
		then := func(err error, want string) {
			t.Helper()
			check(t, err)
			time.Sleep(time.Minute)
			w.says(t, want)
		}
		then(nil, "too little room")
		then(os.RemoveAll(filepath.Join(dir, "junk")), installButton)
		then(p.take(t, releaseOf("v2.0.0")), restartButton)
		_, err := p.step(func(now trial) (trial, error) { return now.failed("v2.0.0", crash), nil })
		then(err, "v2.0.0 failed")
		w.says(t, installButton)
	})
}

func TestAnUpdateThatFillsTheDiskGivesTheRoomBack(t *testing.T) {
	for disk, want := range map[string]error{"size=5400k": errNoRoom, "nr_inodes=7": syscall.ENOSPC} { // It cannot foresee the second.
		p := installed(t, "")
		dir := filepath.Dir(p.Path)
		if syscall.Mount("none", dir, "tmpfs", 0, disk) != nil {
			t.Skip("this needs to mount a small disk")
		}
		defer syscall.Unmount(dir, syscall.MNT_DETACH)
		check(t, os.WriteFile(p.Path, script("v1.0.0"), 0o700))
		err := p.take(t, updatetest.Release("v2.0.0", build, append(script("v2.0.0"), noise(4*release.MaxFile)...), publisher))
		entries, _ := os.ReadDir(dir)
		if !errors.Is(err, want) || len(entries) != 1 {
			t.Errorf("with %s: %v, leaving %v", disk, err, entries)
		}
		p.is(t, script("v1.0.0"))
	}
}

func TestAReleaseThatDoesNotFitLeavesAServersDiskAsItWas(t *testing.T) {
	dir := t.TempDir()
	if syscall.Mount("none", dir, "tmpfs", 0, fmt.Sprint("size=", serverReserve+8*release.MaxFile)) != nil {
		t.Skip("this needs to mount a small disk")
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	shelf, first := Shelf(filepath.Join(dir, "shelf")), releaseOf("v1.0.0")
	check(t, fetcher(first.Way("")).Stock(t.Context(), verify(t, first), shelf))
	refuses := func(when string, files updatetest.Files, way release.Way) {
		err := fetcher(way).Stock(t.Context(), verify(t, files), shelf)
		entries, _ := os.ReadDir(string(shelf))
		if !errors.Is(err, errNoRoom) || len(entries) != len(first)+1 || shelf.Release(keys).Version() != "v1.0.0" {
			t.Errorf("%s: %v, leaving %d files", when, err, len(entries))
		}
	}
	var sent atomic.Int64
	large := updatetest.Release("v2.0.0", build, noise(9*release.MaxFile), publisher)
	refuses("when it is too large", large, counted(large.Way(""), &sent))
	if sent.Load() > 4096 {
		t.Errorf("it fetched %d bytes in vain", sent.Load())
	}
	var pieces atomic.Int64
	small := updatetest.Release("v2.0.0", build, noise(5*release.MaxFile), publisher)
	refuses("when another server takes the room meanwhile", small, altered(small.Way(""), func(_ context.Context, _ release.Ask, piece []byte) ([]byte, error) {
		if pieces.Add(1) == 10 {
			return piece, os.WriteFile(filepath.Join(dir, "other"), noise(6*release.MaxFile), 0o600)
		}
		return piece, nil
	}))
}

func TestOnlyTheReleaseThatTheCouncilNamesIsInstalledAndNoServerCanHideIt(t *testing.T) {
	genuine := releaseOf("v2.0.0")
	named := release.Named{Version: "v2.0.0", Index: verify(t, genuine).index}
	for name, stolen := range map[string]updatetest.Files{
		"a later version": releaseOf("v9.0.0"), "an earlier one": releaseOf("v1.5.0"), "none": {},
		"other code":     updatetest.Release("v2.0.0", build, append(script("v2.0.0"), "a thief's"...), publisher),
		"another number": updatetest.Release("v9.0.0", build, script("v2.0.0"), publisher),
	} {
		synctest.Test(t, func(t *testing.T) {
			hostile, honest := stolen.Way("portal"), genuine.Way("gateway")
			hostile.Named, honest.Named, honest.Direct = named, named, true
			relay := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: fetcher(hostile).Ways, Spread: time.Hour}
			relay.Restart = func() { t.Errorf("a relay installed %s", name) }
			w := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: relay.TooOld, Ways: fetcher(hostile, honest).Ways}
			check(t, memory(w.Dir).put(release.Head, stolen[release.Head])) // from before the council's word
			if len(stolen) > 0 && w.Program.Install(t.Context(), fetcher(hostile), verify(t, stolen), nil) != errUnnamed {
				t.Errorf("it took %s", name)
			}
			defer run(t, relay)()
			defer run(t, w)()
			time.Sleep(2 * time.Hour)
			w.says(t, "v2.0.0 is available")
			w.Press(installButton, "")
			w.says(t, directButton)
			w.Press(directButton, "")
			w.says(t, "v2.0.0 is installed")
			w.Program.is(t, script("v2.0.0"))
		})
	}
}

// Bug 4373.
func TestAStolenKeyInstallsNothingWhereTheCouncilHasNamedNoRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 2*time.Hour)
		defer stop()
		stolen := releaseOf("v9.0.0")
		gateway := release.Way{Name: "gateway", Piece: release.MaxPiece, Get: stolen.Way("").Get}
		w := &Watcher{Program: installed(t, ""), Dir: t.TempDir(), TooOld: func() bool { return false }, Ways: fetcher(gateway).Ways, Spread: time.Hour, Log: slog.New(slog.DiscardHandler)}
		w.Restart = func() { t.Error("the relay has installed it") }
		if w.Run(ctx); w.snapshot().newest != nil {
			t.Error("the person is offered it")
		}
		if err := w.Program.Install(t.Context(), fetcher(gateway), verify(t, stolen), nil); err != errUnnamed {
			t.Errorf("one that was heard of earlier gives %v", err)
		}
	})
}
