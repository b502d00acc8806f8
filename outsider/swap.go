package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// swap replaces every member of the council in turn, while members crash and lose their
// disks. This client follows no change of members, so it watches only until the first,
// and the real one is used throughout.
func swap(w *world) {
	sitting := slices.Clone(w.roles["council"])
	stopWatching := w.watchForAWhile(w.crowd(12))
	var online []string
	for range 2 {
		_, socks := w.user()
		online = append(online, socks)
		w.require(browse(socks, 30*sec), "a user gets online before any change")
	}
	away, awaySocks := w.user()
	w.require(browse(awaySocks, 30*sec), "the user who will be away gets online")
	time.Sleep(6 * sec)
	away.signal(syscall.SIGTERM)
	for _, m := range sitting {
		w.backUp(m)
	}
	relayArgs := w.roles["relay"][0].args
	volunteersLink := relayArgs[len(relayArgs)-1]

	for round := range len(sitting) {
		leaver, newcomer := sitting[0], w.add("council", 11)
		// In every other round the leaver is dead before anyone approves.
		if round%2 == 1 {
			leaver.signal(syscall.SIGKILL)
		}
		file, passed := w.replace(leaver, newcomer, sitting[1:])
		if w.require(passed, "amendment %d passes within a minute", round); !passed {
			stopWatching()
			return
		}
		stopWatching()
		leaver.signal(syscall.SIGKILL)
		newcomer.signal(syscall.SIGKILL) // so that it catches up amid the faults below
		sitting = append(sitting[1:], newcomer)
		for _, m := range sitting {
			m.args[len(m.args)-1] = file
		}
		w.start(newcomer)
		w.upsetNewCouncil(sitting[:len(sitting)-1], newcomer)

		_, socks := w.user()
		w.require(browse(socks, 60*sec), "a new user gets online after amendment %d", round)
		relay := w.add("relay", 17)
		relay.args = append(relay.args, "--listen", relay.addr, "--carrier", []string{"tcp", "udp"}[round%2], "--max-rate=none", "--max-monthly=none", "--link", volunteersLink)
		w.start(relay)
		time.Sleep(20 * sec)
		w.backUp(newcomer)
		// Enrolling takes a tag, and so the key that was dealt again.
		status, _ := exec.Command(w.bin, "status", "--json", "--dir", relay.dir).Output()
		w.require(enrolled.Match(status), "a new relay is enrolled after amendment %d: %s", round, status)
		for _, socks := range online {
			w.require(browse(socks, 20*sec), "a user stays online after amendment %d", round)
		}
	}

	time.Sleep(140 * sec) // past every directory and grant that a founder signed
	w.start(away)
	for _, socks := range online {
		w.require(browse(socks, 20*sec), "a user is online when no founder is left")
	}
	w.require(browse(awaySocks, 60*sec), "the user who was away gets online")
	addrs, complete := w.realLookup(away)
	w.require(complete && len(addrs) > 0, "the user who was away looks up a relay")
}

var (
	enrolled    = regexp.MustCompile(`"state": ?"(probation|reserve|serving)"`)
	fingerprint = regexp.MustCompile(`[0-9a-f]{8,}(?:[ -][0-9a-f]{4,})*`)
)

// watchForAWhile has identities look up their regions until it is told to forget them.
func (w *world) watchForAWhile(ids []*identity) (stop func()) {
	var stopped atomic.Bool
	var watching sync.WaitGroup
	for _, id := range ids {
		watching.Go(func() {
			for c := w.newClient(); !stopped.Load(); w.rest(sec / 2) {
				c.lookup(id, c.epochAt(now()), false)
			}
			w.ids.Delete(id)
		})
	}
	return func() {
		stopped.Store(true)
		watching.Wait()
	}
}

// replace starts a newcomer, has some members approve it in a leaver's place, and returns the new network file.
func (w *world) replace(leaver, newcomer *member, approvers []*member) (file string, passed bool) {
	save := func(suffix, content string) string {
		path := filepath.Join(w.dir, newcomer.name+suffix)
		must(0, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	descriptor := save(".descriptor", w.say("keygen", "council", "--dir", newcomer.dir, "--addr", newcomer.addr, "--consensus-addr", newcomer.ips[0]+":7101"))
	old := w.say("fetch", w.link)
	before := save(".before.json", old)
	newcomer.args = append(newcomer.args, "--listen", newcomer.addr, "--consensus-listen", newcomer.ips[0]+":7101", "--network", before)
	w.start(newcomer)
	var removed string
	for line := range strings.Lines(w.say("show", "--network", before)) {
		if strings.Contains(line, leaver.addr) {
			removed = fingerprint.FindString(line)
		}
	}
	amendment := save(".amendment.json", w.say("amend", "--network", before, "--add", descriptor, "--remove", removed))
	for _, m := range approvers {
		w.say("approve", "--dir", m.dir, "--network", before, "--yes", amendment)
	}
	for began := time.Now(); time.Since(began) < 60*sec; time.Sleep(sec / 10) {
		if fetched := w.say("fetch", w.link); fetched != old {
			fmt.Printf("%s was seated %.1f s after the last approval\n", newcomer.name, time.Since(began).Seconds())
			return save(".after.json", fetched), true
		}
	}
	return "", false
}

// upsetNewCouncil crashes one of those who stay while the newcomer starts, and then empties the newcomer's disk.
func (w *world) upsetNewCouncil(stayers []*member, newcomer *member) {
	time.Sleep(time.Duration(w.rng.IntN(600)) * time.Millisecond)
	kind := []string{"kill", "kill-old", "kill-empty", "stop"}[w.rng.IntN(4)]
	victim := stayers[w.rng.IntN(len(stayers))]
	var faults sync.WaitGroup
	faults.Go(func() { w.fault(victim, kind, 4*sec) })
	time.Sleep(time.Duration(500+w.rng.IntN(2500)) * time.Millisecond)
	w.fault(newcomer, "kill-empty", sec)
	faults.Wait()
}
