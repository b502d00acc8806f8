package e2e

// What the tests of the operating guide's procedures share.

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startOneServer is startStandalone, with a portal that lets users reach a test's web server.
func startOneServer(t *testing.T, env ...string) *standalone {
	s := startStandalone(t, env...)
	s.reconfigure("allow 127.0.0.1/32\nprivate-relays 10")
	s.browse(s.client)
	return s
}

// holdsWithin reports whether done becomes true in time.
func holdsWithin(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// onlineWithin reports whether a client can fetch a page in time.
func onlineWithin(limit time.Duration, client *member) bool {
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "hello") }))
	defer web.Close()
	return holdsWithin(limit, func() bool {
		_, err := get(client.Addrs["socks"], web.URL)
		return err == nil
	})
}

// healthOf returns what a member's /healthz says.
func healthOf(m *member) string {
	page, err := get("", "http://"+m.Addrs["metrics"]+"/healthz")
	if page == "" && err != nil {
		return err.Error()
	}
	return strings.TrimSpace(page)
}

// lastWordsOf returns the last line of a member's log.
func lastWordsOf(t *testing.T, m *member) string {
	lines := strings.Split(strings.TrimSpace(string(read(t, m.Dir, m.Role+".log"))), "\n")
	return lines[len(lines)-1]
}

// figureOf returns one of a member's metrics.
func figureOf(t *testing.T, m *member, name string) float64 {
	t.Helper()
	page, err := get("", "http://"+m.Addrs["metrics"]+"/metrics")
	check(t, err)
	found := regexp.MustCompile(`\nhopscotch_` + name + ` (\S+)`).FindStringSubmatch(page)
	if found == nil {
		t.Fatal("no metric ", name)
	}
	value, err := strconv.ParseFloat(found[1], 64)
	check(t, err)
	return value
}

// crash kills the launcher, and with it every role.
func (s *standalone) crash() {
	var running []*member
	check(s.t, json.Unmarshal(read(s.t, s.dir, "members.json"), &running))
	check(s.t, s.demo.Process.Signal(syscall.SIGKILL))
	<-s.demo.exited
	for _, m := range running {
		eventually(s.t, "a role has ended", func() error {
			if stat, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(m.PID), "stat")); strings.Contains(string(stat), ") Z ") {
				return nil
			}
			return m.gone()
		})
	}
}

// friendsRelay starts a volunteer's relay.
func (s *standalone) friendsRelay(flags ...string) *member {
	m := s.newMember("relay", "listen")
	m.Args = append(append(m.Args, s.volunteers, "--listen", m.Addrs["listen"]), flags...)
	s.run(m)
	s.healthy(m)
	return m
}

// wrongClock returns the environment of a process whose wall clock is out by offset, until mend is called.
func wrongClock(t *testing.T, offset string) (env string, mend func()) {
	file := filepath.Join(t.TempDir(), "offset")
	check(t, os.WriteFile(file, []byte(offset), 0o600))
	return "HOPSCOTCH_CLOCK_OFFSET_FILE=" + file, func() { check(t, os.Remove(file)) }
}
