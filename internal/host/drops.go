package host

import (
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// dropsLife is how long one reading serves all who ask. They ask when processors are short.
const dropsLife = 250 * time.Millisecond

var drops struct {
	sync.Mutex
	read  time.Time
	count uint64
	known bool
}

// Drops returns a count that changes when the kernel drops a packet for lack of room. Only Linux tells.
func Drops() (count uint64, known bool) {
	drops.Lock()
	defer drops.Unlock()
	if time.Since(drops.read).Abs() >= dropsLife {
		drops.count, drops.known = countDrops(os.DirFS("/proc/net"))
		drops.read = time.Now()
	}
	return drops.count, drops.known
}

// countDrops adds up those at the processors' queues, at TCP's listeners and at UDP's sockets.
func countDrops(dir fs.FS) (count uint64, known bool) {
	rows := func(file string) (list [][]string) {
		text, _ := fs.ReadFile(dir, file)
		for line := range strings.Lines(string(text)) {
			if row := strings.Fields(line); len(row) > 1 {
				list = append(list, row)
			}
		}
		return list
	}
	add := func(number string, base int) {
		n, _ := strconv.ParseUint(number, base, 64)
		count += n
	}
	for _, row := range rows("softnet_stat") {
		add(row[1], 16)
		known = true
	}
	for _, row := range rows("snmp6") {
		if row[0] == "Udp6RcvbufErrors" {
			add(row[1], 10)
		}
	}
	table := slices.Concat(rows("snmp"), rows("netstat")) // A row of numbers follows each row of names.
	for i := 0; i+1 < len(table); i += 2 {
		for j, name := range table[i] {
			if (name == "RcvbufErrors" || name == "ListenDrops") && j < len(table[i+1]) {
				add(table[i+1][j], 10)
			}
		}
	}
	return count, known
}
