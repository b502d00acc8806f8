package update

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/mod/semver"

	"example.com/hopscotch/internal/host"
)

// Beside a program NAME are:
//
//	.NAME-update/    what has come of a download
//	.NAME-trial/     the state, its locks, and the version that is on trial
//	NAME.old-vX      the last version that worked, for a person to open while another is on trial

const (
	stateName = "state"
	// Each keeper shares the lock keptName. lockName is held for a change of the state.
	keptName = "kept"
	lockWait = 10 * time.Second
)

var (
	trialFolder = regexp.MustCompile(`^\.(.+)-trial$`)
	asideName   = regexp.MustCompile(`^(.+)\.old-v\d.*?(\.exe)?$`)
)

// lastingName returns the name of the program that a file is a version of.
func lastingName(file string) string {
	dir := filepath.Dir(file)
	if m := trialFolder.FindStringSubmatch(filepath.Base(dir)); m != nil {
		return filepath.Join(filepath.Dir(dir), m[1])
	}
	if m := asideName.FindStringSubmatch(filepath.Base(file)); m != nil {
		_, err := os.Stat(filepath.Join(dir, m[1]+m[2]))
		if err == nil {
			return filepath.Join(dir, m[1]+m[2])
		}
	}
	return file
}

func (p Program) beside(kind string) string {
	return filepath.Join(filepath.Dir(p.Path), "."+filepath.Base(p.Path)+"-"+kind)
}

func (p Program) inTrial(name string) string { return filepath.Join(p.beside("trial"), name) }

// versioned returns the program's name with more in it, such that it can still be run.
func (p Program) versioned(more string) string {
	stem, isExe := strings.CutSuffix(p.Path, ".exe")
	if isExe || runtime.GOOS == "windows" {
		more += ".exe"
	}
	return stem + more
}

func (p Program) aside(version string) string { return p.versioned(".old-" + version) }

func (p Program) candidate(version string) string {
	return p.inTrial(filepath.Base(p.versioned("-" + version)))
}

// do makes one change to the disk.
func (p Program) do(change func() error) error {
	if p.around != nil {
		return p.around(change)
	}
	return change()
}

// move is durable when it returns nil.
func (p Program) move(from, to string) error {
	return p.do(func() error {
		err := os.Rename(from, to)
		if err != nil {
			return err
		}
		return host.SyncDir(filepath.Dir(to))
	})
}

func (p Program) remove(file string) { p.do(func() error { return os.Remove(file) }) }

// checkFolder fails unless a folder is the user's or the program's owner's. In one such as /tmp, anyone may have been first.
func (p Program) checkFolder(dir string) error {
	folder, unseen := os.Lstat(dir)
	program, err := os.Stat(p.Path)
	err = cmp.Or(unseen, err)
	if err == nil && (!folder.IsDir() || !ownedLike(folder, program)) {
		err = fmt.Errorf("%s is in the way, and is not yours, so remove it or move the program", dir)
	}
	return err
}

// makeFolder makes one beside the program. Whoever can run the program can read it.
func (p Program) makeFolder(kind string) (string, error) {
	dir := p.beside(kind)
	err := os.Mkdir(dir, 0o700)
	if err == nil {
		os.Chmod(dir, 0o755) // A disk may have no modes.
		copyOwner(p.Path, dir)
		err = host.SyncDir(filepath.Dir(dir))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return dir, err
	}
	return dir, p.checkFolder(dir)
}

// load returns the trial. One that is over, or is damaged, is none: the version that has the name then runs, and any wait begins anew.
func (p Program) load() (t trial, _ error) {
	text, err := host.ReadIfWritten(p.inTrial(stateName))
	if err != nil || p.checkFolder(p.beside("trial")) != nil || json.Unmarshal(text, &t) != nil {
		return trial{}, err
	}
	_, err = os.Lstat(p.candidate(t.Version))
	order := semver.Compare(t.Version, p.Version)
	if order < 0 || order == 0 && !p.onTrial || t.hasChance() && host.NeverWritten(err) {
		return trial{}, nil
	}
	return t, nil
}

