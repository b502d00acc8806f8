package frontdoor

import (
	"bytes"
	"context"
	"log"
	"net"
	"net/http"

	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/server/listener"
)

const (
	maxHead    = 8 << 10
	maxStreams = 128
	// What arrives is bounded by intake and by transfers, so the windows need only keep a far client from waiting.
	streamWindow, connWindow = maxRequest, 2 * maxRequest
	frameSize                = 16 << 10
)

// httpServer serves one version of HTTP. It is not told of the TLS, which is rationed.
func (d *door) httpServer(ctx context.Context, http2 bool) *http.Server {
	s := &http.Server{
		Handler:        d,
		Protocols:      new(http.Protocols),
		ReadTimeout:    slowestClient,
		WriteTimeout:   2 * slowestClient,
		IdleTimeout:    keepIdle,
		MaxHeaderBytes: maxHead,

		DisableGeneralOptionsHandler: true,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreams, MaxReadFrameSize: frameSize, WriteByteTimeout: 2 * slowestClient,
			MaxReceiveBufferPerConnection: connWindow, MaxReceiveBufferPerStream: streamWindow,
		},
		ErrorLog:    log.New(panicsOnly{d}, "", 0),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if secure, ok := conn.(secureConn); ok {
				return context.WithValue(ctx, callerKey{}, secure.caller)
			}
			return context.WithValue(ctx, callerKey{}, newCaller(conn.(*listener.Conn)))
		},
	}
	s.Protocols.SetHTTP1(!http2)
	s.Protocols.SetUnencryptedHTTP2(http2)
	if http2 {
		s.ConnState = func(conn net.Conn, state http.ConnState) {
			if c := conn.(secureConn).caller; state == http.StateIdle && c.replying.Swap(false) {
				line.Uncork(c.conn.Conn.(*intakeConn).Conn) // A reply ends the small writes of a new connection.
			}
		}
	}
	return s
}

type callerKey struct{}

// panicsOnly is package http's log, whose lines would name clients.
type panicsOnly struct{ *door }

func (l panicsOnly) Write(line []byte) (int, error) {
	if bytes.HasPrefix(line, []byte("http: panic")) || bytes.HasPrefix(line, []byte("http2: panic")) {
		l.Panics.Note("while serving a connection")
	}
	return len(line), nil
}

// A secureConn has shaken hands. It hides its TLS, or package http would not speak HTTP/2 on it.
type secureConn struct {
	net.Conn
	caller *caller
}

// A handedListener accepts the connections that are handed to it.
type handedListener struct {
	net.Listener
	conns  chan net.Conn
	closed <-chan struct{}
}

func (l handedListener) hand(conn net.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed:
		conn.Close()
	}
}

func (l handedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
