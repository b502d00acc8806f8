//go:build unix

package browse

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// keeper is told the browser's process group. Its input ends when this process closes it or dies, however that is.
const keeper = `trap '' HUP INT TERM
PATH=$PATH:/usr/bin:/bin
if read -r group; then
	read -r _
	kill -s TERM -- "-$group"
	for _ in 1 2 3 4 5 6 7 8 9 10; do kill -s 0 -- "-$group" && sleep 0.1; done
	kill -s KILL -- "-$group" && sleep 0.1
fi
rm -rf -- "$1" ${2:+"$2"} ${3:+"$3"}`

// keep starts a browser that cannot outlive this process, nor its proxy's port: it holds that open itself, and so does
// the shell that ends it, since a sandbox may close the browser's copy. Kill ends it with all its children, and waits.
func keep(browser *exec.Cmd, port *net.TCPListener, left traces) (ended <-chan struct{}, kill func(), err error) {
	held, err := duplicate(port)
	if err != nil {
		return nil, nil, err
	}
	defer held.Close()
	shell := exec.Command("/bin/sh", "-c", keeper, "keeper", left.profile, left.cache, left.temporary)
	shell.Env = browser.Env
	for _, cmd := range []*exec.Cmd{shell, browser} {
		cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{held}, &syscall.SysProcAttr{Setpgid: true}
	}
	orders, err := shell.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	if err := shell.Start(); err != nil {
		return nil, nil, err
	}
	if err := browser.Start(); err != nil {
		orders.Close()
		shell.Wait()
		return nil, nil, err
	}
	fmt.Fprintln(orders, browser.Process.Pid)
	done := make(chan struct{})
	go func() {
		defer close(done)
		browser.Wait()
	}()
	return done, func() {
		orders.Close()
		shell.Wait()
		if !shell.ProcessState.Exited() { // It was killed.
			syscall.Kill(-browser.Process.Pid, syscall.SIGKILL)
		}
		browser.Process.Kill() // It may have left its group.
		<-done
	}, nil
}

// duplicate is ln.File, except that giving the copy to a child does not make the listener block.
func duplicate(ln *net.TCPListener) (*os.File, error) {
	raw, err := ln.SyscallConn()
	if err != nil {
		return nil, err
	}
	var copied int
	unreachable := raw.Control(func(fd uintptr) { copied, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(unreachable, err); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(copied), "port"), nil
}
