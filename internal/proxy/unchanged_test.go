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

// overPipes joins a program to a site through the HTTP proxy. Each read gives at most one write.
func overPipes(t *testing.T) (program, site net.Conn) {
	program, fromProgram := net.Pipe()
	site, toSite := net.Pipe()
	t.Cleanup(func() { program.Close(); site.Close(); time.Sleep(time.Hour) })
	p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
	go p.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(fromProgram)}, p.newTransport(), func() {})
	return program, site
}

func TestAnUploadIsNotSplitByWhatItSays(t *testing.T) {
	const lines = 1000
	log := strings.Repeat("GET / HTTP/1.1\n", lines) + "end"
	for _, request := range []string{
		"CONNECT site.invalid:80 HTTP/1.1\r\nHost: x\r\n\r\n" + log,
		fmt.Sprintf("PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", len(log), log),
		fmt.Sprintf("PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(log), log),
	} {
		synctest.Test(t, func(t *testing.T) {
			program, site := overPipes(t)
			go io.WriteString(program, request)
			go io.Copy(io.Discard, program)
			pieces, got := 0, ""
			for buf := make([]byte, len(request)); !strings.Contains(got, "end"); pieces++ {
				n, err := site.Read(buf)
				if got += string(buf[:n]); err != nil {
					t.Fatal(err)
				}
			}
			if pieces > 10 {
				t.Errorf("%.70q came in %d pieces", request, pieces)
			}
		})
	}
}

func TestOnlyTheSiteSaysContinue(t *testing.T) {
	const stored = "HTTP/1.1 204 No Content\r\n\r\n"
	for first, want := range map[string]int{
		"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n": 401,
		"HTTP/1.1 401 Unauthorized\r\n" + chunkedHello:           401,
		"HTTP/1.1 100 Continue\r\n\r\n":                          100,
		"":                                                       0, // The program tires of waiting.
	} {
		synctest.Test(t, func(t *testing.T) {
			program, site := overPipes(t)
			io.WriteString(program, "PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n")
			go func() {
				r, _ := http.ReadRequest(bufio.NewReader(site))
				time.Sleep(5 * time.Second)
				io.WriteString(site, first)
				if body, _ := io.ReadAll(r.Body); string(body) == "body" {
					io.WriteString(site, stored)
				}
			}()
			answers := bufio.NewReader(program)
			expect := func(status int) {
				answer, err := http.ReadResponse(answers, nil)
				if err == nil {
					_, err = io.ReadAll(answer.Body)
				}
				if err != nil || answer.StatusCode != status {
					t.Fatalf("after %q the program got %v, %v", first, answer, err)
				}
			}
			if want != 0 {
				expect(want)
			}
			if want != 401 {
				io.WriteString(program, "body")
				expect(204)
			}
		})
	}
}
