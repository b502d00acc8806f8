package blocklog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// open returns a log for members 1 and 2.
func open(dir string) *Log {
	return Open(dir, func() *record.Roster { return &record.Roster{Members: []record.Member{{ID: 1}, {ID: 2}}} })
}

func add(t *testing.T, l *Log, member uint16, era uint32, first uint64, sealed []byte) {
	t.Helper()
	if err := l.Append(member, era, control.Parcel{First: first, Sealed: sealed}); err != nil {
		t.Fatal(err)
	}
}

// fileWith reads, page by page, the parcels of the file that should have a block.
func fileWith(t *testing.T, l *Log, member uint16, era uint32, height uint64) (parcels [][]byte) {
	t.Helper()
	var file []byte
	for more := true; more; {
		page := l.Read(&control.AskLog{Member: member, LogFile: control.LogFile{Era: era, Height: height}, Offset: uint64(len(file)), Limit: 300_000}, nil)
		if page.Failed {
			t.Fatal("the file cannot be read")
		}
		file, more = append(file, page.Data...), page.More
	}
	for _, sealed := range Parcels(file) {
		parcels = append(parcels, sealed)
	}
	return parcels
}

func has(parcels [][]byte, sealed []byte) bool {
	return slices.ContainsFunc(parcels, func(p []byte) bool { return bytes.Equal(p, sealed) })
}

func megabyte(n uint64) []byte { return bytes.Repeat([]byte{byte(n)}, 1<<20) }

func TestEveryBlockIsFoundByItsMemberEraAndHeight(t *testing.T) {
	l := open(filepath.Join(t.TempDir(), "blocks"))
	for n := range uint64(10) {
		add(t, l, 1, 0, 1+10*n, megabyte(n))
	}
	add(t, l, 1, 7, 1, []byte("a later era"))
	add(t, l, 2, 0, 50, []byte("another member"))
	for height := uint64(1); height <= 100; height += 3 {
		if !has(fileWith(t, l, 1, 0, height), megabyte((height-1)/10)) {
			t.Errorf("block %d is not found", height)
		}
	}
	if got := fileWith(t, l, 1, 7, 5); len(got) != 1 || string(got[0]) != "a later era" {
		t.Errorf("the later era has %d parcels", len(got))
	}
	if len(fileWith(t, l, 1, 6, 1))+len(fileWith(t, l, 2, 0, 49))+len(fileWith(t, l, 3, 0, 1)) > 0 {
		t.Error("a file is given for blocks that were never kept")
	}
}

func TestACrashInAWriteHidesNoLaterParcel(t *testing.T) {
	for name, tear := range map[string]func([]byte) []byte{
		"cut short":       func(file []byte) []byte { return file[:len(file)-3] },
		"ending in zeros": func(file []byte) []byte { return append(file[:len(file)-12], make([]byte, 100)...) },
	} {
		dir := t.TempDir()
		add(t, open(dir), 1, 0, 1, []byte("saved"))
		add(t, open(dir), 1, 0, 2, []byte("never confirmed"))
		paths, _ := filepath.Glob(filepath.Join(dir, "1", "*"))
		file, _ := os.ReadFile(paths[0])
		os.WriteFile(paths[0], tear(file), 0o600)
		add(t, open(dir), 1, 0, 2, []byte("again"))
		if got := bytes.Join(fileWith(t, open(dir), 1, 0, 2), []byte(" ")); string(got) != "saved again" {
			t.Errorf("%s: the file has %q", name, got)
		}
	}
}

// The hostile member also says that all its blocks are the first, so as to make one endless file.
func TestAFloodByOneMemberStaysInBoundsAndCostsOthersNothing(t *testing.T) {
	l := open(t.TempDir())
	l.limit = 32 << 20
	for n := range uint64(10) {
		add(t, l, 1, 0, 1+n, megabyte(n))
	}
	for n := range uint64(60) {
		if err := l.Append(2, 0, control.Parcel{First: 1, Sealed: megabyte(n)}); err != nil && !errors.Is(err, ErrFull) {
			t.Fatal(err)
		}
	}
	add(t, l, 1, 0, 11, megabyte(11))
	if total := shareOf(l.folder(1)).blocks + shareOf(l.folder(2)).blocks; total > l.limit {
		t.Errorf("the log has %d MiB", total>>20)
	}
	if !has(fileWith(t, l, 1, 0, 1), megabyte(0)) {
		t.Error("the honest member has lost its first block")
	}
}

