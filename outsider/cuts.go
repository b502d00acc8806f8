package main

import (
	"net/http"
	"os/exec"
	"slices"
	"syscall"
	"time"
)

// A small page is more than a connection must deliver for its loss to look like a freeze.
func init() {
	http.HandleFunc("/small", func(w http.ResponseWriter, _ *http.Request) { w.Write(page[:5000]) })
}

// cuts resets a real client's connection once, and kills its relay 4 s later. Two
// connections in a row have then died young, as on a frozen line. A restore has left
// the home without free seats, so no successor comes and the client has to move.
func cuts(w *world) {
	w.watchers(w.crowd(3))
	user, socks := w.user()
	loadSmall := func() bool {
		return exec.Command("curl", "-sf", "-m", "3", "--noproxy", "", "--socks5-hostname", socks, "http://"+site+"/small").Run() == nil
	}
	if !browse(socks, 30*sec) {
		panic("the client never connected")
	}
	time.Sleep(5 * sec)
	addrs, _ := w.realLookup(user)
	relays := w.roles["relay"]
	relay := relays[slices.IndexFunc(relays, func(m *member) bool { return m.addr == addrs[0] })]
	user.signal(syscall.SIGTERM)

	w.copyCouncil()
	time.Sleep(12 * sec)
	w.loseCouncil()
	time.Sleep(15 * sec)
	w.start(user)
	if !browse(socks, 10*sec) || !loadSmall() {
		panic("the client did not connect after the restore")
	}

	undo := w.nft("ip saddr " + user.ips[0] + " ip daddr " + relay.ips[0] + " tcp flags & (syn | psh) == psh reject with tcp reset")
	w.people.Go(func() { loadSmall() })
	time.Sleep(sec / 10)
	undo()
	time.Sleep(2 * sec)
	if !browse(socks, 10*sec) || !loadSmall() {
		panic("the client did not outlast the reset")
	}
	time.Sleep(2 * sec)

	died, up := time.Now(), w.down(relay)
	moved := browse(socks, 20*sec)
	w.require(moved, "a client is back within 20 s of a reset and its relay's death")
	w.note("the client waited %v", time.Since(died).Round(sec/10))
	up()
}
