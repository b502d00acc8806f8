// Package blocklog is a witness's log of the council's blocks: how it is kept on the disk, and how a restore reads it.
//
// The blocks are sealed to the members, so a witness learns only their sizes and when they came. It trusts no member
// with more than a share of its disk. A restore trusts nothing that it reads here, since blocks and snapshots prove themselves.
package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Each member has a folder. A file there is named for the era and height of its first block,
// and has parcels, each after its length and its checksum. Names only rise, so that they give the order of writing. Blocks that are
// sent again, or are of a network that was founded later, may therefore be in a file with a higher name than theirs.
const (
	fileName   = "%010d-%020d"
	headerSize = 8
	fileBytes  = 4 << 20 // after which the next parcel begins another
	// MaxFile bounds a file.
	MaxFile = fileBytes + headerSize + control.MaxParcel
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Log is safe for concurrent use.
type Log struct {
	dir     string
	roster  func() *record.Roster
	limit   int64
	reserve reserve
	tails   sync.Map // a *tail for each member
}

// A tail is the end of one member's log.
type tail struct {
	folder string
	trade  atomic.Pointer[trade] // which is replaced, and never modified

	mu       sync.Mutex
	name     string // of the newest file; empty until that has been read
	size     int64  // up to which it is whole and durable
	slack    int64  // bytes that may be added before the next review
	reviewed time.Time
	version  uint32 // of the roster then
}

// Open returns the log in dir, which need not exist yet. The members of the newest roster share its room.
func Open(dir string, roster func() *record.Roster) *Log {
	return &Log{dir: dir, roster: roster, limit: maxBytes, reserve: reserve{path: filepath.Join(dir, reserveFile)}}
}

func (l *Log) folder(member uint16) string { return filepath.Join(l.dir, strconv.Itoa(int(member))) }

func (l *Log) tail(member uint16) *tail {
	found, known := l.tails.Load(member)
	if !known {
		found, _ = l.tails.LoadOrStore(member, &tail{folder: l.folder(member)})
	}
	return found.(*tail)
}

// Append adds a member's parcel, which may be empty. Its blocks are durable if the result is nil.
func (l *Log) Append(member uint16, era uint32, p control.Parcel) error {
	t := l.tail(member)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.take(p.Piece)
	err := l.review(t, int64(len(p.Sealed)))
	if len(p.Sealed) == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	return l.reserve.write(len(p.Sealed), func() error { return t.write(fmt.Sprintf(fileName, era, p.First), p.Sealed) })
}

// write appends to the newest file, or begins one with this name.
func (t *tail) write(name string, sealed []byte) error {
	if err := t.find(t.folder); err != nil {
		return err
	}
	if t.name == "" || name > t.name && (t.size >= fileBytes || eraOf(name) != eraOf(t.name)) {
		t.name, t.size = name, 0
	}
	if t.size >= fileBytes { // Blocks are being sent again. No file may grow without end, nor an earlier one be hidden.
		t.name, t.size = nameAfter(t.name), 0
	}
	err := writeParcel(filepath.Join(t.folder, t.name), t.size, sealed)
	if err == nil { // Otherwise the next parcel takes the same place.
		t.size += headerSize + int64(len(sealed))
	}
	return err
}

// writeParcel is durable if the result is nil.
func writeParcel(path string, at int64, sealed []byte) error {
	if err := host.MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(sealed))), crc32.Checksum(sealed, castagnoli))
	_, headerErr := f.WriteAt(header, at)
	_, err = f.WriteAt(sealed, at+headerSize)
	if err = errors.Join(headerErr, err, f.Sync(), f.Close()); err == nil && at == 0 {
		err = host.SyncDir(filepath.Dir(path))
	}
	return err
}

