package host

import (
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

// countDrops adds up the packets that the kernel has dropped for lack of room: at the processors' queues, at TCP's listeners and at UDP's sockets.
// Unsent are the datagrams among them that were on their way out.
func countDrops(dir fs.FS) (count, unsent uint64, known bool) {
	rows := func(file string) (list [][]string) {
		text, _ := fs.ReadFile(dir, file)
		for line := range strings.Lines(string(text)) {
			if row := strings.Fields(line); len(row) > 1 {
				list = append(list, row)
			}
		}
		return list
	}
	add := func(name, number string, base int) {
		n, _ := strconv.ParseUint(number, base, 64)
		count += n
		if strings.HasSuffix(name, "SndbufErrors") {
			unsent += n
		}
	}
	for _, row := range rows("softnet_stat") {
		add("", row[1], 16)
		known = true
	}
	for _, row := range rows("snmp6") {
		if row[0] == "Udp6RcvbufErrors" || row[0] == "Udp6SndbufErrors" {
			add(row[0], row[1], 10)
		}
	}
	table := slices.Concat(rows("snmp"), rows("netstat")) // A row of numbers follows each row of names.
	for i := 0; i+1 < len(table); i += 2 {
		for j, name := range table[i] {
			if slices.Contains([]string{"RcvbufErrors", "SndbufErrors", "ListenDrops"}, name) && j < len(table[i+1]) {
				add(name, table[i+1][j], 10)
			}
		}
	}
	return count, unsent, known
}
