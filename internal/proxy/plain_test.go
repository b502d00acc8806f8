package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

func TestAnUpgradedConnectionPassesOnEndsAndResets(t *testing.T) {
	for _, upload := range []bool{false, true} {
		for _, resets := range []bool{false, true} {
			sites := make(chan net.Conn)
			addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
				http.ReadRequest(bufio.NewReader(conn))
				io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nearly")
				sites <- conn
				<-t.Context().Done()
			})})
			program := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			site, fromProxy := <-sites, bufio.NewReader(program)
			if answer, err := http.ReadResponse(fromProxy, nil); err != nil || answer.Header.Get("Upgrade") != "websocket" {
				t.Fatal(answer, err)
			}
			if early, _ := fromProxy.Peek(5); string(early) != "early" {
				t.Fatalf("the site's first bytes were %q", early)
			}
			fromProxy.Discard(5)
			sender, in := site, io.Reader(fromProxy)
			if upload {
				sender, in = program, site
			}
			if io.WriteString(sender, "bytes"); resets {
				tunnel.Abort(sender)
			} else {
				tunnel.CloseWrite(sender)
			}
			if got, err := io.ReadAll(in); (err != nil) != resets || !resets && string(got) != "bytes" {
				t.Errorf("upload %v, reset %v: read %q, %v", upload, resets, got, err)
			}
		}
	}
}

func TestBytesForASiteAreNeverTakenForARequest(t *testing.T) {
	const inner = "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n"
	addr := serve(t, Proxy{Dial: toWeb(t, func(http.ResponseWriter, *http.Request) { t.Error("the site was asked") })})
	for _, head := range []string{"CONNECT other.invalid:80 HTTP/1.1\r\nHost: x\r\n\r\n", "PUT http://other.invalid/ HTTP/1.1\r\nHost: x\r\nContent-Length: 1000\r\n\r\n"} {
		conn := dialProxy(t, addr, head+inner)
		conn.CloseWrite()
		if got, _ := io.ReadAll(conn); !strings.HasPrefix(string(got), "HTTP/1.1 502") || strings.Count(string(got), "HTTP/1.1") != 1 {
			t.Errorf("got %q", got)
		}
	}
}

func TestAProgramThatResetsEndsItsPlainRequest(t *testing.T) {
	asked, ended := make(chan struct{}), make(chan struct{})
	addr := serve(t, Proxy{Dial: toWeb(t, func(_ http.ResponseWriter, r *http.Request) {
		close(asked)
		<-r.Context().Done()
		close(ended)
	})})
	conn := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n")
	<-asked
	tunnel.Abort(conn)
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("the request goes on")
	}
}
