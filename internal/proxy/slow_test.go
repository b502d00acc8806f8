package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// pipedRequest serves a program that sends a request and closes, and returns the site's end of its connection.
func pipedRequest(t *testing.T, request string) net.Conn {
	program, fromProgram := net.Pipe()
	site, toSite := net.Pipe()
	p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
	go p.serveHTTP(t.Context(), bufferedConn{halfClosed{fromProgram, tunnel.Left}, bufio.NewReader(fromProgram)}, p.newTransport(), func() {})
	go func() { io.WriteString(program, request); program.Close() }()
	t.Cleanup(func() { site.Close() })
	return site
}

// The last of an upload waits for a window, which a slow site opens only every few minutes.
func TestTheEndOfAPlainUploadArrivesWhileItsSiteReads(t *testing.T) {
	for pause, whole := range map[time.Duration]bool{10 * time.Minute: true, 65 * time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			site := pipedRequest(t, "PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\nContent-Length: 8\r\n\r\nprecious")
			r, err := http.ReadRequest(bufio.NewReader(site))
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(pause)
			if body, _ := io.ReadAll(r.Body); (string(body) == "precious") != whole {
				t.Errorf("after %v the site got %q", pause, body)
			}
		})
	}
}

func TestAPlainDownloadSurvivesAHalfClose(t *testing.T) {
	const size = 100_000
	for _, pause := range []time.Duration{10 * time.Minute, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			program, fromProgram := net.Pipe()
			site, toSite := net.Pipe()
			defer program.Close()
			defer site.Close()
			p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
			request := bufio.NewReader(strings.NewReader("GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n"))
			go p.serveHTTP(t.Context(), bufferedConn{fromProgram, request}, p.newTransport(), func() {})
			http.ReadRequest(bufio.NewReader(site))
			// The head is read first. Its flush holds a lock, and the bubble's time stands still while anything waits for one.
			io.WriteString(site, "HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n")
			answer, err := http.ReadResponse(bufio.NewReader(program), nil)
			if err != nil {
				t.Fatal(err)
			}
			go io.WriteString(site, strings.Repeat("x", size))
			time.Sleep(pause)
			if got, _ := io.ReadAll(answer.Body); len(got) != size {
				t.Errorf("after %v the program got %d bytes", pause, len(got))
			}
		})
	}
}

func TestASitesHeadIsBounded(t *testing.T) {
	for size, want := range map[int]int{60_000: http.StatusOK, 600_000: http.StatusBadGateway} {
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n"+strings.Repeat("A: "+strings.Repeat("b", size/500)+"\r\n", 500)+"\r\n")
		})})
		program := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err != nil || answer.StatusCode != want {
			t.Errorf("with %d bytes it did not answer %d: %v", size, want, err)
		}
		program.Close()
	}
}

// A halfClosed is a program that has sent its request, and may since have gone.
type halfClosed struct {
	net.Conn
	fate tunnel.Fate
}

func (c halfClosed) Fate() tunnel.Fate { return c.fate }

func TestALateAnswerToAPlainRequestSurvivesAHalfClose(t *testing.T) {
	for fate, wanted := range map[tunnel.Fate]bool{tunnel.Present: true, tunnel.Left: false, tunnel.Unknown: true} {
		synctest.Test(t, func(t *testing.T) {
			program, fromProgram := net.Pipe()
			site, toSite := net.Pipe()
			defer program.Close()
			defer site.Close()
			p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
			request := bufio.NewReader(strings.NewReader("GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n"))
			go p.serveHTTP(t.Context(), bufferedConn{halfClosed{fromProgram, fate}, request}, p.newTransport(), func() {})
			http.ReadRequest(bufio.NewReader(site))
			time.AfterFunc(10*time.Minute, func() { io.WriteString(site, "HTTP/1.1 204 No Content\r\n\r\n") })
			if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err != nil || (answer.StatusCode == http.StatusNoContent) != wanted {
				t.Errorf("with fate %d: %v, %v", fate, answer, err)
			}
		})
	}
}

func TestAPaddedInterimStatusHidesNoHead(t *testing.T) {
	interim := "HTTP/1.1" + strings.Repeat(" ", 100) + "100 Continue\r\n\r\n"
	for fields, want := range map[int]int{10: http.StatusOK, 5000: http.StatusBadGateway} {
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			io.WriteString(conn, interim+"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n"+strings.Repeat("A: b\r\n", fields)+"\r\n")
		})})
		program := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.0\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err != nil || answer.StatusCode != want {
			t.Errorf("with %d fields it did not answer %d: %v", fields, want, err)
		}
		program.Close()
	}
}
