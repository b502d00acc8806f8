package update

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/mod/semver"

	"example.com/hopscotch/internal/host"
)

// trialTimeout leaves time for a virus scanner.
const trialTimeout = time.Minute

var (
	errNoKeys   = errors.New("this copy was not built as a release, so it trusts no release key and cannot update itself")
	errServers  = errors.New("only the users' program updates itself, so upgrade this one as the operating guide says")
	errPackaged = errors.New("a package manager owns this program, so update it there, or copy it to a folder of your own and update that copy")
	errReadOnly = errors.New("the program's folder cannot be written to, so run \"hopscotch update\" as an administrator, or copy it to a folder of your own and update that copy")
	errNoBuild  = errors.New("the release has no program for this system")
	errNotNewer = errors.New("the release is not newer than this program")
	errNoStart  = errors.New("the new program does not start on this machine, so the old one was kept")
)

// packaged are folders that belong to package managers, in lower case. The first few are so only at the root.
var (
	packagedAtRoot = []string{"/usr/bin/", "/usr/sbin/", "/usr/lib/", "/bin/", "/sbin/", "/nix/store/", "/gnu/store/", "/snap/", "/opt/local/"}
	packaged       = []string{"/cellar/", "/caskroom/", "/scoop/apps/", "/chocolatey/", "/windowsapps/", "/winget/packages/"}
)

// A Program is one that is installed.
type Program struct {
	Name, System, Version string
	Path                  string // its lasting name, with no symbolic link
	Keys                  Keys

	away, onTrial bool                            // it was run from another file than Path; from the one that is on trial
	around        func(change func() error) error // lets tests fail each change to the disk
}

// Running describes this program. Call it before anything has replaced the file.
func Running(version string) Program {
	p := Program{System: runtime.GOOS + "/" + runtime.GOARCH, Version: version, Keys: BuiltIn()}
	info, ok := debug.ReadBuildInfo()
	if ok {
		p.Name = path.Base(info.Path)
	}
	file, _ := os.Executable()
	real, err := filepath.EvalSymlinks(file)
	if err == nil {
		file = real
	}
	p.Path = lastingName(file)
	p.away, p.onTrial = p.Path != file, filepath.Dir(p.Path) != filepath.Dir(file)
	return p
}

// TakesReleases returns an error unless there could be one for this program.
func (p Program) TakesReleases() error {
	switch {
	case len(p.Keys) == 0 || !semver.IsValid(p.Version):
		return errNoKeys
	case p.Name != "hopscotch":
		return errServers
	}
	return nil
}

// Replaceable returns an error that says what to do, if the program cannot replace itself.
func (p Program) Replaceable() error {
	where := strings.ToLower(strings.ReplaceAll(p.Path, `\`, "/"))
	if slices.ContainsFunc(packagedAtRoot, func(f string) bool { return strings.HasPrefix(where, f) }) ||
		slices.ContainsFunc(packaged, func(f string) bool { return strings.Contains(where, f) }) {
		return errPackaged
	}
	if !filepath.IsAbs(p.Path) {
		return errReadOnly
	}
	probe, err := os.MkdirTemp(filepath.Dir(p.Path), ".hopscotch-")
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return errNoRoom
	} else if err != nil {
		return fmt.Errorf("%w: %w", errReadOnly, errors.Unwrap(err))
	}
	defer os.Remove(probe)
	return checkPrivileges(p.Path, probe)
}

// Install fetches a release, and puts it on trial from the program's next start: see [Program.Keep]. If it fails
// or is killed, the program still works, and the next call keeps what has come. Progress may be nil.
func (p Program) Install(ctx context.Context, f *Fetcher, r *Release, progress func(done, of int)) error {
	if !r.After(p.Version) {
		return errNotNewer
	}
	err := cmp.Or(p.TakesReleases(), p.Replaceable())
	if err != nil {
		return err
	}
	dir, err := p.makeFolder("update")
	if err != nil {
		return err
	}
	shop := Shelf(dir)
	unlock, err := shop.lock(ctx, 0)
	if err != nil {
		return err
	}
	err = p.install(ctx, f, r, shop, progress)
	unlock()
	if err == nil || isDiskFault(err) { // A disk that it has filled must not stay so, or no voucher could be saved.
		os.RemoveAll(string(shop))
	}
	return err
}

// Update is Install, but settles for an earlier release if r is withheld. It returns the one that it has installed.
func (p Program) Update(ctx context.Context, f *Fetcher, r *Release, progress func(done, of int)) (*Release, error) {
	return f.OrEarlier(ctx, r, p.Version, func(r *Release) error { return p.Install(ctx, f, r, progress) })
}

func (p Program) install(ctx context.Context, f *Fetcher, r *Release, shop Shelf, progress func(done, of int)) error {
	t, err := p.load()
	if err != nil {
		return err
	}
	named := "" // the version that has the name, which another process may have changed since this one started
	if !t.inUse() {
		named, _ = p.try(ctx, p.Path)
	}
	if t.inUse() && !r.After(t.Version) || !r.After(named) {
		return nil
	}
	builds, err := f.Builds(ctx, r, shop)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(builds, func(b Build) bool { return b.Name == p.Name && b.System == p.System })
	if i < 0 {
		return errNoBuild
	}
	shop.keepOnly(append(builds[i].parts, r.index)...)
	err = shop.fits(shop.lacking(builds[i].parts)+builds[i].size, userReserve)
	if err != nil {
		return err
	}
	program, err := f.Program(ctx, builds[i], shop, progress)
	if err != nil {
		return err
	}
	old, err := os.Stat(p.Path)
	if err != nil {
		return err
	}
	link, err := LinkIn(p.Path)
	if err != nil {
		return err
	}
	fresh := filepath.Join(string(shop), "new.exe") // Windows runs nothing else, and other systems do not mind.
	defer os.Remove(fresh)
	err = p.do(func() error { return host.WriteFile(fresh, WithLink(program, link), old.Mode().Perm()) })
	if err == nil {
		err = copyPrivileges(p.Path, fresh)
	}
	if err != nil {
		return err
	}
	version, err := p.try(ctx, fresh)
	if err != nil || version != r.version {
		return cmp.Or(ctx.Err(), errNoStart)
	}
	if named != "" {
		p.setAside(named, old.Mode().Perm())
	}
	return p.admit(fresh, r)
}

// try runs a file, and returns its version if it is this program for this system. Every later version must answer in this form.
func (p Program) try(ctx context.Context, file string) (version string, err error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	for {
		cmd := exec.CommandContext(ctx, file, "version")
		cmd.WaitDelay = time.Second
		out, err := cmd.Output()
		if errors.Is(err, syscall.ETXTBSY) && host.Sleep(ctx, 50*time.Millisecond) { // Another child was forked while it was being written.
			continue
		}
		words := strings.Fields(string(out))
		if err != nil || len(words) < 4 || words[0] != p.Name || words[3] != p.System {
			return "", cmp.Or(err, errNoStart)
		}
		return words[1], nil
	}
}
