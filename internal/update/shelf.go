package update

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/release"
)

// A Shelf is a folder of a release's files. A server's has a head only once it has all that the head names.
type Shelf string

const lockName = "lock"

// So many bytes must stay free: for a server's ledger and logs, or for a wallet.
const serverReserve, userReserve = 64 << 20, 4 << 20

var (
	errLocked = errors.New("another update is under way")
	errNoRoom = errors.New("the disk has too little room for the update")
)

// Read returns a file, or nil if it is missing or spoilt. It does not verify the head.
func (s Shelf) Read(name release.Name) []byte {
	file, err := readFile(os.DirFS(string(s)), name)
	if err != nil || name != release.Head && nameOf(file) != name {
		return nil
	}
	return file
}

// Size returns the length of the Piece, without reading it.
func (s Shelf) Size(a release.Ask) int {
	info, err := os.Stat(s.path(a.Name))
	if err != nil {
		return 0
	}
	return int(min(int64(a.Length), max(0, info.Size()-int64(a.Offset))))
}

// Piece returns what is asked for, or nothing.
func (s Shelf) Piece(a release.Ask) []byte {
	f, err := os.Open(s.path(a.Name))
	if err != nil {
		return nil
	}
	defer f.Close()
	piece := make([]byte, a.Length)
	n, err := f.ReadAt(piece, int64(a.Offset))
	if err != nil && err != io.EOF {
		return nil
	}
	return piece[:n]
}

// Release returns the one whose head is on the shelf, or nil.
func (s Shelf) Release(keys Keys) *Release {
	r, _ := keys.Verify(s.Read(release.Head))
	return r
}

func (s Shelf) path(name release.Name) string { return filepath.Join(string(s), fileName(name)) }

// put is durable when it returns nil.
func (s Shelf) put(name release.Name, file []byte) error {
	return host.WriteFile(s.path(name), file, 0o600)
}

// fits returns an error if so many more bytes would leave the shelf's disk with less than a reserve.
func (s Shelf) fits(bytes, reserve int64) error {
	free, known := host.FreeBytes(string(s))
	if short := bytes + reserve - free; known && bytes > 0 && short > 0 {
		return fmt.Errorf("%w: it needs %d MB more", errNoRoom, short/1e6+1)
	}
	return nil
}

// lacking returns the most bytes that it can take to complete some files.
func (s Shelf) lacking(names []release.Name) (bytes int64) {
	for _, name := range names {
		if s.Size(release.Ask{Name: name, Length: 1}) == 0 {
			bytes += release.MaxFile
		}
	}
	return bytes
}

// isDiskFault reports whether a download has ended for the disk's sake. What it has brought is then removed.
func isDiskFault(err error) bool {
	_, unwritten := errors.AsType[*fs.PathError](err)
	_, unmoved := errors.AsType[*os.LinkError](err)
	return unwritten || unmoved || errors.Is(err, errNoRoom)
}

// lock makes the folder, and keeps other processes from changing it. It waits so long for one that is.
func (s Shelf) lock(ctx context.Context, wait time.Duration) (unlock func(), err error) {
	err = host.MakeDir(string(s))
	if err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(string(s), lockName))
	locked, err := lock.TryLock()
	for began := time.Now(); err == nil && !locked && time.Since(began) < wait && host.Sleep(ctx, 100*time.Millisecond); {
		locked, err = lock.TryLock()
	}
	if err == nil && !locked {
		err = errLocked
	}
	return func() { lock.Close() }, err
}

// keepOnly removes all other files.
func (s Shelf) keepOnly(names ...release.Name) {
	keep := map[string]bool{lockName: true}
	for _, name := range names {
		keep[fileName(name)] = true
	}
	entries, _ := os.ReadDir(string(s))
	for _, e := range entries {
		if !keep[e.Name()] {
			os.Remove(filepath.Join(string(s), e.Name()))
		}
	}
}

// Stock puts all of a release on a server's shelf, in place of an older one, or mends it if it is the same.
// Until it returns nil the shelf offers what it did before. Beside that it keeps the parts of one release at most.
func (f *Fetcher) Stock(ctx context.Context, r *Release, s Shelf) error {
	unlock, err := s.lock(ctx, 5*time.Minute)
	if err != nil {
		return err
	}
	defer unlock()
	held := s.Release(f.Keys)
	if held != nil && !r.After(held.version) && r.index != held.index {
		return fmt.Errorf("%s is published already, and only a newer version can replace it", held.version)
	}
	err = f.fill(ctx, s, []release.Name{r.index}, serverReserve, nil)
	if err != nil {
		return err
	}
	names, err := s.filesOf(r)
	if err != nil {
		return err
	}
	offered, _ := s.filesOf(held) // If its index is spoilt, nobody can fetch it.
	s.keepOnly(append(offered, names...)...)
	err = f.fill(ctx, s, names[1:], serverReserve, nil)
	if err == nil {
		err = s.put(release.Head, r.head)
	}
	if err == nil || bytes.Equal(s.Read(release.Head), r.head) {
		s.keepOnly(names...)
	} else if isDiskFault(err) {
		s.keepOnly(offered...)
	}
	return err
}

// filesOf returns the head's name, and then those of the rest of a release whose index is on the shelf.
func (s Shelf) filesOf(r *Release) ([]release.Name, error) {
	names := []release.Name{release.Head}
	if r == nil {
		return names, nil
	}
	index := s.Read(r.index)
	if index == nil {
		return names, errors.New("the release's index cannot be read back from the disk")
	}
	builds, err := parseIndex(index)
	for _, b := range builds {
		names = append(names, b.parts...)
	}
	return append(names, r.index), err
}

// EachProgram unpacks the builds of a release in turn, by way of a temporary folder.
func (f *Fetcher) EachProgram(ctx context.Context, r *Release, use func(Build, []byte) error) error {
	scratch, err := os.MkdirTemp("", "hopscotch-release-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	builds, err := f.Builds(ctx, r, Shelf(scratch))
	for _, b := range builds {
		program, err := f.Program(ctx, b, Shelf(scratch), nil)
		if err == nil {
			err = use(b, program)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// Program fetches a build by way of a shelf, where what has come outlasts a failure. Progress may be nil.
func (f *Fetcher) Program(ctx context.Context, b Build, s Shelf, progress func(done, of int)) ([]byte, error) {
	err := f.fill(ctx, s, b.parts, userReserve, progress)
	if err != nil {
		return nil, err
	}
	var parts []io.Reader
	for _, name := range b.parts {
		parts = append(parts, bytes.NewReader(s.Read(name)))
	}
	unpacked, err := gzip.NewReader(io.MultiReader(parts...))
	if err != nil {
		return nil, errMalformed
	}
	program := make([]byte, b.size)
	_, err = io.ReadFull(unpacked, program)
	if err != nil || nameOf(program) != b.sum {
		return nil, errMalformed
	}
	return program, nil
}
