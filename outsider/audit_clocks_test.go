//go:build audit

package main

// Schedules with wrong clocks. The judge goes by the true time, as ever.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// skewable builds the programs with one change, in Go's own library: the wall clock is out by AUDIT_SKEW seconds.
var skewable = sync.OnceValue(func() string {
	dir, source := filepath.Join(auditDir(), "skewable"), filepath.Join(shell("go", "env", "GOROOT"), "src", "time", "time.go")
	const now = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	text := must(os.ReadFile(source))
	need(bytes.Contains(text, []byte(now)), "time.Now is as it was")
	text = bytes.Replace(text, []byte(now), []byte(now+"\tsec += skew\n"), 1)
	text = bytes.Replace(text, []byte("import (\n"), []byte("import (\n\t\"syscall\"\n"), 1)
	text = append(text, "\nvar skew = func() int64 { s, _ := syscall.Getenv(\"AUDIT_SKEW\"); n, _ := atoi(s); return int64(n) }()\n"...)
	changed, overlay := filepath.Join(dir, "time.go.txt"), filepath.Join(dir, "overlay.json")
	must(0, os.MkdirAll(dir, 0o700))
	must(0, os.WriteFile(changed, text, 0o600))
	must(0, os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{source: changed}})), 0o600))
	build := exec.Command("go", "build", "-overlay", overlay, "-o", dir+"/", "./cmd/hopscotch", "./cmd/hopscotchd")
	build.Dir, build.Stderr = "..", os.Stderr
	must(0, build.Run())
	return dir
})

// setClocks puts a process's wall clock and steady clock out, from its next start. A rebooted one sees another boot ID.
func setClocks(p *proc, wall, steady time.Duration, rebooted bool) {
	by := fmt.Sprint(int(steady.Seconds()))
	p.wrap = []string{"env", fmt.Sprint("AUDIT_SKEW=", int(wall.Seconds())), "unshare", "--time", "--boottime", by, "--monotonic", by}
	if rebooted {
		id := p.dir + ".boot"
		must(0, os.WriteFile(id, fmt.Appendf(nil, "%x\n", random(16)), 0o600))
		p.wrap = append(p.wrap, "--mount", "sh", "-c", `mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"`, id)
	}
}

// lags returns how far behind the true time each member's is, of those that give one.
func (s *stage) lags() (lags []int64) {
	const ping = 16
	for _, m := range s.members {
		if a, _ := s.ask(m, ping, nil, sec); a.Time != 0 {
			lags = append(lags, a.T0-a.Time)
		}
	}
	return lags
}

func (s *stage) onTime() bool {
	lags := s.lags()
	return len(lags) == len(s.members) && slices.Max(lags) < s.roster.slack() && slices.Min(lags) > -s.roster.slack()
}

// The council's machines lose 40 s, in which a dead relay's lease runs out. Only the portals, or only the wall clocks, can show that.
func TestAuditLostTime(t *testing.T) {
	t.Parallel()
	const lost = 40 * sec
	for name, c := range map[string]struct {
		wall     time.Duration
		rebooted bool
	}{"paused": {0, false}, "paused-and-slow": {-lost, false}, "rebooted-and-slow": {-lost, true}} {
		t.Run(name, func(t *testing.T) {
			auditOf(skewable, t, plan{10 * time.Minute, councilSize(), 8, 6, seedOr(40)}, func(s *stage) {
				user, h, relay := s.settled()
				council := s.of("council")
				time.Sleep(6 * sec) // for all to save their clocks
				user.send(syscall.SIGKILL)
				reboot(user) // so that it has no time of its own
				back := s.hurt("kill", council...)
				s.hurt("kill", relay)
				time.Sleep(max(lost+2*sec, time.Until(time.UnixMilli(h.latest().expires).Add(sec/2))))
				for _, m := range council {
					setClocks(m, c.wall, -lost, c.rebooted)
				}
				setClocks(user, c.wall, 0, false)
				s.every(sec/4, func() { s.lookUp(user) })
				back()
				began, worst := time.Now(), int64(0)
				ok := within(60*sec, func() bool { worst = slices.Max(append(s.lags(), worst)); return s.onTime() })
				s.expect("D19 a council that was paused makes up the time", ok, "members are behind by %v ms", s.lags())
				s.remark("on time after %v; until then a member was up to %d ms behind", time.Since(began).Round(sec/10), worst)
				time.Sleep(15 * sec)
				s.expect("D19 a council that was paused makes up the time", s.onTime(), "and keeps it: %v ms", s.lags())
				s.expect("D23 the council serves again", s.newcomer(30*sec) != nil, "%q", healths(council))
			})
		})
	}
}

