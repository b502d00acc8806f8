package cli

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// A keeper runs a role in a child, and stays the process that a shell, systemd or Tor holds. The two may be of different
// versions, so these must never change.
const (
	keeperEnv = "HOPSCOTCH_KEEPER_PID" // is set for the child
	childEnv  = "HOPSCOTCH_CHILD_PID"  // is set for a program that takes the keeper's place
	// exitRestart is EX_TEMPFAIL, with which a child asks for a Restart.
	exitRestart = 75
)

// keeper is this process's, or 0.
var keeper = takePID(keeperEnv)

func takePID(variable string) int {
	pid, _ := strconv.Atoi(os.Getenv(variable))
	os.Unsetenv(variable)
	return pid
}

// StartChild runs the command in another program, which ends if this process does, and gets its hangups.
func StartChild(program, variable string) (*exec.Cmd, error) {
	runtime.LockOSThread() // Linux ends the child with the thread that started it.
	child := again(program, variable, fmt.Sprint(keeperEnv, "=", os.Getpid()))
	child.SysProcAttr = diesWithParent()
	err := child.Start()
	if err == nil {
		passHangups(child.Process)
	}
	return child, err
}

var (
	childsHangups = make(chan os.Signal, 1)
	hungUp        atomic.Bool
)

func passHangups(child *os.Process) {
	if signal.Ignored(syscall.SIGHUP) { // under nohup
		return
	}
	signal.Notify(childsHangups, syscall.SIGHUP)
	go func() {
		for hangup := range childsHangups {
			hungUp.Store(true)
			child.Signal(hangup)
		}
	}()
}

// ForgetChild is for a keeper that goes on to run the role itself.
func ForgetChild() {
	signal.Stop(childsHangups)
	close(childsHangups)
	runtime.UnlockOSThread()
}

// AskedToEnd reports whether a child has ended for a restart, or since its window was closed.
func AskedToEnd(child *os.ProcessState) bool {
	how, _ := child.Sys().(syscall.WaitStatus)
	if how.Signaled() {
		return how.Signal() == syscall.SIGHUP
	}
	return child.ExitCode() == exitRestart || child.Success() && hungUp.Load()
}

// EndLike returns the status with which to end after a child has. If that has asked for a restart, it is of a program.
func EndLike(child *os.ProcessState, program string) (status int) {
	switch {
	case child != nil && child.ExitCode() == exitRestart:
		Restart(program, nil)
		return 0
	case child == nil || child.ExitCode() < 0:
		return 1
	}
	return child.ExitCode()
}

// Follow stands in for a child until done tells of its end, and returns as EndLike does. It leaves that to the program
// where it can, so that no code of the old version goes on running, and the disk gets its room back.
func Follow(ctx context.Context, child *os.Process, done <-chan *os.ProcessState, program string) (status int) {
	if runtime.GOOS != "windows" && ctx.Err() == nil {
		replaceWith(program, fmt.Sprint(childEnv, "=", child.Pid))
	}
	return follow(ctx, child, done, program)
}

func follow(ctx context.Context, child *os.Process, done <-chan *os.ProcessState, program string) (status int) {
	context.AfterFunc(ctx, func() { child.Signal(syscall.SIGTERM) })
	return EndLike(<-done, program)
}

// resumeFollowing goes on with the Follow that has started this program, if one has.
func resumeFollowing(ctx context.Context) (status int, followed bool) {
	pid := takePID(childEnv)
	child, err := os.FindProcess(pid)
	if pid <= 0 || err != nil {
		return 0, false
	}
	restart.settings = takeSettings()
	passHangups(child)
	done := make(chan *os.ProcessState, 1)
	go func() {
		ended, _ := child.Wait()
		done <- ended
	}()
	return follow(ctx, child, done, os.Args[0]), true
}

// endWithKeeper ends this process as abruptly as its keeper was, where the system has not done that.
func endWithKeeper() {
	if runtime.GOOS == "windows" {
		parent, err := os.FindProcess(keeper)
		if err == nil {
			parent.Wait()
		}
	} else {
		for os.Getppid() == keeper {
			time.Sleep(time.Second)
		}
	}
	os.Exit(1)
}
