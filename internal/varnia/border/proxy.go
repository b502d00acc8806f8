package border

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A Router dials addr for the proxy's user, who connected from the given
// address. The network is "tcp" or "udp".
type Router func(ctx context.Context, user string, from netip.Addr, network, addr string) (net.Conn, error)

// The parts of SOCKS5 (RFC 1928 and 1929) that the proxy speaks.
var (
	socksWantUser = []byte{5, 2}
	socksWelcome  = []byte{1, 0}
	socksGranted  = []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}
	socksRefused  = []byte{5, 5, 0, 1, 0, 0, 0, 0, 0, 0}
)

const socksAssociate = 3 // the command that asks for UDP

const handshakeTime = time.Minute

// ServeProxy is a SOCKS5 proxy, by which processes of the shipped binary get
// their links: each names itself as the user. It returns when ctx ends.
func ServeProxy(ctx context.Context, ln net.Listener, route Router) error {
	var conns sync.WaitGroup
	defer conns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { ln.Close() })
	for {
		near, err := ln.Accept()
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		conns.Go(func() { proxy(ctx, near, route) })
	}
}

func proxy(ctx context.Context, near net.Conn, route Router) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })
	user, command, addr, err := handshake(near)
	if err != nil {
		return
	}
	from := near.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	if command == socksAssociate {
		associate(near, func(addr string) (net.Conn, error) { return route(ctx, user, from, "udp", addr) })
		return
	}
	// Reading while dialing notices a caller who gives up on a silent address.
	var first [1]byte
	spoke := make(chan error, 1)
	dialing, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		_, err := io.ReadFull(near, first[:])
		giveUp()
		spoke <- err
	}()
	far, err := route(dialing, user, from, "tcp", addr)
	if err != nil {
		_, _ = near.Write(socksRefused)
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	if _, err := near.Write(socksGranted); err != nil {
		return
	}
	var back sync.WaitGroup
	back.Go(func() { pass(near, far, cancel) })
	if <-spoke == nil {
		_, _ = far.Write(first[:]) // The next write fails too.
	}
	pass(far, near, cancel)
	back.Wait()
}

// pass copies until from ends, and passes on how it did.
func pass(to, from net.Conn, abort func()) {
	buf := make([]byte, smallBuffer)
	for {
		n, err := from.Read(buf)
		if n > 0 {
			if _, err := to.Write(buf[:n]); err != nil {
				abort()
				return
			}
		}
		switch {
		case err == io.EOF:
			closeWrite(to)
			return
		case err != nil:
			abort()
			return
		case n == smallBuffer:
			buf = make([]byte, largeBuffer)
		}
	}
}

// A socksReader keeps the first error, so that a handshake reads straight through.
type socksReader struct {
	in  *bufio.Reader
	err error
}

func (r *socksReader) take(n int) []byte {
	b := make([]byte, n)
	if r.err == nil {
		_, r.err = io.ReadFull(r.in, b)
	}
	return b
}

func (r *socksReader) counted() []byte { return r.take(int(r.take(1)[0])) }

// handshake sends its first two answers unasked, since they never differ. That saves both sides two wakings.
// The caller must send nothing more until its request is granted.
func handshake(c net.Conn) (user string, command byte, addr string, err error) {
	_ = c.SetDeadline(time.Now().Add(handshakeTime))
	defer c.SetDeadline(time.Time{})
	r := &socksReader{in: bufio.NewReaderSize(c, 128)}
	_, r.err = c.Write(slices.Concat(socksWantUser, socksWelcome))
	if r.take(1)[0] != 5 || !bytes.Contains(r.counted(), socksWantUser[1:]) {
		return "", 0, "", errors.New("not SOCKS5 with a user name")
	}
	r.take(1)
	user = string(r.counted())
	r.counted() // the password

	var host string
	request := r.take(4)
	switch request[3] {
	case 1:
		host = net.IP(r.take(net.IPv4len)).String()
	case 4:
		host = net.IP(r.take(net.IPv6len)).String()
	default:
		host = string(r.counted())
	}
	port := r.take(2)
	return user, request[1], net.JoinHostPort(host, strconv.Itoa(int(port[0])<<8|int(port[1]))), r.err
}
