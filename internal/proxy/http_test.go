package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"example.com/hopscotch/internal/tunnel"
)

// toWeb returns a DialFunc that leads site.invalid to a web server, and refuses all else.
func toWeb(t *testing.T, handler http.HandlerFunc) DialFunc {
	web := httptest.NewServer(handler)
	t.Cleanup(web.Close)
	return func(_ context.Context, _, target string) (net.Conn, error) {
		if target != "site.invalid:80" {
			return nil, tunnel.ErrNoSuchHost
		}
		return net.Dial("tcp", web.Listener.Addr().String())
	}
}

func dialProxy(t *testing.T, addr, send string) *net.TCPConn {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	io.WriteString(conn, send)
	return conn.(*net.TCPConn)
}

func TestPlainRequestsShareAConnectionAndGainNoHeaders(t *testing.T) {
	addr := serve(t, Proxy{Dial: toWeb(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintf(w, "%s %s %v %s", r.Host, r.RequestURI, r.Header, body)
	})})
	conn := dialProxy(t, addr, "")
	answers := bufio.NewReader(conn)
	for _, c := range []struct{ request, want string }{
		{"GET http://site.invalid/?a;b HTTP/1.1\r\nHost: x\r\nProxy-Connection: keep-alive\r\nProxy-Authorization: Basic dTpw\r\n\r\n", "200 site.invalid /?a;b map[] "},
		{"GET http://other.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n", "502 the portal found no host of that name\n"},
		{"POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\nContent-Length: 2\r\n\r\nhi", "200 site.invalid / map[Content-Length:[2]] hi"},
		{"CONNECT site.invalid HTTP/1.1\r\nHost: x\r\n\r\n", "400 "},
	} {
		io.WriteString(conn, c.request)
		resp, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(resp.Body)
		if got := fmt.Sprintf("%d %s", resp.StatusCode, body); !strings.HasPrefix(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestConnectPassesEarlyBytesAndAHalfClose(t *testing.T) {
	addr := serve(t, Proxy{Dial: toWeb(t, func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, "a page") })})
	conn := dialProxy(t, addr, "CONNECT site.invalid:80 HTTP/1.1\r\nHost: x\r\n\r\nGET / HTTP/1.1\r\nHost: x\r\n\r\n")
	conn.CloseWrite()
	if got, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 200 OK\r\n\r\nHTTP/1.1 200") || !strings.HasSuffix(string(got), "a page") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAWebPageGetsNoAnswerFromThePort(t *testing.T) {
	addr := serve(t, Proxy{})
	for _, method := range []string{"GET", "POST", "OPTIONS"} {
		if got, _ := io.ReadAll(dialProxy(t, addr, method+" / HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n")); len(got) > 0 {
			t.Errorf("%s: got %q", method, got)
		}
	}
}

func TestPassword(t *testing.T) {
	addr := serve(t, Proxy{Password: "secret", Dial: toWeb(t, func(http.ResponseWriter, *http.Request) {})})
	for _, scheme := range []string{"http", "socks5"} {
		for user, want := range map[*url.Userinfo]bool{nil: false, url.UserPassword("u", "wrong"): false, url.UserPassword("u", "secret"): true} {
			transport := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: scheme, Host: addr, User: user}), DisableKeepAlives: true}
			resp, err := (&http.Client{Transport: transport}).Get("http://site.invalid/")
			if admitted := err == nil && resp.StatusCode == http.StatusOK; admitted != want {
				t.Errorf("%s, %v: admitted is %v (%v)", scheme, user, admitted, err)
			}
		}
	}
}

// A page whose name has been rebound to loopback may choose its method, and read the answer.
func TestAWebPageGetsNoAnswerWithALongMethod(t *testing.T) {
	addr := serve(t, Proxy{})
	if got, _ := io.ReadAll(dialProxy(t, addr, "PROPFIND / HTTP/1.1\r\nHost: censor.example:1080\r\nConnection: close\r\n\r\n")); len(got) > 0 {
		t.Errorf("got %q", got)
	}
}
