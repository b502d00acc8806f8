package relay

import (
	"os"
	"testing"
	"time"
)

func TestAHorizonThatCannotBeReadIsNotPast(t *testing.T) {
	dir := t.TempDir()
	if !loadHorizon(dir).IsZero() {
		t.Error("a new relay has one")
	}
	if os.MkdirAll(horizonFile(dir), 0o700); !loadHorizon(dir).After(time.Now().AddDate(100, 0, 0)) {
		t.Error("a slow clock would have the relay answer old flights again")
	}
}
