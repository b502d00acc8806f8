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
	"testing/synctest"
	"time"
)

// Each field takes some hundreds of bytes for as long as its answer is open.
func TestAHeadOfManyFieldsIsBounded(t *testing.T) {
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

// Each head is within the limits, and takes up to a megabyte for as long as its answer is open.
func TestManyLargeHeadsAreBounded(t *testing.T) {
	var trailers string
	for i := range 900 {
		trailers += fmt.Sprintf("a%d,", i)
	}
	for name, fields := range map[string]string{
		"bytes": "A: " + strings.Repeat("a", 200_000) + "\r\n", "lines": strings.Repeat("a:\r\n", 900), "trailers": "Trailer: " + trailers + "\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var site net.Conn
				p := Proxy{Dial: func(context.Context, string, string) (toSite net.Conn, _ error) {
					site, toSite = net.Pipe()
					return toSite, nil
				}}
				origins, name := p.newTransport(), "site.invalid"
				ask := func(fields string) (passed bool, end func()) {
					program, fromProgram := net.Pipe()
					go p.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(fromProgram)}, origins, func() {})
					io.WriteString(program, "GET http://"+name+"/ HTTP/1.1\r\nHost: x\r\n\r\n")
					synctest.Wait()
					site := site
					http.ReadRequest(bufio.NewReader(site))
					go io.WriteString(site, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n"+fields+"\r\n")
					answer, err := http.ReadResponse(bufio.NewReader(program), nil)
					end = func() { site.Close(); program.Close(); synctest.Wait() }
					t.Cleanup(end)
					return err == nil && answer.StatusCode == http.StatusOK, end
				}
				var endOne func()
				for i := range maxLargeHeads + 2 {
					passed, end := ask(fields)
					if passed != (i < maxLargeHeads) {
						t.Fatalf("head %d passed: %v", i, passed)
					} else if passed {
						endOne = end
					}
				}
				if passed, _ := ask(strings.Repeat("Set-Cookie: "+strings.Repeat("a", 300)+"\r\n", 50)); !passed {
					t.Error("an ordinary head was refused")
				}
				endOne()
				if passed, _ := ask(fields); !passed {
					t.Error("a place was not given back")
				}
				for i := range maxLargeHeads + 1 {
					name = fmt.Sprint("other", i, ".invalid")
					if passed, _ := ask(fields); passed != (i < maxLargeHeads) {
						t.Fatalf("the head of other site %d passed: %v", i, passed)
					}
				}
			})
		})
	}
}
