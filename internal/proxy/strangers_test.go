package proxy

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func TestStrangersTakeNoProgramsPlace(t *testing.T) {
	addr := serve(t, Proxy{Password: "p", Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go io.Copy(far, far)
		return near, nil
	}})
	expect := func(conn net.Conn, want string) {
		t.Helper()
		conn.SetDeadline(time.Now().Add(handshakeTimeout / 2))
		got := make([]byte, len(want))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
			t.Fatalf("got %q, %v; want %q", got, err, want)
		}
	}
	var programs []net.Conn
	login := func() {
		socks := dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x01\x00\x03\x01a\x00\x01")
		expect(socks, "\x05\x02\x01\x00\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
		web := dialProxy(t, addr, "CONNECT a:1 HTTP/1.1\r\nHost: a\r\nProxy-Authorization: Basic dTpw\r\n\r\nearly")
		expect(web, "HTTP/1.1 200 OK\r\n\r\nearly")
		programs = append(programs, socks, web)
	}
	login()
	starts := []string{"", "\x05\x01\x02", "GET http://a/ HTTP/1.1\r\n", "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n"}
	for i := range maxConns + maxStrangers {
		dialProxy(t, addr, starts[i%len(starts)])
	}
	login()
	for _, conn := range programs {
		io.WriteString(conn, "still")
		expect(conn, "still")
	}
}

func TestAStrangersRequestEndsItsConnection(t *testing.T) {
	addr := serve(t, Proxy{Password: "p"})
	conn := dialProxy(t, addr, "POST http://a/ HTTP/1.1\r\nHost: a\r\nContent-Length: 100000\r\n\r\n"+strings.Repeat("x", 100000))
	if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusProxyAuthRequired || !answer.Close {
		t.Errorf("the answer is %v, %v", answer, err)
	}
	conn = dialProxy(t, addr, "GET http://a/ HTTP/1.1\r\n"+strings.Repeat("a: b\r\n", maxFirstHead/6))
	conn.SetDeadline(time.Now().Add(handshakeTimeout / 2))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("an endless head is kept")
	}
}

type listenerEverywhere struct{ net.Listener }

func (listenerEverywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }
func (listenerEverywhere) Close() error   { return nil }

func TestNoProxyListensBeyondLoopbackWithoutAPassword(t *testing.T) {
	if err := (Proxy{SparesLoopback: true}).Serve(t.Context(), listenerEverywhere{}); err == nil {
		t.Error("it served")
	}
}
