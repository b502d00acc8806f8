package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// The kernel drops a closed socket, with what it has yet to send, once its reader has paused for some minutes.
func TestASocketThatHoldsTheEndOfADownloadStaysOpen(t *testing.T) {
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

type pipeWithHalves struct{ net.Conn }

func (pipeWithHalves) CloseWrite() error { return nil }

// The program reads only once it has sent everything, and its site has answered and closed.
func TestAnUploadThatNobodyReadsFails(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	program := dialProxy(t, ln.Addr().String(), "\x05\x01\x00\x05\x01\x00\x03\x01a\x00\x50")
	site, stream := net.Pipe()
	go func() { site.Write(make([]byte, 200_000)); site.Close() }()
	p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return pipeWithHalves{stream}, nil }}
	go p.Serve(t.Context(), ln)
	program.SetDeadline(time.Now().Add(30 * time.Second))
	for err == nil {
		_, err = program.Write(make([]byte, 64<<10))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the program was left in its write")
	}
}

// A breakingSite sends its answer once it has been asked, and then fails.
type breakingSite struct{ pipeWithHalves }

func (s breakingSite) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if err == io.EOF {
		err = syscall.ECONNRESET
	}
	return n, err
}

func TestAResetDoesNotOvertakeAnAnswer(t *testing.T) {
	t.Parallel()
	const size = 200_000
	for name, request := range map[string]string{
		"SOCKS":   "\x05\x01\x00\x05\x01\x00\x03\x01a\x00\x50?",
		"CONNECT": "CONNECT a:80 HTTP/1.1\r\nHost: a\r\n\r\n?",
		"plain":   "GET http://a/ HTTP/1.0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site, stream := net.Pipe()
			go func() {
				defer site.Close()
				site.Read(make([]byte, 4096))
				io.WriteString(site, "HTTP/1.1 200 OK\r\n\r\n"+strings.Repeat("#", size))
			}()
			dial := func(context.Context, string, string) (net.Conn, error) {
				return breakingSite{pipeWithHalves{stream}}, nil
			}
			program := dialProxy(t, serve(t, Proxy{Dial: dial}), request)
			time.Sleep(time.Second)
			if got, err := io.ReadAll(program); strings.Count(string(got), "#") != size || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the program got %d bytes, and then %v", len(got), err)
			}
		})
	}
}

func TestAConnectionThatOnlyWaitsForItsProgramGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, slots := Proxy{giveWay: make(chan struct{})}, make(chan struct{}, 2)
		for range cap(slots) {
			slots <- struct{}{}
			go p.waitingRoom(t.Context(), func(ctx context.Context) { <-ctx.Done(); <-slots })
		}
		p.awaitSlot(slots)
		if time.Sleep(time.Hour); len(slots) != cap(slots) {
			t.Error("more gave way than were needed")
		}
	})
}
