package node_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

// goBack has every replica of a shard save a registration, and restarts them all on disks from before it.
// Keep makes the backup of a file.
func goBack(t *testing.T, size int, watch time.Duration, keep func(from, to string) error) {
	o := standin.NewOverlay(t, size, time.Hour, lease)
	o.StartAll()
	r := shard{o, t, o.Register(0, 1, time.Now().Add(lease))}
	r.Save(r.Register(1, 1, time.Now().Add(lease)), r.Nodes...)
	r.stop(r.Nodes...)
	each := func(do func(file, backup string) error) {
		for _, p := range r.Nodes {
			if err := do(filepath.Join(r.data(p), "replica"), r.data(p)+".backup"); err != nil {
				t.Fatal(err)
			}
		}
	}
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	each(keep)
	r.StartNodes(r.Nodes...)
	r.Save(r.registration, r.Nodes...)
	r.stop(r.Nodes...)
	each(func(file, backup string) error { return os.Rename(backup, file) })
	r.StartNodes(r.Nodes...)
	for end := time.Now().Add(watch); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if has, answered := r.answer(r.Nodes[0]); answered && !has {
			t.Fatal("a node answered without a saved registration")
		}
	}
}

func TestBugCopiesOfEveryDiskHideASavedWrite(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a copy")
	}
	for name, size := range map[string]int{"seven nodes": record.Replicas, "one node": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			goBack(t, size, replica.Hold+3*time.Second, func(from, to string) error {
				content, _ := os.ReadFile(from)
				return os.WriteFile(to, content, 0o600)
			})
		})
	}
}

// A link keeps the very file, as a snapshot of the whole disk does. No relay is there to write again, and no member has a copy.
func TestBugSnapshotsOfEveryDiskHideASavedWrite(t *testing.T) {
	knownbug.Open(t, 146)
	goBack(t, record.Replicas, time.Minute, os.Link)
}
