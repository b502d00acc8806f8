package blocklog

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Bug 4053. Something else fills the disk, and takes whatever falls free between two saves.
func TestAWitnessGoesOnSavingOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size=8m"); err != nil {
		t.Skip("cannot mount a small disk: ", err)
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	filler, err := os.Create(filepath.Join(dir, "filler"))
	if err != nil {
		t.Fatal(err)
	}
	defer filler.Close()
	l, path := Open(filepath.Join(dir, "blocks")), filepath.Join(dir, "checkpoint")
	for n := range uint64(20) {
		sealed := bytes.Repeat([]byte{byte(n)}, 4<<10)
		add(t, l, 1, 0, 1+n, sealed)
		if err := l.SaveCheckpoint(1, path, Checkpoint{sealed[:1], true}); err != nil {
			t.Fatal(err)
		}
		filler.Write(make([]byte, 8<<20))
	}
	if got, err := l.ReadCheckpoint(1, path); err != nil || !got.Original || got.Data[0] != 19 || len(fileWith(t, l, 1, 0, 1)) != 20 {
		t.Errorf("it has checkpoint %v, and %d parcels: %v", got, len(fileWith(t, l, 1, 0, 1)), err)
	}
}
