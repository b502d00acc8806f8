package live

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host/metrics"
)

// A child is a process that ends when this one does, however that happens.
type child struct {
	cmd  *exec.Cmd
	done chan error // holds how it ended, and is then closed
	peak int64      // bytes resident

	mu    sync.Mutex
	holds map[any]bool  // the reasons for which it is stopped
	held  time.Duration // for which there were any, from when takeHeld was last called until since
	since time.Time
}

// spawn starts a child whose output is appended to the named log. Unless prepare is nil, it is
// called on the thread from which the child takes its processors, its priority and its timers' slack.
func spawn(log, program string, args, env []string, prepare func() error) (*child, error) {
	if err := os.MkdirAll(filepath.Dir(log), 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	c := &child{cmd: exec.Command(program, args...), done: make(chan error, 1), holds: map[any]bool{}}
	c.cmd.Env = append(append(os.Environ(), metrics.CrashOnPanic+"=1"), env...)
	// Through a pipe, the log goes on when the child's disk is made full.
	pipe := &struct{ io.Writer }{file}
	c.cmd.Stdout, c.cmd.Stderr, c.cmd.SysProcAttr = pipe, pipe, tiedToParent()
	started := make(chan error)
	go func() {
		// The child is tied to the life of the thread that forks it, which ends with this goroutine.
		runtime.LockOSThread()
		defer close(c.done)
		defer file.Close()
		var err error
		if prepare != nil {
			err = prepare()
		}
		if err == nil {
			err = c.cmd.Start()
		}
		if started <- err; err == nil {
			c.done <- c.cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return c, nil
}

// paused is the reason for a hold that is no quota's.
const paused = "paused"

// hold stops the child for a reason, or withdraws that reason. It runs while there is none.
func (c *child) hold(reason any, on bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.holds[reason] == on {
		return nil
	}
	c.countHeld()
	if on {
		c.holds[reason] = true
	} else {
		delete(c.holds, reason)
	}
	return freeze(c.cmd.Process, len(c.holds) > 0)
}

func (c *child) countHeld() {
	now := time.Now()
	if len(c.holds) > 0 {
		c.held += now.Sub(c.since)
	}
	c.since = now
}

// takeHeld returns for how long the child has been stopped since the last call.
func (c *child) takeHeld() (held time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countHeld()
	held, c.held = c.held, 0
	return held
}

// end asks the child to stop, and kills it once the grace has passed. It returns
// how the child ended, unless that was already taken from done.
func (c *child) end(grace time.Duration) error {
	c.peak = max(c.peak, peakResident(c.cmd.Process.Pid))
	if grace > 0 {
		_ = errors.Join(c.cmd.Process.Signal(syscall.SIGTERM), c.hold(paused, false)) // It may have ended.
	}
	kill := time.AfterFunc(grace, func() { _ = c.cmd.Process.Kill() })
	defer kill.Stop()
	return cmp.Or(<-c.done, <-c.done)
}

// cpu returns the processor time that the child used. It must have ended.
func (c *child) cpu() time.Duration {
	return c.cmd.ProcessState.UserTime() + c.cmd.ProcessState.SystemTime()
}