// Bug 4406. No witness can know how old the newest backup is.
func TestNothingIsPrunedWhileThereIsRoom(t *testing.T) {
	dir := t.TempDir()
	for n := range uint64(12) {
		add(t, open(dir), 1, 0, 1+n, megabyte(n))
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "1", "*"))
	os.Chtimes(paths[0], time.Time{}, time.Now().AddDate(-1, 0, 0))
	l := open(dir)
	add(t, l, 1, 0, 13, []byte("new"))
	if !has(fileWith(t, l, 1, 0, 1), megabyte(0)) {
		t.Error("the oldest file is gone")
	}
}

func TestDamageHidesNoLaterParcelAndNoneIsWrittenOver(t *testing.T) {
	dir := t.TempDir()
	for i, sealed := range []string{"first", "second", "third"} {
		add(t, open(dir), 1, 0, uint64(1+i), []byte(sealed))
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "1", "*"))
	file, _ := os.ReadFile(paths[0])
	clear(file[headerSize+len("first"):][:headerSize+1])
	os.WriteFile(paths[0], file, 0o600)
	add(t, open(dir), 1, 0, 4, []byte("fourth"))
	if got := bytes.Join(fileWith(t, open(dir), 1, 0, 1), []byte(" ")); string(got) != "first third fourth" {
		t.Errorf("the file has %q", got)
	}
}

// Bug 4550.
func TestOnlyTheFileThatWasLastWrittenIsOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		change   func(path string, older, last []byte) error
		original bool
	}{
		"untouched":   {func(string, []byte, []byte) error { return nil }, true},
		"absent":      {change: func(path string, _, _ []byte) error { return os.Remove(path) }},
		"cut short":   {change: func(path string, _, _ []byte) error { return os.Truncate(path, 3) }},
		"cut by one":  {change: func(path string, _, last []byte) error { return os.Truncate(path, int64(len(last)-1)) }},
		"old":         {change: func(path string, older, _ []byte) error { return os.WriteFile(path, older, 0o600) }},
		"copied":      {change: func(path string, _, last []byte) error { return host.WriteFile(path, last, 0o600) }},
		"not stamped": {change: func(path string, _, _ []byte) error { return os.WriteFile(path, []byte("older"), 0o600) }},
	} {
		l := open(t.TempDir())
		path := filepath.Join(l.dir, "checkpoint")
		save := func(data string) []byte {
			if err := l.SaveCheckpoint(1, path, Checkpoint{[]byte(data), true}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond) // files are dated by a coarse clock
			file, _ := os.ReadFile(path)
			return file
		}
		if err := errors.Join(host.Stamp(l.earlierStamp(1)), c.change(path, save("older"), save("last"))); err != nil {
			t.Fatal(err)
		}
		if got, err := l.ReadCheckpoint(1, path); err != nil || got.Original != c.original || c.original && string(got.Data) != "last" {
			t.Errorf("%s: read %q, original: %v, %v", name, got.Data, got.Original, err)
		}
	}
}

func TestTheStampOfAnEarlierProgramStandsForItsOwnMembersCheckpoint(t *testing.T) {
	l := open(t.TempDir())
	path := filepath.Join(l.dir, "checkpoint")
	os.WriteFile(path, []byte("votes"), 0o600)
	host.Stamp(l.earlierStamp(1))
	os.WriteFile(l.earlierStamp(3), []byte("the date of another file's birth"), 0o600)
	for member, want := range map[uint16]bool{1: true, 2: false, 3: false} {
		if got, err := l.ReadCheckpoint(member, path); err != nil || got.Original != want || string(got.Data) != "votes" {
			t.Errorf("member %d: read %q, original: %v, %v", member, got.Data, got.Original, err)
		}
	}
	if _, err := l.ReadCheckpoint(1, l.dir); err == nil {
		t.Error("what cannot be read is taken for absent")
	}
}
