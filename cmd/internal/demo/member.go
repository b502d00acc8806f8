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

// stopGrace is how long a member has to stop cleanly before it is killed.
const stopGrace = 7 * time.Second

// A Member is one process of the demo, as listed in members.json.
type Member struct {
	Role  string            `json:"role"`
	PID   int               `json:"pid"`
	Dir   string            `json:"dir"` // holds its log too
	Addrs map[string]string `json:"addrs"`
	Args  []string          `json:"args"` // give these to hopscotchd to start it again

	stop   context.CancelFunc // nil until it has started
	exited chan struct{}
}

func (m *Member) logFile() string { return filepath.Join(m.Dir, m.Role+".log") }

// start runs m until it is stopped. If it dies before then, it stays dead.
func (d *demo) start(m *Member) error {
	if err := host.MakeDir(m.Dir); err != nil {
		return err
	}
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := d.command(ctx, m.Args...)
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
		return fmt.Errorf("cannot start a %s: %w", m.Role, err)
	}
	m.PID, m.stop, m.exited = cmd.Process.Pid, cancel, make(chan struct{})
	go func() {
		defer close(m.exited)
		_ = cmd.Wait() // ProcessState says the same.
		if ctx.Err() == nil {
			d.say("%s stopped (%v); its log is %s", filepath.Base(m.Dir), cmd.ProcessState, m.logFile())
		}
	}()
	return nil
}

// stop stops the members that have one of the roles, and waits for them.
func (d *demo) stop(roles ...string) {
	var stopping sync.WaitGroup
	for _, m := range d.members {
		if m.stop != nil && slices.Contains(roles, m.Role) {
			m.stop()
			stopping.Go(func() { <-m.exited })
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

// save runs a command, and writes what it prints to a file.
func (d *demo) save(ctx context.Context, path string, args []string) error {
	out, err := d.output(ctx, args...)
	if err != nil {
		return err
	}
	return host.WriteFile(path, []byte(out+"\n"), 0o644)
}

// command passes on the environment, so that HOPSCOTCH_LOG_LEVEL and the like
// reach every member, but not the demo's own config file.
func (d *demo) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, d.Binary, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "HOPSCOTCH_CONFIG=") })
	cmd.SysProcAttr = childAttributes()
	return cmd
}
