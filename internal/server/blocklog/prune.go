package blocklog

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
)

// A witness cannot know how old the operators' backups are, so it keeps as much as it has room for.

// A share is one member's files, oldest first.
type share struct {
	folder string
	files  []os.FileInfo
	bytes  int64
}

func (s *share) dropOldest() (freed int64) {
	freed = s.files[0].Size()
	os.Remove(filepath.Join(s.folder, s.files[0].Name())) // or else next time
	s.files, s.bytes = s.files[1:], s.bytes-freed
	return freed
}

// prune makes room now and then, as bytes are added. It takes the oldest files of whichever member
// has most, so no member can push another below an equal share. Each keeps its newest file.
func (l *Log) prune(added int64) {
	unpruned := l.unpruned.Add(added)
	if !l.pruning.TryLock() {
		return
	}
	defer l.pruning.Unlock()
	if unpruned < min(l.limit/64, 8*fileBytes) && time.Since(l.pruned) < pruneEvery {
		return
	}
	l.unpruned.Store(0)
	l.pruned = time.Now()
	shares, total := l.shares()
	if host.MakeDir(l.dir) == nil {
		l.reserve.fill(total)
	}
	limit := l.limit
	if free, known := host.FreeBytes(l.dir); known && !l.onlyCopy {
		limit = min(limit, (free+total)/2)
	}
	for total+added > limit {
		shares = slices.DeleteFunc(shares, func(s *share) bool { return len(s.files) <= 1 })
		if len(shares) == 0 {
			return
		}
		total -= slices.MaxFunc(shares, func(a, b *share) int { return cmp.Compare(a.bytes, b.bytes) }).dropOldest()
	}
}

// shares lists what it can read.
func (l *Log) shares() (shares []*share, total int64) {
	folders, _ := os.ReadDir(l.dir)
	for _, folder := range folders {
		s := &share{folder: filepath.Join(l.dir, folder.Name())}
		names, _ := files(s.folder)
		for _, name := range names {
			info, err := os.Stat(filepath.Join(s.folder, name))
			if err != nil {
				continue
			}
			s.files, s.bytes = append(s.files, info), s.bytes+info.Size()
		}
		shares, total = append(shares, s), total+s.bytes
	}
	return shares, total
}
