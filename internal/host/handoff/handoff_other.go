//go:build !linux

package handoff

import (
	"errors"
	"net"
	"os"
	"syscall"
)

func NewChute() (*Chute, error)                     { return nil, errors.ErrUnsupported }
func (*Chute) Pass(syscall.Conn, []byte) error      { return errors.ErrUnsupported }
func Listen(*os.File, string) (net.Listener, error) { return nil, errors.ErrUnsupported }
