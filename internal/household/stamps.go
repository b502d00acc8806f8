package household

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/host"
)

// A device is carried only while it has a stamp, which is a file that no copy can pass for: see [host.Stamp]. So a backup
// brings back no device that was removed. And a removal is saved by deleting a file, which a full disk allows.

type standing int

const (
	admitted standing = iota
	doubted           // its stamp is a copy
	barred            // its removal has yet to be saved
)

func stampsFolder(file string) string { return file + "-stamps" }

func stampFile(file string, device key) string { return filepath.Join(stampsFolder(file), device.id()) }

const removalMark = "-removed-"

// removalFile is an empty one, which a full disk allows too. It is for a device that has no stamp to delete, and lasts until the list is saved.
func removalFile(file string, device key) string { return file + removalMark + device.id() }

// markRemoved durably removes a device without writing the list.
func markRemoved(file string, device key) error {
	if host.RemoveStamp(stampFile(file, device)) == nil {
		return nil
	}
	if err := os.WriteFile(removalFile(file, device), nil, 0o600); err != nil {
		return err
	}
	return host.SyncDir(filepath.Dir(file))
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// checkStamps sets each device's standing, and drops those that have been removed. It reports whether the file is out of date.
func (r *register) checkStamps(file string) (outdated bool) {
	listed, hasStamps := len(r.Devices), !isMissing(stampsFolder(file))
	*r = r.without(func(e entry) bool {
		_, err := os.Stat(removalFile(file, e.Key))
		return err == nil
	})
	if !r.Stamped && !hasStamps {
		return listed > 0
	}
	// A copy may lack stamps because it was cut short.
	isCopy := slices.ContainsFunc(r.Devices, func(e entry) bool { return host.Copied(stampFile(file, e.Key)) })
	if r.Stamped && hasStamps && !isCopy {
		*r = r.without(func(e entry) bool { return isMissing(stampFile(file, e.Key)) })
	}
	for i, e := range r.Devices {
		if stamp := stampFile(file, e.Key); isMissing(stamp) || host.Copied(stamp) {
			r.Devices[i].standing = doubted
		}
	}
	return len(r.Devices) < listed || !r.Stamped && listed > 0
}

// makeStamps durably gives one to each device that has none. That of a doubted device counts as a copy.
// The folder appears with all of them at once, since one that it lacks is taken for removed.
func (r register) makeStamps(file string) error {
	folder := stampsFolder(file)
	if !isMissing(folder) {
		return r.fill(folder)
	}
	draft := folder + "-new"
	if err := errors.Join(os.RemoveAll(draft), r.fill(draft)); err != nil {
		return err
	}
	if err := os.Rename(draft, folder); err != nil {
		return err
	}
	return host.SyncDir(filepath.Dir(folder))
}

func (r register) fill(folder string) error {
	for _, e := range r.Devices {
		path, stamp := filepath.Join(folder, e.Key.id()), host.Stamp
		if !isMissing(path) {
			continue
		}
		if e.standing == doubted {
			stamp = host.SpoilStamp
		}
		if err := stamp(path); err != nil {
			return err
		}
	}
	return nil
}

// dropOtherStamps removes those of keys that are no longer listed. One that stays matters only to an old copy of the list, until the next save.
func (r register) dropOtherStamps(file string) {
	stamps, _ := os.ReadDir(stampsFolder(file))
	for _, stamp := range stamps {
		if !slices.ContainsFunc(r.Devices, func(e entry) bool { return e.Key.id() == stamp.Name() }) {
			host.RemoveStamp(filepath.Join(stampsFolder(file), stamp.Name()))
		}
	}
	os.Remove(stampsFolder(file)) // if it is empty
	others, _ := os.ReadDir(filepath.Dir(file))
	for _, other := range others {
		if strings.HasPrefix(other.Name(), filepath.Base(file)+removalMark) {
			os.Remove(filepath.Join(filepath.Dir(file), other.Name()))
		}
	}
}
