package gateway_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host"
)

func TestAGatewayDoesNotRunWithoutFilesThatItCannotRead(t *testing.T) {
	cfg := newOverlay(t).GatewayConfig()
	ended, end := context.WithCancel(t.Context())
	end()
	for _, name := range []string{"network.json", "directory-1", "draft-1"} {
		cfg.Dir, cfg.Listen, cfg.Host = t.TempDir(), "127.0.0.1:0", new(host.Host)
		file := filepath.Join(cfg.Dir, "data", name)
		if err := errors.Join(os.Mkdir(filepath.Dir(file), 0o700), os.Symlink(file, file)); err != nil { // Not even root can read a loop.
			t.Fatal(err)
		}
		if err := gateway.Run(ended, cfg); err == nil || !strings.Contains(err.Error(), file) {
			t.Errorf("without %s it ran, or: %v", name, err)
		}
	}
}
