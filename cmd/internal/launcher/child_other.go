//go:build !linux

package launcher

import "syscall"

func childAttributes() *syscall.SysProcAttr { return nil }
