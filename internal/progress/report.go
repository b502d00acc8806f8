package progress

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
)

// Stopped is the phase of a client that is not running.
const Stopped client.Phase = "stopped"

// A Report is what a running client tells other processes.
type Report struct {
	Running bool   `json:"running"`
	SOCKS   string `json:"socks,omitempty"`
	client.Status
}

const renewEvery = time.Minute

func (r Report) String() string { return r.In(phrase.English) }

// In returns what "hopscotch status" prints.
func (r Report) In(l phrase.Language) string {
	now := time.Now()
	lines := append([]string{describe(l, r.Status, now)}, outlook(l, r.Status, now)...)
	here, others := proxyAddress(l, r.SOCKS)
	lines = append(lines, strings.TrimSpace(l.Say("SOCKS5 and HTTP proxy on %s", here)+"\n"+others))
	for _, f := range reserves(l, r.Status) {
		lines = append(lines, fmt.Sprintf("%s: %s%s", f.Label, l.Say("%s. ", f.Value), f.Note))
	}
	return strings.Join(append(lines, warnings(l, r.Status)...), "\n")
}

func reportFile(dir string) string { return filepath.Join(dir, "status.json") }

// writeReport replaces the report in the client's directory. It does not sync, since a full disk must not stop
// the client, and no report is better than an old one. It returns how soon to write again.
func writeReport(dir string, r Report) time.Duration {
	file := reportFile(dir)
	data, err := json.Marshal(r)
	if err != nil || os.WriteFile(file+".new", data, 0o600) != nil || os.Rename(file+".new", file) != nil {
		os.Remove(file)
		return time.Second
	}
	return renewEvery
}

// ReportStopped is for a process that holds a client's directory, and offers no proxy. It would otherwise seem to be the last client.
func ReportStopped(dir string) {
	writeReport(dir, Report{Status: client.Status{Phase: Stopped}})
}

// ReadReport returns the last report written in dir. The file stays after its client
// has stopped, so the caller must check that one is running.
func ReadReport(dir string) (r Report, err error) {
	data, err := os.ReadFile(reportFile(dir))
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	return r, err
}

// CheckFresh returns an error if the client that runs in dir, and wrote r, has not
// kept it up to date, as when it is paused, or its disk is read-only or hangs.
func (r Report) CheckFresh(dir string) error {
	info, err := os.Stat(reportFile(dir))
	if err == nil && time.Since(info.ModTime()) > 5*renewEvery/2 {
		return fmt.Errorf("the client has not written its status since %s; is it paused, or is its disk read-only?", info.ModTime().Format(time.DateTime))
	}
	return err
}
