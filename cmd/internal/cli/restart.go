package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
)

// restartedEnv is set for a program that Restart has started.
const restartedEnv = "HOPSCOTCH_RESTARTED"

// Restarted reports whether this process has taken the place of an earlier version.
func Restarted() bool { return os.Getenv(restartedEnv) != "" }

// restart is the process's one wish to be replaced.
var restart struct {
	stop     context.CancelCauseFunc // is set before any command runs
	program  atomic.Pointer[string]
	args     []string
	settings *Config // that the command runs with
}

// Restart ends the running command, for a cause. It then runs a program in its place, with the same arguments and settings.
func Restart(program string, cause error) {
	restart.program.Store(&program)
	restart.stop(cause)
}

// runOrRestart is run, which a [Restart] may follow. A signal overrules that.
func (p Program) runOrRestart(signalled context.Context, args []string) (status int) {
	var ctx context.Context
	ctx, restart.stop = context.WithCancelCause(signalled)
	restart.args = args
	status, followed := resumeFollowing(ctx)
	if !followed {
		status = p.run(ctx, args)
	}
	program := restart.program.Load()
	if program == nil || signalled.Err() != nil {
		return status
	}
	if keeper != 0 { // It does that, so that keepers do not pile up.
		return exitRestart
	}
	os.Setenv(restartedEnv, "1")
	err := replaceWith(*program)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: cannot restart; please start it again: %v\n", p.Name, err)
		return 1
	}
	return 0
}

// again returns a command that runs a program as this one was run.
func again(program string, env ...string) *exec.Cmd {
	cmd := exec.Command(program, restart.args...)
	cmd.Env = append(append(os.Environ(), handSettings(restart.settings)...), env...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	return cmd
}

// replaceWith runs a program in this process's place. Windows cannot do that, so there it returns nil once the program has started.
func replaceWith(program string, env ...string) error {
	cmd := again(program, env...)
	if runtime.GOOS == "windows" {
		return cmd.Start()
	}
	return syscall.Exec(program, cmd.Args, cmd.Environ())
}
