package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
)

func TestBugAPlainRequestIsAltered(t *testing.T) {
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