// Every member's wall clock steps back an hour, and the operators then restore a backup.
func TestAuditRestoreWithSlowClocks(t *testing.T) {
	auditOf(skewable, t, plan{10 * time.Minute, 4, 8, 6, seedOr(41)}, func(s *stage) {
		user, _, _ := s.settled()
		council := s.of("council")
		s.busyUser(user)
		time.Sleep(6 * sec)
		s.copyDisks(council[0])
		time.Sleep(10 * sec)
		back, from := s.hurt("kill", council...), council[0].copies[0]
		for _, m := range council {
			setClocks(m, -time.Hour, 0, false)
			shell("env", "AUDIT_SKEW=-3600", s.program(""), "restore", "--dir", m.dir, "--bind", m.ips[0], "--network", s.networkFile(), from)
			from = filepath.Join(council[0].dir, "origin")
		}
		back()
		for end := time.Now().Add(30 * sec); time.Now().Before(end); time.Sleep(sec / 5) {
			s.expect("D22 a restore keeps the time", slices.Max(append(s.lags(), 0)) < s.roster.slack(), "members are behind by %v ms", s.lags())
		}
		s.expect("D22 a restore keeps the time", s.onTime(), "every member gives it: %v ms", s.lags())
		s.expect("D23 the council serves again", s.newcomer(30*sec) != nil, "%q", healths(council))
	})
}

// Clients, relays, nodes, a gateway and a member all have wrong dates, while relays are restarted and killed.
func TestAuditWrongDates(t *testing.T) {
	auditOf(skewable, t, plan{time.Minute, 4, 8, 12, seedOr(42)}, func(s *stage) {
		const day = 24 * time.Hour
		errors := []time.Duration{10 * time.Minute, -10 * time.Minute, 400 * day, -400 * day, 20 * sec, -20 * sec}
		for i, p := range slices.Concat(s.of("relay"), s.some(3, s.of("node")), s.some(1, s.of("gateway")), s.some(1, s.of("council"))) {
			setClocks(p, errors[(i+int(s.seed))%len(errors)], 0, true)
			s.hurt("kill", p)()
		}
		var users []*proc
		for _, by := range errors[:4] {
			p := s.prepare(s.link)
			setClocks(p, by, 0, false)
			s.start(p)
			users = append(users, p)
		}
		for round := range 5 {
			for i, p := range users {
				s.expect("D35 a client needs no clock", s.online(p, 60*sec), "round %d: one that is out by %v is online: %+v", round, errors[i], p.status())
				s.expect("D35 a client needs no clock", within(30*sec, func() bool { return s.lookUp(p).Code == 0 }), "round %d: one that is out by %v finds its relay", round, errors[i])
				if round == 0 {
					s.busyUser(p)
				}
			}
			if time.Sleep(8 * sec); round == 4 {
				break
			}
			away, gone := s.hurt("kill", users...), s.hurt("kill", s.inService()...)
			for i, p := range users {
				setClocks(p, errors[i], 0, true)
			}
			if round%2 == 0 {
				gone()
			}
			during(s.upTo(2*sec), away)
		}
	})
}
