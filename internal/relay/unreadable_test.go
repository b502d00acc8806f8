package relay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/uplink"
)

func TestARelayDoesNotRunWithoutStateThatItCannotRead(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", Host: new(host.Host), Link: uplink.Link{Enrollers: []string{"127.0.0.1:0"}}}
	file := filepath.Join(cfg.Dir, "data", "relay.json")
	if err := errors.Join(os.Mkdir(filepath.Dir(file), 0o700), os.Symlink(file, file)); err != nil { // Not even root can read a loop.
		t.Fatal(err)
	}
	ended, end := context.WithCancel(t.Context())
	end()
	if err := Run(ended, cfg); err == nil || !strings.Contains(err.Error(), file) {
		t.Errorf("it ran, or: %v", err)
	}
}
