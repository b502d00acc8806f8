package demo

import "syscall"

// childAttributes leaves no process behind even if the demo is killed, and
// keeps the terminal's Ctrl-C for the demo, which passes it on.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
