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
	_, err := replaceWith(*program)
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

// replaceWith runs a program in this process's place. It returns only an error, or on Windows, which cannot do that, a child.
func replaceWith(program string, env ...string) (*exec.Cmd, error) {
	cmd := again(program, env...)
	if runtime.GOOS == "windows" {
		return cmd, cmd.Start()
	}
	return nil, syscall.Exec(program, cmd.Args, cmd.Environ())
}

// HandOver has another program do this command. It reports false if that cannot be started, or is "".
func HandOver(program string) (status int, ok bool) {
	if program == "" {
		return 0, false
	}
	child, err := replaceWith(program)
	if err != nil {
		return 0, false
	}
	child.Wait()
	return child.ProcessState.ExitCode(), true
}
