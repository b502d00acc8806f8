package socks

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

const (
	version     = 5
	authVersion = 1

	methodNone     = 0
	methodPassword = 2
	methodRefused  = 0xff

	commandConnect = 1

	addressV4   = 1
	addressName = 3
	addressV6   = 4

	succeeded          = 0
	generalFailure     = 1
	commandUnsupported = 7
	addressUnsupported = 8
)

var errUnsupported = errors.New("not a SOCKS5 CONNECT")

// handshake reads up to the end of a request, and no further: what follows is
// the program's data. It returns the host:port asked for.
func handshake(conn io.ReadWriter) (target string, err error) {
	r := &reader{r: conn}
	if r.byte() != version {
		return "", errUnsupported
	}
	switch methods := r.counted(); {
	case slices.Contains(methods, methodPassword):
		conn.Write([]byte{version, methodPassword})
		if r.byte() != authVersion {
			return "", errUnsupported
		}
		_, _ = r.counted(), r.counted() // Any user name and password will do.
		conn.Write([]byte{authVersion, succeeded})
	case slices.Contains(methods, methodNone):
		conn.Write([]byte{version, methodNone})
	default:
		conn.Write([]byte{version, methodRefused})
		return "", errUnsupported
	}

	head := r.bytes(4) // version, command, reserved, type of address
	host, known := r.host(head[3])
	if head[0] != version || !known {
		reply(conn, addressUnsupported)
		return "", errUnsupported
	}
	port := binary.BigEndian.Uint16(r.bytes(2))
	if head[1] != commandConnect {
		reply(conn, commandUnsupported)
		return "", errUnsupported
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port))), r.err
}

// reply names 0.0.0.0:0 as the bound address, which only the portal knows.
func reply(w io.Writer, code byte) {
	w.Write([]byte{version, code, 0, addressV4, 0, 0, 0, 0, 0, 0})
}

// A reader yields zeros from its first error on, and keeps that error.
type reader struct {
	r   io.Reader
	err error
}

func (r *reader) bytes(n int) []byte {
	b := make([]byte, n)
	if r.err == nil {
		_, r.err = io.ReadFull(r.r, b)
	}
	return b
}

func (r *reader) byte() byte { return r.bytes(1)[0] }

func (r *reader) counted() []byte { return r.bytes(int(r.byte())) }

func (r *reader) host(kind byte) (host string, known bool) {
	switch kind {
	case addressV4:
		return netip.AddrFrom4([4]byte(r.bytes(4))).String(), true
	case addressV6:
		return netip.AddrFrom16([16]byte(r.bytes(16))).String(), true
	case addressName:
		return string(r.counted()), true
	}
	return "", false
}
