//go:build unix || windows

package proxy

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// A deafSite reads nothing of an upload, and notes when it is closed.
type deafSite struct {
	net.Conn
	stalled, closed context.CancelFunc
}

func (s deafSite) Write(p []byte) (int, error) {
	s.stalled()
	return s.Conn.Write(p)
}

func (s deafSite) Close() error {
	s.closed()
	return s.Conn.Close()
}

func TestAStalledUploadEndsWithItsProgram(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]string{
		"SOCKS":   "\x05\x01\x00\x05\x01\x00\x03\x01x\x00\x50",
		"CONNECT": "CONNECT site.invalid:80 HTTP/1.1\r\nHost: x\r\n\r\n",
		"plain":   "POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\nContent-Length: 999999\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stalled, markStalled := context.WithTimeout(t.Context(), time.Minute)
			closed, markClosed := context.WithTimeout(t.Context(), time.Minute)
			near, far := net.Pipe()
			defer far.Close()
			addr := serve(t, Proxy{Dial: func(context.Context, string, string) (net.Conn, error) {
				return deafSite{near, markStalled, markClosed}, nil
			}})
			program := dialProxy(t, addr, request+string(make([]byte, 32<<10)))
			<-stalled.Done()
			tunnel.Abort(program)
			if <-closed.Done(); closed.Err() != context.Canceled {
				t.Error("the connection to the site is still open")
			}
		})
	}
}
