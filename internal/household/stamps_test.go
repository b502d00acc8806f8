package household

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

// letIn returns the devices that a new start would carry.
func letIn(file string) (names []string) {
	for _, e := range openAtHome(file).saved.Devices {
		if e.standing == admitted {
			names = append(names, e.Name)
		}
	}
	return names
}

func withDevices(t *testing.T, names ...string) (h *House, folder string) {
	folder = filepath.Join(t.TempDir(), "data")
	h = openAtHome(filepath.Join(folder, "devices"))
	for _, name := range names {
		must(h.Add(name, ""))
	}
	time.Sleep(20 * time.Millisecond) // Files' dates are coarse.
	return h, folder
}

func TestNoBackupBringsBackAKeyThatWasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		putBack func(folder, backup string)
		want    []string
	}{
		"the whole folder": {func(folder, backup string) {
			os.RemoveAll(folder)
			os.CopyFS(folder, os.DirFS(backup))
		}, nil},
		"only the list": {func(folder, backup string) {
			os.Rename(filepath.Join(backup, "devices"), filepath.Join(folder, "devices"))
		}, []string{"kept"}},
		"the list, to an empty folder": {func(folder, backup string) {
			os.RemoveAll(stampsFolder(filepath.Join(folder, "devices")))
			os.Rename(filepath.Join(backup, "devices"), filepath.Join(folder, "devices"))
		}, nil},
		"a list from before stamps": {func(folder, backup string) {
			old := bytes.Replace(must(os.ReadFile(filepath.Join(backup, "devices"))), []byte(`"stamped"`), []byte(`"other"`), 1)
			os.WriteFile(filepath.Join(folder, "devices"), old, 0o600)
		}, []string{"kept"}},
	} {
		h, folder := withDevices(t, "lost", "renewed", "kept")
		if !host.ShowsCopies(h.file) {
			t.Skip("this disk does not tell copies")
		}
		backup := filepath.Join(t.TempDir(), "backup")
		os.CopyFS(backup, os.DirFS(folder))
		must(h.Renew("renewed", ""))
		must(0, h.Remove("lost"))
		c.putBack(folder, backup)
		if got := letIn(h.file); !slices.Equal(got, c.want) {
			t.Errorf("%s let in %q", name, got)
		}
		h = openAtHome(h.file)
		must(h.Add("new", ""))
		must(0, h.Confirm("kept"))
		if got := letIn(h.file); !slices.Equal(got, []string{"kept", "new"}) {
			t.Errorf("after %s, and one more device, it lets in %q", name, got)
		}
	}
}

func TestAListFromBeforeStampsKeepsItsDevices(t *testing.T) {
	file := filepath.Join(t.TempDir(), "devices")
	os.WriteFile(file, []byte(`{"private_key": "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "port": 20000, "devices": [
		{"name": "a", "public_key": "AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "at": "192.168.1.5"},
		{"name": "b", "public_key": "AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=", "at": "192.168.1.5"}]}`), 0o600)
	os.MkdirAll(filepath.Join(stampsFolder(file)+"-new", "cut short"), 0o700)
	for range 2 {
		if got := letIn(file); !slices.Equal(got, []string{"a", "b"}) || !must(load(file)).Stamped {
			t.Errorf("it lets in %q, or has made no stamps", got)
		}
	}
}

func TestARemovalThatTheDiskRefusedIsShownAndSavedLater(t *testing.T) {
	for name, later := range map[string]func(*House){"by itself": (*House).catchUp, "with another device": func(h *House) { must(h.Add("new", "")) }} {
		h, folder := withDevices(t, "lost", "kept")
		os.Rename(folder, folder+"-away")
		os.WriteFile(folder, nil, 0o600)
		if h.Remove("lost") == nil || !must(h.List())[0].Removing {
			t.Error("it does not say that the removal is unsaved")
		}
		os.Remove(folder)
		os.Rename(folder+"-away", folder)
		later(h)
		if got := letIn(h.file); got[0] != "kept" || must(h.List())[0].Name != "kept" {
			t.Errorf("saved %s, it lets in %q", name, got)
		}
	}
}

func TestACopyThatLacksStampsLosesNoDevice(t *testing.T) {
	names := []string{"mum", "dad", "son"}
	for _, stamps := range []int{0, 1} {
		h, _ := withDevices(t, names...)
		os.RemoveAll(stampsFolder(h.file))
		for _, e := range h.saved.Devices[:stamps] {
			host.SpoilStamp(stampFile(h.file, e.Key))
		}
		for i, name := range names {
			if err := openAtHome(h.file).Confirm(name); err != nil || !slices.Equal(letIn(h.file), names[:i+1]) {
				t.Errorf("with %d stamps copied, confirming %s let in %q: %v", stamps, name, letIn(h.file), err)
			}
		}
	}
}
