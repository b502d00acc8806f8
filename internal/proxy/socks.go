package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

// These are from RFC 1928 and 1929.
const (
	version     = 5
	authVersion = 1

	methodNone     = 0
	methodPassword = 2
	methodRefused  = 0xff

	commandConnect   = 1
	commandAssociate = 3

	addressV4   = 1
	addressName = 3
	addressV6   = 4

	succeeded          = 0
	generalFailure     = 1
	commandUnsupported = 7
	addressUnsupported = 8
)

var errUnsupported = errors.New("not a SOCKS5 request that this proxy takes")

func (p Proxy) serveSOCKS(ctx context.Context, conn net.Conn, admitted func()) {
	command, target, err := p.handshake(conn)
	if err != nil {
		return
	}
	admitted()
	conn.SetDeadline(time.Time{})
	if command == commandAssociate {
		p.associate(ctx, conn, target)
		return
	}
	stream, err := p.dial(ctx, "tcp", target)
	if err != nil {
		reply(conn, generalFailure)
		return
	}
	reply(conn, succeeded)
	p.join(ctx, conn, stream)
}

// handshake reads up to the end of a request, and no further: what follows is
// the program's data. It returns the command, and the host:port that came with it.
func (p Proxy) handshake(conn io.ReadWriter) (command byte, target string, err error) {
	r := &reader{r: conn}
	if r.byte() != version {
		return 0, "", errUnsupported
	}
	switch methods := r.counted(); {
	case slices.Contains(methods, methodNone) && p.admits(""): // Tor may also offer a password that it cannot give.
		conn.Write([]byte{version, methodNone})
	case slices.Contains(methods, methodPassword):
		conn.Write([]byte{version, methodPassword})
		if r.byte() != authVersion {
			return 0, "", errUnsupported
		}
		if _, password := r.counted(), r.counted(); !p.admits(string(password)) {
			conn.Write([]byte{authVersion, generalFailure})
			return 0, "", errUnsupported
		}
		conn.Write([]byte{authVersion, succeeded})
	default:
		conn.Write([]byte{version, methodRefused})
		return 0, "", errUnsupported
	}

	head := r.bytes(4) // version, command, reserved, type of address
	target, known := r.address(head[3])
	if head[0] != version || !known {
		reply(conn, addressUnsupported)
		return 0, "", errUnsupported
	}
	if head[1] != commandConnect && head[1] != commandAssociate {
		p.explain(errBind)
		reply(conn, commandUnsupported)
		return 0, "", errUnsupported
	}
	return head[1], target, r.err
}

// reply names 0.0.0.0:0 as the bound address, which only the portal knows.
func reply(w io.Writer, code byte) {
	replyFrom(w, code, netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
}

func replyFrom(w io.Writer, code byte, bound netip.AddrPort) {
	ip, kind := bound.Addr().Unmap(), byte(addressV6)
	if ip.Is4() {
		kind = addressV4
	}
	w.Write(binary.BigEndian.AppendUint16(append([]byte{version, code, 0, kind}, ip.AsSlice()...), bound.Port()))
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

// address reads a host of the given type and a port, as "host:port".
func (r *reader) address(kind byte) (address string, known bool) {
	var host string
	switch kind {
	case addressV4:
		host = netip.AddrFrom4([4]byte(r.bytes(4))).String()
	case addressV6:
		host = netip.AddrFrom16([16]byte(r.bytes(16))).String()
	case addressName:
		host = string(r.counted())
	default:
		return "", false
	}
	return net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(r.bytes(2))))), true
}
