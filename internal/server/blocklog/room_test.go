package blocklog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Bugs 4406 and 5445.
func TestALogIsRootedOnlyByASnapshotSinceAnyWitnessLeft(t *testing.T) {
	l, copied := open(t.TempDir()), t.TempDir()
	roster := *l.roster()
	roster.Portals = []record.Portal{{Key: record.Key{1}}}
	expect := func(when string, l *Log, rooted bool) {
		t.Helper()
		l.roster = func() *record.Roster { return new(roster) }
		add(t, l, 1, 0, 1, nil)
		if has := exists(filepath.Join(l.folder(1), rootedFile)); has != rooted || (l.Wants(1) == nil) != rooted {
			t.Fatalf("%s it is rooted: %v, and wants %v", when, has, l.Wants(1))
		}
	}
	expect("at first", l, false)
	l.Append(1, 0, control.Parcel{Piece: &control.Piece{For: control.Soonest, Next: control.Place{Height: 9}}})
	expect("in a young network", l, false)
	give(t, l, []byte("all"), true)
	expect("with a snapshot", l, true)
	expect("after a restart", open(l.dir), true)
	time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
	if err := os.CopyFS(copied, os.DirFS(l.dir)); err != nil {
		t.Fatal(err)
	}
	expect("as a copy", open(copied), false)
	roster.Version, roster.Portals = 1, append(roster.Portals, record.Portal{Key: record.Key{2}})
	expect("with one more witness", l, true)
	roster.Version, roster.Portals = 2, roster.Portals[:1]
	expect("once that has left", l, false)
}

// crowded returns a log that has 12 of the first member's 16 MiB, in three files.
func crowded(t *testing.T) *Log {
	l := open(t.TempDir())
	l.limit = 32 << 20
	add(t, l, 1, 0, 1, nil)
	give(t, l, nil, true)
	os.Remove(filepath.Join(l.folder(1), snapshotFile))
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
