//go:build !linux

package handoff

import (
	"errors"
	"net"
	"os"
)

func NewChute() (*Chute, error)                     { return nil, errors.ErrUnsupported }
func (*Chute) Pass(*net.TCPConn, []byte) error      { return errors.ErrUnsupported }
func Listen(*os.File, string) (net.Listener, error) { return nil, errors.ErrUnsupported }
