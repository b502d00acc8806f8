package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

// Each field takes some hundreds of bytes for as long as its answer is open.
func TestBugAHeadOfManyFieldsFillsTheClientsMemory(t *testing.T) {
	list := func(format string, n int) (s string) {
		for i := range n {
			s += fmt.Sprintf(format, i)
		}
		return s
	}
	const ok, asks = "HTTP/1.1 200 OK\r\n", "Connection: Upgrade\r\nUpgrade: x\r\n"
	lines := strings.Repeat("a:\r\n", 10_000)
	for name, c := range map[string]struct {
		answer string
		want   int
	}{
		"500 fields":        {ok + list("a%d:\r\n", 500) + "\r\n" + lines, 200},
		"5,000 fields":      {ok + list("a%d:\r\n", 5000) + "\r\n", 502},
		"5,000 and no end":  {ok + list("a%d:\r\n", 5000), 502},
		"5,000 in trailers": {ok + "Transfer-Encoding: chunked\r\nTrailer: " + list("a%d,", 5000) + "\r\n\r\n", 502},
		"another protocol":  {"HTTP/1.1 101 Switching Protocols\r\n" + asks + "\r\n" + lines, 101},
	} {
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			io.WriteString(conn, c.answer)
			io.Copy(io.Discard, conn)
		})})
		program := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n"+asks+"\r\n")
		program.SetReadDeadline(time.Now().Add(20 * time.Second))
		in := bufio.NewReader(program)
		answer, err := http.ReadResponse(in, nil)
		if err != nil || answer.StatusCode != c.want {
			t.Errorf("%s: no %d; error %v", name, c.want, err)
		} else if c.want != http.StatusBadGateway {
			if _, err := io.ReadFull(in, make([]byte, len(lines))); err != nil {
				t.Errorf("%s: after the head: %v", name, err)
			}
		}
		program.Close()
	}
}