// step saves the trial that follows from the present one, which is durable unless there is an error.
func (p Program) step(next func(trial) (trial, error)) (trial, error) {
	dir, err := p.makeFolder("trial")
	if err != nil {
		return trial{}, err
	}
	unlock, err := Shelf(dir).lock(context.Background(), lockWait)
	if err != nil {
		return trial{}, err
	}
	defer unlock()
	copyOwner(p.Path, p.inTrial(lockName))
	defer p.sweep()
	before, err := p.load()
	if err != nil {
		return trial{}, err
	}
	after, err := next(before)
	if err != nil || after == before {
		return after, err
	}
	return after, p.do(func() error { return host.WriteJSON(p.inTrial(stateName), after, 0o644) })
}

// sweep removes the versions that the saved trial has no use for.
func (p Program) sweep() {
	t, err := p.load()
	entries, _ := os.ReadDir(p.beside("trial"))
	for _, e := range entries {
		file := p.inTrial(e.Name())
		isVersion := strings.HasPrefix(file, strings.TrimSuffix(p.candidate("v"), ".exe"))
		if err == nil && isVersion && (file != p.candidate(t.Version) || !t.hasChance()) {
			p.remove(file)
		}
	}
	host.RemoveLeftovers(p.inTrial(stateName))
}

// alone reports whether no keeper lives, other than by a lock of the caller's, which it gives up.
func (p Program) alone(own *flock.Flock) (bool, error) {
	own.Unlock()
	defer own.Unlock()
	defer copyOwner(p.Path, own.Path())
	return own.TryLock()
}

// admit puts a file on trial.
func (p Program) admit(file string, r *Release) error {
	_, err := p.step(func(t trial) (trial, error) { return t.installed(r), p.move(file, p.candidate(r.version)) })
	return err
}

// promote gives the program's name to the version on trial, if that is still this one. That one rename ends the trial.
func (p Program) promote(version string) error {
	_, err := p.step(func(t trial) (trial, error) {
		if t.Version != version || !t.hasChance() {
			return t, errOvertaken
		}
		return trial{}, p.replace(p.candidate(version))
	})
	if err == nil {
		p.remove(p.aside(p.Version))
		p.removeDownload()
	}
	return err
}

// removeDownload removes what a kill has left, unless another update is under way.
func (p Program) removeDownload() {
	dir := p.beside("update")
	if p.checkFolder(dir) != nil {
		return
	}
	unlock, err := Shelf(dir).lock(context.Background(), 0)
	if err == nil {
		unlock()
		os.RemoveAll(dir)
	}
}

// replace gives the program's name to a fresh file. Windows lets a running program be renamed, but not be
// overwritten. So there the name is missing for an instant.
func (p Program) replace(fresh string) error {
	err := p.move(fresh, p.Path)
	if _, refused := errors.AsType[*os.LinkError](err); !refused || !strings.HasSuffix(p.Path, ".exe") {
		return err
	}
	err = p.move(p.Path, p.aside(p.Version))
	if err != nil {
		return err
	}
	err = p.move(fresh, p.Path)
	if err != nil {
		return errors.Join(err, p.move(p.aside(p.Version), p.Path))
	}
	return nil
}

// setAside gives the version that has the name a second one, if there is room.
func (p Program) setAside(version string, mode fs.FileMode) {
	p.do(func() error {
		if runtime.GOOS != "windows" && os.Link(p.Path, p.aside(version)) == nil {
			return nil
		}
		program, err := os.ReadFile(p.Path)
		err = cmp.Or(err, Shelf(filepath.Dir(p.Path)).fits(int64(len(program)), userReserve))
		if err != nil {
			return err
		}
		return host.WriteFile(p.aside(version), program, mode)
	})
}

// removeEarlier is for a version that has the program's name, and has reached a server that has releases.
func (p Program) removeEarlier() {
	entries, _ := os.ReadDir(filepath.Dir(p.Path))
	for _, e := range entries {
		file := filepath.Join(filepath.Dir(p.Path), e.Name())
		version := strings.TrimSuffix(strings.TrimPrefix(file, strings.TrimSuffix(p.aside(""), ".exe")), ".exe")
		if semver.IsValid(version) && semver.Compare(version, p.Version) < 0 && e.Type().IsRegular() {
			p.remove(file)
		}
	}
}
