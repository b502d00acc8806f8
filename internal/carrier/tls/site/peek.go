package site

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
)

// A peeked connection gives again what has been read of it.
type peeked struct {
	net.Conn
	unread  []byte
	closing sync.Once
	closed  chan struct{}
}

func (c *peeked) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (c *peeked) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite is how net/http ends a plain connection that it has refused.
func (c *peeked) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// begins reports whether the connection begins with prefix. It reads no further than the first byte that differs.
func (c *peeked) begins(prefix string) bool {
	for i := range len(prefix) {
		if i == len(c.unread) {
			var next [1]byte
			if _, err := io.ReadFull(c.Conn, next[:]); err != nil {
				return false
			}
			c.unread = append(c.unread, next[0])
		}
		if c.unread[i] != prefix[i] {
			return false
		}
	}
	return true
}

// hasHello reports whether the connection begins with a ClientHello that can be parsed. It sends no alert.
func (c *peeked) hasHello() bool {
	seen := bytes.NewBuffer(c.unread)
	in := io.MultiReader(bytes.NewReader(c.unread), io.TeeReader(c.Conn, seen))
	_, ok := ReadHello(c.Conn, in)
	c.unread = seen.Bytes()
	return ok
}

// ReadHello reads conn's ClientHello from in, and returns the server's name in it. It sends nothing.
func ReadHello(conn net.Conn, in io.Reader) (name string, ok bool) {
	tls.Server(muted{conn, in}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		name, ok = hello.ServerName, true
		return nil, io.EOF
	}}).Handshake()
	return name, ok
}

type muted struct {
	net.Conn
	in io.Reader
}

func (c muted) Read(p []byte) (int, error) { return c.in.Read(p) }
func (muted) Write([]byte) (int, error)    { return 0, io.ErrClosedPipe }
