package update

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/mod/semver"

	"example.com/hopscotch/internal/host"
)

// aside is where a version that has been replaced is kept, until a later one has shown that it works. It can be opened there.
func (p Program) aside(version string) string {
	stem, isExe := strings.CutSuffix(p.Path, ".exe")
	if isExe || runtime.GOOS == "windows" {
		version += ".exe"
	}
	return stem + ".old-" + version
}

// replace gives a program's name to a fresh file, and keeps the program aside. Windows lets a running program be renamed,
// but not be overwritten. So there, and on a disk with no links, the name is missing for an instant.
func replace(program, fresh, aside string, rename func(from, to string) error) error {
	os.Remove(aside)
	if runtime.GOOS != "windows" && os.Link(program, aside) == nil {
		if rename(fresh, program) == nil {
			return host.SyncDir(filepath.Dir(program))
		}
		os.Remove(aside)
	}
	err := rename(program, aside)
	if err != nil {
		return err
	}
	err = rename(fresh, program)
	if err != nil {
		return errors.Join(err, rename(aside, program))
	}
	return host.SyncDir(filepath.Dir(program))
}

// earlier returns the files of the versions before this one that are kept aside.
func (p Program) earlier() (files []string) {
	entries, _ := os.ReadDir(filepath.Dir(p.Path))
	for _, e := range entries {
		file := filepath.Join(filepath.Dir(p.Path), e.Name())
		version := strings.TrimSuffix(strings.TrimPrefix(file, strings.TrimSuffix(p.aside(""), ".exe")), ".exe")
		if semver.IsValid(version) && semver.Compare(version, p.Version) < 0 && e.Type().IsRegular() {
			files = append(files, file)
		}
	}
	return files
}

// removeEarlier is for a version that has shown that it works, by reaching a server that has releases.
func (p Program) removeEarlier() {
	for _, file := range p.earlier() {
		os.Remove(file)
	}
}

// wasUndone reports whether a release has been installed, and has failed.
func (p Program) wasUndone(r *Release) bool {
	_, err := os.Lstat(p.aside(r.version))
	return err == nil
}

// Undo puts back the version that this one replaced, if this one has never yet worked, and reports whether it did.
func (p Program) Undo() bool {
	for _, file := range p.earlier() {
		old, unseen := os.Lstat(file)
		program, err := os.Stat(p.Path)
		if cmp.Or(unseen, err) == nil && ownedLike(old, program) { // In a folder such as /tmp, anyone can make such a name.
			return replace(p.Path, file, p.aside(p.Version), os.Rename) == nil
		}
	}
	return false
}
