package main

// Steps that several scenarios share: a real client, a crash, and a decision.

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"syscall"
	"time"
)

// require records something that must be so for the scenario to pass.
func (w *world) require(ok bool, format string, a ...any) {
	w.session.rec.add(event{Kind: "required", Note: fmt.Sprintf(format, a...), OK: ok, T1: now()})
}

// tolerated returns how many members of the council may be faulty.
func (w *world) tolerated() int { return (len(w.roles["council"]) - 1) / 3 }

// down kills some members, and returns the function that starts them again.
func (w *world) down(ms ...*member) (up func()) {
	t0 := now()
	for _, m := range ms {
		m.busy.Store(true)
		m.signal(syscall.SIGKILL)
	}
	return func() {
		for _, m := range ms {
			w.start(m)
			m.busy.Store(false)
			w.session.rec.add(event{Kind: "fault", Who: m.name, Note: "kill", T0: t0, T1: now()})
		}
	}
}

// watchers has each identity look up its region about once a second.
func (w *world) watchers(ids []*identity) {
	for _, id := range ids {
		w.people.Go(func() {
			for c := w.newClient(); !w.over.Load(); w.rest(sec) {
				c.lookup(id, c.epochAt(now()), false)
			}
		})
	}
}

// user starts "hopscotch connect", and returns it and the address of its proxy.
func (w *world) user() (m *member, socks string) {
	m = w.add("connect", 9)
	socks = fmt.Sprint("127.0.0.1:", 1080+len(w.roles["connect"]))
	m.args = append(m.args, "--socks", socks, w.link)
	w.start(m)
	return m, socks
}

// browse reports whether a page loads through a proxy in time.
func browse(socks string, within time.Duration) bool {
	for end := time.Now().Add(within); time.Now().Before(end); time.Sleep(sec / 5) {
		seconds := fmt.Sprint(max(1, int(time.Until(end).Seconds())))
		curl := exec.Command("curl", "-sf", "-m", seconds, "--noproxy", "", "--socks5-hostname", socks, "http://"+site+"/echo/x")
		if curl.Run() == nil {
			return true
		}
	}
	return false
}

// realLookup runs "hopscotch lookup" for a user. It returns the relays' addresses, and whether the lookup was complete.
func (w *world) realLookup(m *member) (addrs []string, complete bool) {
	out, err := exec.Command(w.bin, "lookup", "--json", "--dir", m.dir, "--bind", m.ips[0]).Output()
	var got struct{ Relays []struct{ Address string } }
	json.Unmarshal(out, &got)
	for _, r := range got.Relays {
		addrs = append(addrs, r.Address)
	}
	return addrs, err == nil
}