// find reads where the newest file's whole parcels end, unless that is known. A crash may have left a part of one more.
func (t *tail) find(folder string) error {
	if info, err := os.Stat(filepath.Join(folder, t.name)); t.name != "" && err == nil && info.Size() >= t.size {
		return nil
	}
	if t.name != "" { // Another disk may have been mounted here.
		t.trade.Store(nil)
	}
	t.name, t.size = "", 0
	names, err := files(folder)
	if len(names) == 0 {
		return err
	}
	newest := names[len(names)-1]
	data, err := os.ReadFile(filepath.Join(folder, newest))
	if err != nil {
		return err
	}
	t.name = newest
	for end := range Parcels(data) {
		t.size = int64(end)
	}
	return host.SyncDir(folder)
}

func parseName(name string) (era uint32, height uint64, ok bool) {
	_, err := fmt.Sscanf(name, fileName, &era, &height)
	return era, height, err == nil && name == fmt.Sprintf(fileName, era, height)
}

func eraOf(name string) uint32 {
	era, _, _ := parseName(name)
	return era
}

func nameAfter(name string) string {
	era, height, _ := parseName(name)
	return fmt.Sprintf(fileName, era, height+1)
}

// files lists a member's, oldest first.
func files(folder string) (names []string, _ error) {
	entries, err := os.ReadDir(folder)
	if host.NeverWritten(err) {
		return nil, nil
	}
	for _, e := range entries {
		if _, _, ok := parseName(e.Name()); ok {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Parcels returns the sealed blocks in a file, each with the offset at which it ends. It passes over damage.
func Parcels(file []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		budget := 64 * len(file) // of bytes to check, since a hostile witness could make each offset look like a header
		for at := 0; at+headerSize < len(file) && budget > 0; at++ {
			size, sum, rest := binary.BigEndian.Uint32(file[at:]), binary.BigEndian.Uint32(file[at+4:]), file[at+headerSize:]
			if size == 0 || uint64(size) > uint64(len(rest)) {
				continue
			}
			budget -= int(size)
			if crc32.Checksum(rest[:size], castagnoli) != sum {
				continue
			}
			end := at + headerSize + int(size)
			if !yield(end, rest[:size]) {
				return
			}
			at = end - 1
		}
	}
}

// Read answers a request whose signature has been checked. Checkpoint returns the one that the witness has for the member.
func (l *Log) Read(q *control.AskLog, checkpoint func(member uint16) (Checkpoint, error)) *control.LogPage {
	page, err := new(control.LogPage), error(nil)
	switch q.LogFile {
	case control.CheckpointFile:
		var c Checkpoint
		c, err = checkpoint(q.Member)
		page.Data, page.Doubtful = c.Data, !c.Original
	case control.ListOfFiles:
		page.Data, err = l.list(q.Member)
	case control.SnapshotFile:
		page.Data, page.More, err = readPage(filepath.Join(l.folder(q.Member), snapshotFile), q)
		if host.NeverWritten(err) {
			err = nil
		}
	default:
		page.Data, page.More, err = l.page(q)
	}
	if err != nil {
		return &control.LogPage{Doubtful: true, Failed: true}
	}
	return page
}

func (l *Log) list(member uint16) ([]byte, error) {
	names, err := files(l.folder(member))
	var list control.LogFiles
	for _, name := range names[max(0, len(names)-control.MaxLogFiles):] {
		era, height, _ := parseName(name)
		list = append(list, control.LogFile{Era: era, Height: height})
	}
	return wire.Marshal(&list), err
}

func (l *Log) page(q *control.AskLog) (_ []byte, more bool, _ error) {
	names, err := files(l.folder(q.Member))
	i, found := slices.BinarySearch(names, fmt.Sprintf(fileName, q.Era, q.Height))
	if !found {
		i--
	}
	if i < 0 || eraOf(names[i]) != q.Era {
		return nil, false, err
	}
	return readPage(filepath.Join(l.folder(q.Member), names[i]), q)
}

func readPage(path string, q *control.AskLog) (_ []byte, more bool, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	var data bytes.Buffer
	limit := int64(min(q.Limit, control.MaxPage))
	n, err := data.ReadFrom(io.NewSectionReader(f, int64(min(q.Offset, maxBytes)), limit+1))
	return data.Bytes()[:min(n, limit)], n > limit, err
}
