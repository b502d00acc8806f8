package launcher

import "syscall"

// childAttributes leaves no process behind even if the launcher is killed, and
// keeps the terminal's Ctrl-C for the launcher, which passes it on.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
