package main

// P1 needs no council: whichever members answered a client, it can open what its relay has saved.

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

func keys(w *world)      { keysWithout(w, w.tolerated()+1) }
func keysAlone(w *world) { keysWithout(w, len(w.roles["council"])) }

// keysWithout has a real client join while some members are down, and its home get a
// successor while others are. Then, with that many members down, it must find the successor.
func keysWithout(w *world, members int) {
	council, f := w.roles["council"], w.tolerated()
	ids := w.crowd(10)
	w.watchers(ids[:3])

	upLast := w.down(council[len(council)-f:]...)
	user, socks := w.user()
	w.require(browse(socks, 30*sec), "the real client connects")
	time.Sleep(8 * sec)
	first, _ := w.realLookup(user)
	user.signal(syscall.SIGTERM)
	witness := neighbour(user, ids)
	for tries := 0; witness == nil && tries < 5; tries++ { // The client may have been the first in its home.
		witness = neighbour(user, w.crowd(4))
	}
	if witness == nil || len(first) == 0 {
		panic("no witness in the client's home")
	}
	upLast()
	time.Sleep(8 * sec)
	c := w.newClient()
	c.spend(witness, nil, nil)

	upFirst := w.down(council[:f]...)
	relays := w.roles["relay"]
	upRelay := w.down(relays[slices.IndexFunc(relays, func(r *member) bool { return r.addr == first[0] })])
	successor := w.awaitRelay(witness)
	time.Sleep(25 * sec) // the dead relay's lease ends
	upRest := w.down(council[f:members]...)
	time.Sleep(3 * sec)

	w.start(user)
	tries, byNeighbour, byUser := 0, 0, 0
	for end := time.Now().Add(70 * sec); time.Now().Before(end); time.Sleep(2 * sec) {
		tries++
		ev := c.lookup(witness, c.epochAt(now()), false)
		if works := w.use(c, witness, ev.Found); ev.OK && works {
			byNeighbour++
		}
		if addrs, complete := w.realLookup(user); complete && slices.Contains(addrs, successor.addr) {
			byUser++
		}
	}
	w.require(byNeighbour == tries, "a neighbour found and used the successor %d of %d times", byNeighbour, tries)
	w.require(byUser == tries, "the real client found the successor %d of %d times", byUser, tries)
	w.require(browse(socks, 5*sec), "the real client browses with %d of %d members down", members, len(council))

	upRest()
	upFirst()
	upRelay()
	w.require(w.issued(w.newClient().earn("honest", nil, 60*sec)) != nil, "the council comes back")
	time.Sleep(5 * sec)
}

// neighbour returns one of ids that shares a real client's home, going by its saved state.
func neighbour(user *member, ids []*identity) *identity {
	files, _ := filepath.Glob(filepath.Join(user.dir, "data", "*"))
	for _, f := range files {
		saved, _ := os.ReadFile(f)
		for _, id := range ids {
			if secret, _ := id.wallet(); bytes.Contains(saved, secret) {
				return id
			}
		}
	}
	return nil
}
