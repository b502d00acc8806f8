//go:build !linux

package proxy

import (
	"errors"
	"net"
	"net/netip"
)

// Apple's systems have only one loopback address, so there is no secret.
type secret struct{}

func listenInSecret(func(string) ([]byte, error)) (*net.UDPConn, *secret, error) {
	return nil, nil, errors.ErrUnsupported
}

func (*secret) close() {}

func (*secret) isApp(netip.AddrPort) bool { return false }
