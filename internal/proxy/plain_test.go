package proxy

import (
	"bufio"
	"context"
	"fmt"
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

// A program that is refused stops its upload, or never begins it, and waits for the end of the answer.
func TestAnEarlyAnswerEndsWithoutTheRestOfTheUpload(t *testing.T) {
	const refusal = "HTTP/1.1 413 No\r\n"
	answers := map[string]string{
		"chunked": refusal + "Transfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n", "sized": refusal + "Content-Length: 2\r\n\r\nno",
		"empty": refusal + "Content-Length: 0\r\n\r\n", "to the end": refusal + "\r\nno", "no site": "",
	}
	uploads := map[string]string{
		"expecting": "Expect: 100-continue\r\nContent-Length: 100000\r\n\r\n", "sized": "Content-Length: 100000\r\n\r\nsome",
		"chunked": "Transfer-Encoding: chunked\r\n\r\n4\r\nsome\r\n",
	}
	for kind, answer := range answers {
		for way, upload := range uploads {
			t.Run(kind+"/"+way, func(t *testing.T) {
				t.Parallel()
				dial := toSite(t, func(conn net.Conn) {
					http.ReadRequest(bufio.NewReader(conn))
					io.WriteString(conn, answer)
					tunnel.CloseWrite(conn)
					io.Copy(io.Discard, conn)
				})
				if kind == "no site" {
					dial = func(context.Context, string, string) (net.Conn, error) { return nil, tunnel.ErrRefused }
				}
				conn := dialProxy(t, serve(t, Proxy{Dial: dial}), "PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\n"+upload)
				conn.SetDeadline(time.Now().Add(time.Minute))
				in := bufio.NewReader(conn)
				got, err := http.ReadResponse(in, nil)
				if err == nil && got.StatusCode == http.StatusContinue {
					got, err = http.ReadResponse(in, nil)
				}
				if err != nil {
					t.Fatal(err)
				}
				if body, err := io.ReadAll(got.Body); err != nil || (got.StatusCode == http.StatusBadGateway) != (answer == "") {
					t.Errorf("got %s, %q and %v", got.Status, body, err)
				}
			})
		}
	}
}

func TestAPlainRequestIsNotAltered(t *testing.T) {
	addr := serve(t, Proxy{Dial: toWeb(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %v %s %v", r.RequestURI, r.Header, body, r.Trailer)
	})})
	const chunked = "Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\nX-Sum: 7\r\n\r\n"
	for _, c := range []struct{ target, rest, want string }{
		{"/k/a%2Fb", "\r\n", "/k/a%2Fb map[]  map[]"},
		{"/k/x%2F..%2Fy{1}", "\r\n", "/k/x%2F..%2Fy{1} map[]  map[]"},
		{"/a%2Bb|é?c%2F|/", "\r\n", "/a%2Bb|é?c%2F|/ map[]  map[]"},
		{"/a|?", "\r\n", "/a|? map[]  map[]"},
		{"?a/b|", "\r\n", "/?a/b| map[]  map[]"},
		{"//other/a%2Fb", "\r\n", "//other/a%2Fb map[]  map[]"},
		{"//other/a%2Fb|", "\r\n", "http://site.invalid//other/a%2Fb| map[]  map[]"},
		{"/", "Forwarded: for=a\r\nX-Forwarded-For: b\r\n\r\n", "/ map[Forwarded:[for=a] X-Forwarded-For:[b]]  map[]"},
		{"/", "Connection: keep-alive, x-forwarded-for\r\nX-Forwarded-For: b\r\n\r\n", "/ map[]  map[]"},
		{"/", "Trailer: X-Sum\r\n" + chunked, "/ map[] hi map[X-Sum:[7]]"},
		{"/", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk\r\n" + chunked, "/ map[] hi map[X-Sum:[7]]"},
		{"/", chunked, "/ map[] hi map[X-Sum:[7]]"},
	} {
		conn := dialProxy(t, addr, "DELETE http://site.invalid"+c.target+" HTTP/1.1\r\nHost: x\r\n"+c.rest)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(answer.Body); string(got) != c.want {
			t.Errorf("the site got %q, and not %q", got, c.want)
		}
	}
}
