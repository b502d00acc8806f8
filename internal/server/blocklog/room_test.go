package blocklog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
)

// beginAt has a new log hear how far the council has come.
func beginAt(t *testing.T, l *Log, tip control.Place) {
	add(t, l, 1, 0, 1, nil)
	if err := l.Append(1, 0, control.Parcel{Piece: &control.Piece{For: control.Soonest, Next: tip}}); err != nil {
		t.Fatal(err)
	}
}

// Bug 4406.
func TestOnlyALogThatHasMissedTheBeginningWantsASnapshot(t *testing.T) {
	for tip, wants := range map[control.Place]bool{{Height: 9}: false, {Height: 9000}: true, {Era: 7, Height: 9}: true} {
		l, copied := open(t.TempDir()), t.TempDir()
		beginAt(t, l, tip)
		if got := l.Wants(1); (got != nil) != wants || wants && *got != tip {
			t.Fatalf("at %v it wants %v", tip, got)
		}
		if wants {
			give(t, l, []byte("all"), true)
		}
		time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
		if err := os.CopyFS(copied, os.DirFS(l.dir)); err != nil {
			t.Fatal(err)
		}
		for dir, wants := range map[string]bool{l.dir: false, copied: true} {
			l := open(dir)
			if add(t, l, 1, 0, 1, nil); (l.Wants(1) != nil) != wants {
				t.Errorf("after a restart it wants %v; it is a copy: %v", l.Wants(1), wants)
			}
		}
	}
}

// crowded returns a log that has 12 of the first member's 16 MiB, in three files.
func crowded(t *testing.T) *Log {
	l := open(t.TempDir())
	l.limit = 32 << 20
	beginAt(t, l, control.Place{Height: 1})
	for n := range uint64(12) {
		add(t, l, 1, 0, 1+n, megabyte(n))
	}
	if l.Wants(1) == nil || l.Wants(2) != nil {
		t.Fatalf("it wants %v of the member that it has no room for, and %v of the other", l.Wants(1), l.Wants(2))
	}
	return l
}

// give answers what the log wants, as a member does.
func give(t *testing.T, l *Log, sealed []byte, last bool) *control.Piece {
	t.Helper()
	want := l.Wants(1)
	if want == nil {
		t.Fatal("it wants no piece")
	}
	p := &control.Piece{For: *want, Next: control.Place{Height: 99, Part: want.Part + 1}, Sealed: sealed, Last: last}
	if err := l.Append(1, 0, control.Parcel{Piece: p}); err != nil {
		t.Fatal(err)
	}
	return p
}

func snapshotIn(l *Log) string {
	var parts [][]byte
	for _, sealed := range Parcels(l.Read(&control.AskLog{Member: 1, LogFile: control.SnapshotFile, Limit: control.MaxPage}, nil).Data) {
		parts = append(parts, sealed)
	}
	return string(bytes.Join(parts, []byte(" ")))
}

// Bug 4406.
func TestBlocksAreDroppedOnlyForAWholeSnapshot(t *testing.T) {
	l := crowded(t)
	give(t, l, []byte("label"), false)
	repeated := give(t, l, []byte("first"), false)
	l.Append(1, 0, control.Parcel{Piece: repeated})
	n := uint64(12)
	for ; n < 20 && l.Append(1, 0, control.Parcel{First: 1 + n, Sealed: megabyte(n)}) == nil; n++ {
	}
	if err := l.Append(1, 0, control.Parcel{First: 1 + n, Sealed: megabyte(n)}); !errors.Is(err, ErrFull) {
		t.Fatalf("with %d MiB it says %v", n, err)
	}
	if !has(fileWith(t, l, 1, 0, 1), megabyte(0)) || snapshotIn(l) != "" {
		t.Fatal("half of a snapshot has taken the place of the oldest blocks")
	}
	give(t, l, []byte("last"), true)
	if got := snapshotIn(l); got != "label first last" || len(fileWith(t, l, 1, 0, 1)) > 0 {
		t.Errorf("the snapshot is %q, and the oldest file has %d parcels", got, len(fileWith(t, l, 1, 0, 1)))
	}
	for later := uint64(8); later < n; later++ { // They came after the snapshot was asked for.
		if !has(fileWith(t, l, 1, 0, 1+later), megabyte(later)) {
			t.Errorf("block %d is gone", 1+later)
		}
	}
	add(t, l, 1, 0, 1+n, megabyte(n))
}

func TestATradeThatFailsCostsNoBlock(t *testing.T) {
	for name, spoil := range map[string]func(*Log){
		"its beginning is deleted": func(l *Log) {
			os.Remove(filepath.Join(l.folder(1), arrivingFile))
			give(t, l, []byte("last"), true)
		},
		"it cannot be put in place": func(l *Log) {
			os.MkdirAll(filepath.Join(l.folder(1), snapshotFile, "in the way"), 0o700)
			give(t, l, []byte("last"), true)
		},
		"it has no end": func(l *Log) {
			for n := 0; n < 16 && l.Wants(1) != nil; n++ {
				give(t, l, megabyte(1), false)
			}
		},
	} {
		l := crowded(t)
		give(t, l, []byte("label"), false)
		spoil(l)
		if l.Wants(1) != nil || sizeOf(filepath.Join(l.folder(1), arrivingFile)) > 0 || !has(fileWith(t, l, 1, 0, 1), megabyte(0)) {
			t.Errorf("%s: it wants %v, and has files %v", name, l.Wants(1), shareOf(l.folder(1)).files)
		}
	}
}
