package demo

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/hopscotch/internal/host"
)

// stopGrace is how long a process has to stop cleanly before it is killed.
const stopGrace = 7 * time.Second

// A process is one that the demo runs, as listed in members.json.
type process struct {
	Role  string            `json:"role"`
	PID   int               `json:"pid"`
	Dir   string            `json:"dir"` // holds its log too
	Addrs map[string]string `json:"addrs"`
	Args  []string          `json:"args"` // give these to hopscotchd to start it again

	stop   context.CancelFunc // nil until it has started
	exited chan struct{}
}

func (p *process) logFile() string { return filepath.Join(p.Dir, p.Role+".log") }

// start runs p until it is stopped. If it dies before then, it stays dead.
func (d *demo) start(p *process) error {
	if err := host.MakeDir(p.Dir); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := d.command(ctx, p.Args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Cancel = func() error {
		if cmd.Process.Signal(syscall.SIGTERM) != nil {
			return cmd.Process.Kill() // Windows has no SIGTERM.
		}
		return nil
	}
	cmd.WaitDelay = stopGrace
	if err := cmd.Start(); err != nil {
		cancel()
		return fmt.Errorf("cannot start a %s: %w", p.Role, err)
	}
	p.PID, p.stop, p.exited = cmd.Process.Pid, cancel, make(chan struct{})
	go func() {
		defer close(p.exited)
		_ = cmd.Wait() // ProcessState says the same.
		if ctx.Err() == nil {
			fmt.Printf("%s stopped (%v); its log is %s\n", filepath.Base(p.Dir), cmd.ProcessState, p.logFile())
		}
	}()
	return nil
}

// stop stops the processes that have one of the roles, and waits for them.
func (d *demo) stop(roles ...string) {
	var stopping sync.WaitGroup
	for _, p := range d.processes {
		if p.stop != nil && slices.Contains(roles, p.Role) {
			p.stop()
			stopping.Go(func() { <-p.exited })
		}
	}
	stopping.Wait()
}

// output runs a short command and returns what it prints.
func (d *demo) output(ctx context.Context, args ...string) (string, error) {
	var complaint strings.Builder
	cmd := d.command(ctx, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		first, _, _ := strings.Cut(complaint.String(), "\n")
		return "", fmt.Errorf("%s (%w)", first, err)
	}
	return strings.TrimSpace(string(out)), nil
}

// command passes on the environment, so that HOPSCOTCH_LOG_LEVEL and the like
// reach every process, but not the demo's own config file.
func (d *demo) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, d.binary, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "HOPSCOTCH_CONFIG=") })
	cmd.SysProcAttr = childAttributes()
	return cmd
}
