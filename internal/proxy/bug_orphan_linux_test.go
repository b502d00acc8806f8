package proxy

import (
	"io"
	"net"
	"testing"
	"time"
)

// The kernel drops a closed socket, with what it has yet to send, once its reader has paused for some minutes.
func TestBugAClientClosesASocketThatHoldsTheEndOfADownload(t *testing.T) {
	t.Parallel()
	const size = 200_000 // more than the program's kernel takes, and less than both do
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	program := dialProxy(t, ln.Addr().String(), "\x05\x01\x00\x05\x01\x00\x03\x01a\x00\x50")
	program.CloseWrite()
	toProgram, err := ln.Accept()
	if err != nil {
		t.Fatal(err)
	}
	p := Proxy{Dial: toSite(t, func(conn net.Conn) { conn.Write(make([]byte, size)) })}
	go p.Serve(t.Context(), &soleListener{conn: toProgram, closed: t.Context().Done()})
	if time.Sleep(time.Second); toProgram.SetDeadline(time.Time{}) != nil {
		t.Error("the client has left the rest to the kernel")
	}
	if n, err := io.Copy(io.Discard, program); n != 12+size || err != nil {
		t.Errorf("the program got %d bytes: %v", n, err)
	}
}
