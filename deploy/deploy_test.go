package deploy

import (
	"os"
	"strings"
	"testing"
)

// No program can catch a signal in its first instant, and systemd takes death by SIGHUP for a clean stop.
func TestARoleThatAnEarlyReloadEndsIsRestarted(t *testing.T) {
	if unit, err := os.ReadFile("systemd/hopscotch@.service"); !strings.Contains(string(unit), "\nRestartForceExitStatus=SIGHUP\n") {
		t.Error("the unit would leave it down", err)
	}
}
