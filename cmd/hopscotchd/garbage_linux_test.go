package main

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
)

func TestGarbageFitsEveryLimitOnTheProcess(t *testing.T) {
	const unit, inUnit = "system.slice/portal.service/", "0::/system.slice/portal.service\n"
	for name, c := range map[string]struct {
		groups string
		files  map[string]string
		want   uint64
	}{
		"only other programs": {inUnit, map[string]string{unit + "memory.max": "max\n"}, 8000 << 10},
		"a container":         {"0::/\n", map[string]string{"memory.max": "900\n", "memory.current": "200\n"}, 700},
		"MemoryMax":           {inUnit, map[string]string{unit + "memory.max": "900\n", unit + "memory.current": "200\n"}, 700},
		"over MemoryHigh":     {inUnit, map[string]string{unit + "memory.high": "100\n", unit + "memory.current": "200\n"}, 0},
		"a shared slice":      {inUnit, map[string]string{unit + "memory.max": "900\n", "system.slice/memory.max": "1000\n", "system.slice/memory.current": "600\n"}, 400},
		"an old container":    {"5:cpu:/docker/1\n4:memory:/docker/1\n", map[string]string{"memory/memory.limit_in_bytes": "900\n", "memory/memory.usage_in_bytes": "200\n"}, 700},
	} {
		files := fstest.MapFS{
			"proc/meminfo":  {Data: []byte("MemTotal: 64000 kB\nMemAvailable: 8000 kB\n")},
			"proc/self":     {Data: []byte("7"), Mode: fs.ModeSymlink},
			"proc/7/cgroup": {Data: []byte(c.groups)},
		}
		for file, text := range c.files {
			files["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text)}
		}
		root := t.TempDir()
		if err := os.CopyFS(root, files); err != nil {
			t.Fatal(err)
		}
		if got := freeMemory(root); got != c.want {
			t.Errorf("%s: %d bytes are free, want %d", name, got, c.want)
		}
	}
	if got := freeMemory(t.TempDir()); got != 0 {
		t.Errorf("nothing is known, and %d bytes are free", got)
	}
}
