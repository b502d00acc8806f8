package progress

import (
	"encoding/json"
	"os"
	"path/filepath"

	"example.com/hopscotch/client"
)

// Stopped is the phase of a client that is not running.
const Stopped client.Phase = "stopped"

// A Report is what a running client tells other processes.
type Report struct {
	Running bool   `json:"running"`
	SOCKS   string `json:"socks,omitempty"`
	client.Status
}

func reportFile(dir string) string { return filepath.Join(dir, "status.json") }

// Write replaces the report in a client's directory. It neither syncs nor fails: a full
// disk must not stop the client, and no report is better than an old one.
func (r Report) Write(dir string) {
	file := reportFile(dir)
	data, err := json.Marshal(r)
	if err != nil || os.WriteFile(file+".new", data, 0o600) != nil || os.Rename(file+".new", file) != nil {
		os.Remove(file)
	}
}

// ReadReport returns the last report written in dir. It outlasts its client, so the
// caller must know that one is running.
func ReadReport(dir string) (r Report, err error) {
	data, err := os.ReadFile(reportFile(dir))
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	return r, err
}
