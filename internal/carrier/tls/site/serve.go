package site

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"time"
)

// acceptPause is the wait after a failure to accept, most likely for want of file descriptors.
const acceptPause = 10 * time.Millisecond

type connKey struct{}

// ConnOf returns the connection that a request came on, as the site's listener gave it.
func ConnOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(net.Conn) }

// Accepted returns one of the site's connections as its listener gave it.
func Accepted(conn net.Conn) net.Conn { return underlying(conn).Conn }

func underlying(conn net.Conn) *peeked {
	if frames, ok := conn.(*wholeFrames); ok {
		conn = frames.Conn
	}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return conn.(*peeked)
}

// Serve answers ln's connections until it is closed. The caller must close those that remain.
func (s *Site) Serve(ln net.Listener) {
	for {
		conn, err := ln.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		default:
			go s.ServeConn(conn) // It ends with conn.
		}
	}
}

// ServeConn has the site answer a connection, which may outlast the call.
func (s *Site) ServeConn(conn net.Conn) {
	if tcp, ok := conn.(keepsAlive); ok {
		tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: s.keepAlive})
	}
	s.route(&peeked{Conn: conn, closed: make(chan struct{})})
}

type keepsAlive interface {
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// complete adds to a server what all have.
func (s *Site) complete(server *http.Server) *http.Server {
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.Handler.ServeHTTP(w, r) })
	server.ErrorLog = log.New(io.Discard, "", 0) // It would name visitors.
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, Accepted(conn))
	}
	return server
}

// http2By has a server pass its connections of HTTP/2 to serve. They are closed when that returns.
func http2By(server *http.Server, serve func(*wholeFrames)) {
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		"h2": func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			serve(&wholeFrames{Conn: conn, idle: server.IdleTimeout})
		},
	}
}

// hand gives a server a connection, and returns at once.
func hand(server *http.Server, conn net.Conn) { server.Serve(&oneConn{conn: conn}) }

type oneConn struct {
	conn  net.Conn
	taken bool
}

func (l *oneConn) Accept() (net.Conn, error) {
	if l.taken {
		return nil, net.ErrClosed
	}
	l.taken = true
	return l.conn, nil
}

func (l *oneConn) Addr() net.Addr { return l.conn.LocalAddr() }
func (l *oneConn) Close() error   { return nil }
