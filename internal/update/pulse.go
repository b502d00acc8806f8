package update

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
)

// A version on trial shows its keeper that it lives by rewriting a file of two bytes, which pulseEnv names: a count, and
// 1 once it has worked. That needs no socket, no free room, and nothing that Windows lacks. Later versions must keep this form.
const (
	pulseEnv  = "HOPSCOTCH_PULSE"
	beatEvery = time.Second
)

var (
	ownPulse = os.Getenv(pulseEnv)
	beats    atomic.Uint32
	// worked is set once this process has been answered about releases by a server, so that a later one can mend it.
	worked atomic.Bool
)

// Beat tells this process's keeper, if it has one, of each moment at which alive returns true, until ctx or the trial ends.
func Beat(ctx context.Context, alive func() bool) {
	for ownPulse != "" {
		if alive() && host.NeverWritten(beat(ownPulse, worked.Load())) || !host.Sleep(ctx, beatEvery/2) {
			return
		}
	}
}

func beat(file string, works bool) error {
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	sign := []byte{byte(beats.Add(1)), 0}
	if works {
		sign[1] = 1
	}
	_, err = f.Write(sign)
	return err
}

// A pulse is the keeper's end.
type pulse struct {
	file  string
	count byte
}

func (p Program) newPulse() (*pulse, error) {
	f, err := os.CreateTemp(p.beside("trial"), "pulse-")
	if err != nil {
		return new(pulse), err
	}
	defer f.Close()
	_, err = f.Write([]byte{0, 0})
	return &pulse{file: f.Name()}, err
}

// removePulses is for a keeper that is alone, so any others have been left by a kill.
func (p Program) removePulses() {
	entries, _ := os.ReadDir(p.beside("trial"))
	for _, e := range entries {
		if left, _ := filepath.Match("pulse-*", e.Name()); left {
			os.Remove(p.inTrial(e.Name()))
		}
	}
}

// read reports whether there has been a beat since the last call.
func (u *pulse) read() (beaten, works bool) {
	sign, _ := os.ReadFile(u.file)
	if len(sign) < 2 {
		return false, false
	}
	beaten, u.count = sign[0] != u.count, sign[0]
	return beaten, sign[1] == 1
}
