package blocklog

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/host"
)

// A witness's word is that a member has given it nothing later than some checkpoint. That is worth nothing if the file is new,
// damaged, or put back from a copy. So the file is its own stamp, which follows stampMark.

const (
	stampMark = "\x00hopscotch stamp"
	// earlierStamp, by member, lay in the log's folder, and stood for a file that has no stampMark.
	earlierStamp = "stamp-%d"
)

// A Checkpoint is what a witness keeps for one member beside its blocks.
type Checkpoint struct {
	Data []byte
	// Original says that the member has brought the file up to date, and that it is just as it was then written.
	Original bool
}

// SaveCheckpoint replaces the file at path, and is durable if the result is nil. Append the blocks up to it first.
func (l *Log) SaveCheckpoint(member uint16, path string, c Checkpoint) error {
	file := append(bytes.Clone(c.Data), stampMark...)
	if !c.Original {
		return l.reserve.write(len(file), func() error { return host.WriteFile(path, file, 0o600) })
	}
	if err := l.reserve.write(len(file), func() error { return host.WriteStamped(path, file) }); err != nil {
		return err
	}
	if err := host.RemoveStamp(l.earlierStamp(member)); !host.NeverWritten(err) {
		return err
	}
	return nil
}

// ReadCheckpoint reverses SaveCheckpoint. It returns the zero Checkpoint if there is no such file, and fails if there may be one.
func (l *Log) ReadCheckpoint(member uint16, path string) (Checkpoint, error) {
	file, err := host.ReadIfWritten(path)
	if len(file) == 0 || err != nil {
		return Checkpoint{}, err
	}
	if end := bytes.LastIndex(file, []byte(stampMark)); end >= 0 {
		return Checkpoint{file[:end], host.Original(path, file) && host.ShowsCopies(path)}, nil
	}
	stamp := l.earlierStamp(member)
	_, err = os.Stat(stamp)
	return Checkpoint{file, err == nil && !host.Copied(stamp)}, nil
}

func (l *Log) earlierStamp(member uint16) string {
	return filepath.Join(l.dir, fmt.Sprintf(earlierStamp, member))
}
