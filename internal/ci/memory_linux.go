package main

import "golang.org/x/sys/unix"

// inMemory returns a directory in memory that has room for every job's files, or else "".
// Jobs must not share a disk: tests on a fake clock sync as fast as it allows, and real servers then wait seconds for each write.
func inMemory() string {
	const dir, room = "/dev/shm", 8 << 30
	var s unix.Statfs_t
	if unix.Statfs(dir, &s) != nil || s.Flags&unix.ST_NOEXEC != 0 || s.Bavail*uint64(s.Bsize) < room {
		return ""
	}
	return dir
}
