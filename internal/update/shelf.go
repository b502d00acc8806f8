package update

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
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

var errLocked = errors.New("another update is under way")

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
// Until it returns nil the shelf offers what it did before.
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
	builds, err := f.Builds(ctx, r, s)
	if err != nil {
		return err
	}
	names := []release.Name{r.index}
	for _, b := range builds {
		names = append(names, b.parts...)
	}
	err = f.fill(ctx, s, names, nil)
	if err == nil {
		err = s.put(release.Head, r.head)
	}
	if err == nil {
		s.keepOnly(append(names, release.Head)...)
	}
	return err
}

// Program fetches a build by way of a shelf, where what has come outlasts a failure. Progress may be nil.
func (f *Fetcher) Program(ctx context.Context, b Build, s Shelf, progress func(done, of int)) ([]byte, error) {
	err := f.fill(ctx, s, b.parts, progress)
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
