package update

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/gofrs/flock"
)

const (
	// stopPatience is how long a version on trial may take to stop. It is longer than a relay takes to withdraw.
	stopPatience = 30 * time.Second
	// One that is stopped after so long a silence has hung, and the person has been quicker than the keeper.
	stalled = 10 * time.Second
	// Go exits so after a panic.
	exitPanic = 2
)

var errOvertaken = errors.New("another version has been installed meanwhile")

// Successor returns the file of the newer version that takes this program's commands, or "".
func (p Program) Successor() string {
	t := p.ownTrial()
	if !t.inUse() {
		return ""
	}
	return p.candidate(t.Version)
}

// OnTrial reports whether this program is a version that had yet to prove itself when it started.
func (p Program) OnTrial() bool { return p.onTrial }

// ownTrial returns none unless this program has the name.
func (p Program) ownTrial() trial {
	if p.away || p.TakesReleases() != nil {
		return trial{}
	}
	t, _ := p.load()
	return t
}

// Setback returns an error if a newer version has been tried, and has failed.
func (p Program) Setback() error {
	t := p.ownTrial()
	if t.Stage != failed {
		return nil
	}
	return fmt.Errorf(`version %s failed, or was killed, before it had proved itself, so %s is in use: "hopscotch update" tries it again`, t.Version, p.Version)
}

// Pardon takes back the last failure, since this version has fared no better just after it.
func (p Program) Pardon() {
	p.step(func(t trial) (trial, error) { return t.pardoned(), nil }) // If that fails, the strike stands.
}

// A Keeper is the last version that worked, while it runs a newer one as its child.
type Keeper struct {
	// The child has hung if it does not [Beat] for Patience. It has proved itself once it has beaten for Probation, and has worked.
	Patience, Probation time.Duration
	// Prepare readies the role's data for a run of the child, which is not started if that fails.
	Prepare func() error
	// Start starts the child, with one more variable in its environment.
	Start func(program, variable string) (*exec.Cmd, error)
	// Clean reports whether a child that ended so had been asked to.
	Clean func(*os.ProcessState) bool

	beatEvery time.Duration // for tests; zero is the usual
}

// A Verdict is how a run under a Keeper has gone. If all is zero, there is nothing to try.
type Verdict struct {
	// Failure says why the newer version is not in use. The caller should do its work, unless it has been asked to stop.
	Failure error
	Ran     bool // the failure was the child's, in this run
	// Unkept is a version that an administrator has installed. This user can neither record its failure nor promote it.
	Unkept string
	// Proved is the child's process, if that has proved itself and goes on. Done then tells of its end.
	Proved *os.Process
	Done   <-chan *os.ProcessState
	// Ended is how the child stopped, if it did so cleanly.
	Ended *os.ProcessState
}

// Keep runs the version that is on trial, if there is one, until it has proved itself, failed or stopped. It stops it when ctx ends.
// The trial is saved as running first, so the next start knows of a kill or a power cut.
func (p Program) Keep(ctx context.Context, k Keeper) Verdict {
	before := p.ownTrial()
	if !before.hasChance() {
		return Verdict{}
	}
	kept := flock.New(p.inTrial(keptName))
	defer kept.Close()
	t, err := p.step(func(t trial) (trial, error) {
		alone, err := p.alone(kept)
		if alone {
			p.removePulses()
		}
		if err == nil {
			err = kept.RLock()
		}
		return t.begun(alone), err
	})
	switch {
	case errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS):
		return Verdict{Unkept: p.Successor()}
	case err != nil:
		return Verdict{Failure: fmt.Errorf("version %s cannot be tried just now: %w", before.Version, err)}
	case t.Stage != running:
		return Verdict{Failure: p.Setback()}
	}
	v, strikes := p.watch(ctx, k, t.Version)
	if v.Proved != nil && p.promote(t.Version) == nil {
		return v
	}
	p.step(func(now trial) (trial, error) { // If that fails it stays running, which the next start takes for a mishap.
		alone, _ := p.alone(kept)
		if strikes > 0 {
			return now.failed(t.Version, strikes), nil
		}
		return now.stopped(t.Version, alone), nil
	})
	v.Ran = strikes > 0
	if v.Failure != nil {
		v.Failure = fmt.Errorf("version %s has failed, so the one before it is used again: %w", t.Version, v.Failure)
	}
	return v
}

// watch runs a version once. It counts its own ticks, so that neither a clock nor a machine's sleep is taken for silence.
func (p Program) watch(ctx context.Context, k Keeper, version string) (_ Verdict, strikes int) {
	pulse, err := p.newPulse()
	defer os.Remove(pulse.file)
	if err == nil {
		err = k.Prepare()
	}
	if err != nil {
		return Verdict{Failure: err}, 0
	}
	child, err := k.Start(p.candidate(version), pulseEnv+"="+pulse.file)
	if err != nil {
		return Verdict{Failure: err}, mishap
	}
	done := make(chan *os.ProcessState, 1)
	go func() {
		child.Wait()
		done <- child.ProcessState
	}()
	every := cmp.Or(k.beatEvery, beatEvery)
	tick := time.NewTicker(every)
	defer tick.Stop()
	for stop, silence, sound := ctx.Done(), time.Duration(0), time.Duration(0); ; {
		select {
		case <-stop:
			stop, k.Patience = nil, min(k.Patience, silence+stopPatience)
			if runtime.GOOS != "windows" { // There the console has told both.
				child.Process.Signal(syscall.SIGTERM)
			}
		case ended := <-done:
			beaten, _ := pulse.read()
			return judge(ended, ctx.Err() != nil || k.Clean(ended), sound > 0 || beaten, silence)
		case <-tick.C:
			silence += every
			beaten, works := pulse.read()
			if beaten && ctx.Err() == nil {
				silence, sound = 0, sound+every
			}
			if works && silence == 0 && sound >= k.Probation {
				return Verdict{Proved: child.Process, Done: done}, 0
			}
			if silence >= k.Patience {
				child.Process.Kill()
				<-done
				return Verdict{Failure: fmt.Errorf("it gave no sign of life for %v", silence)}, mishap
			}
		}
	}
}

// judge gives the verdict on a child that has ended.
func judge(ended *os.ProcessState, asked, hasBeaten bool, silence time.Duration) (_ Verdict, strikes int) {
	switch {
	case ended.ExitCode() == exitPanic:
		return Verdict{Failure: errors.New("it crashed")}, crash
	case asked && silence >= stalled && !hasBeaten:
		return Verdict{Ended: ended}, mishap
	case asked, ended.Success() && hasBeaten:
		return Verdict{Ended: ended}, 0
	}
	return Verdict{Failure: fmt.Errorf("it ended with %v", ended)}, mishap
}
