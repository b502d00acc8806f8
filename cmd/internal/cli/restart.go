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
	settings *Config // that the command runs with
}

// Restart ends the running command, for a cause. It then runs a program in its place, with the same arguments.
func Restart(program string, cause error) {
	restart.program.Store(&program)
	restart.stop(cause)
}

// runOrRestart is run, which another program may follow: a newer one by Restart, or an earlier one by Undo. A signal overrules that.
func (p Program) runOrRestart(signalled context.Context, args []string) (status int) {
	var ctx context.Context
	ctx, restart.stop = context.WithCancelCause(signalled)
	status = p.run(ctx, args)
	program := restart.program.Load()
	if program == nil && status != 0 && signalled.Err() == nil && Restarted() && p.Undo != nil {
		earlier, undone := p.Undo()
		if undone {
			fmt.Fprintf(os.Stderr, "%s: version %s has failed, so the one before it is used again\n", p.Name, Version())
			program = &earlier
		}
	}
	if program == nil || signalled.Err() != nil {
		return status
	}
	os.Setenv(restartedEnv, "1")
	env := append(os.Environ(), handSettings(restart.settings)...)
	var err error
	if runtime.GOOS == "windows" { // It cannot replace a process.
		next := exec.Command(*program, args...)
		next.Env, next.Stdin, next.Stdout, next.Stderr = env, os.Stdin, os.Stdout, os.Stderr
		err = next.Start()
	} else {
		err = syscall.Exec(*program, append([]string{*program}, args...), env)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: cannot restart; please start it again: %v\n", p.Name, err)
		return 1
	}
	return 0
}
