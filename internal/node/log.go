package node

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"

	"example.com/hopscotch/internal/host"
)

// The log is a run of entries, each one of the replica's items. Integers are big-endian.
//
//	size      4 bytes
//	checksum  4 bytes, CRC-32 of the body
//	body      size bytes
const entryHeader = 8

// logSlack is how far the log may outgrow twice its last rewrite.
const logSlack = 256 << 10

// A diskLog keeps a replica's items. When append or rewrite returns nil, the
// entries survive a power cut. When either fails they may or may not, and the
// log must be rewritten: after a failed sync the kernel may have dropped pages
// that a later sync would not report.
type diskLog struct {
	path        string
	file        *os.File // nil until rewritten
	size, limit int
}

// readLog returns the entries in the file, up to the first damaged one.
func readLog(path string) ([][]byte, error) {
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return decodeLog(b), err
}

func decodeLog(b []byte) (entries [][]byte) {
	for len(b) >= entryHeader {
		size, sum, rest := binary.BigEndian.Uint32(b), binary.BigEndian.Uint32(b[4:]), b[entryHeader:]
		if size == 0 || int64(size) > int64(len(rest)) || crc32.ChecksumIEEE(rest[:size]) != sum {
			break
		}
		entries, b = append(entries, rest[:size]), rest[size:]
	}
	return entries
}

func encodeLog(entries [][]byte) (b []byte) {
	for _, e := range entries {
		b = binary.BigEndian.AppendUint32(b, uint32(len(e)))
		b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(e))
		b = append(b, e...)
	}
	return b
}

// needsRewrite reports whether the next write must be a rewrite.
func (l *diskLog) needsRewrite() bool { return l.file == nil || l.size > l.limit }

func (l *diskLog) append(entries [][]byte) error {
	n, err := l.file.Write(encodeLog(entries))
	l.size += n
	if err == nil {
		err = l.file.Sync()
	}
	if err != nil {
		l.close()
	}
	return err
}

// rewrite replaces the whole log with entries.
func (l *diskLog) rewrite(entries [][]byte) (err error) {
	l.close()
	b := encodeLog(entries)
	if err := host.WriteFile(l.path, b, 0o600); err != nil {
		return err
	}
	l.size, l.limit = len(b), 2*len(b)+logSlack
	l.file, err = os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (l *diskLog) close() {
	if l.file != nil {
		l.file.Close()
		l.file = nil
	}
}
