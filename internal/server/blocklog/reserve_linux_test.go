package blocklog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

// Bug 4053. Something else fills the disk, and takes whatever falls free between two saves.
func TestAWitnessGoesOnSavingOnAFullDisk(t *testing.T) {
	dir := smallDisk(t, "8m")
	filler, err := os.Create(filepath.Join(dir, "filler"))
	if err != nil {
		t.Fatal(err)
	}
	defer filler.Close()
	l, path := open(filepath.Join(dir, "blocks")), filepath.Join(dir, "checkpoint")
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

// Bugs 4702 and 4406. Something else fills the disk for a while.
func TestAFullDiskCostsNoBlock(t *testing.T) {
	dir := smallDisk(t, "32m")
	l, filler := open(filepath.Join(dir, "blocks")), filepath.Join(dir, "filler")
	sealed := bytes.Repeat([]byte{1}, 1<<20)
	for n := range uint64(9) {
		add(t, l, 1, 0, 1+n, sealed)
	}
	before, _ := files(l.folder(1))
	if err := os.WriteFile(filler, make([]byte, 32<<20), 0o600); err == nil {
		t.Fatal("the disk is not full")
	}
	l.tail(1).reviewed = time.Time{}
	if err := l.Append(1, 0, control.Parcel{First: 10, Sealed: bytes.Repeat(sealed, 3)}); err == nil {
		t.Error("a full disk took 3 MiB")
	}
	os.Remove(filler)
	add(t, l, 1, 0, 10, sealed)
	if after, _ := files(l.folder(1)); len(before) < 3 || !slices.Equal(after, before) {
		t.Errorf("it had files %v, and has %v", before, after)
	}
}

func smallDisk(t *testing.T, size string) string {
	dir := t.TempDir()
	if err := syscall.Mount("none", dir, "tmpfs", 0, "size="+size); err != nil {
		t.Skip("cannot mount a small disk: ", err)
	}
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}
