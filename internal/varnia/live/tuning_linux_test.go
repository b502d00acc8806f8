package live

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAChildTakesItsTimersSlack(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	c, err := spawn(log, "cat", []string{"/proc/self/timerslack_ns"}, nil, func() error { return slackenThread(otherSlack) })
	if err != nil {
		t.Fatal(err)
	}
	if err := <-c.done; err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(log); strings.TrimSpace(string(got)) != "3000000" {
		t.Errorf("its slack is %q ns, want %v", got, otherSlack)
	}
}
