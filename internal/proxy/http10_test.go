package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
)

const chunkedHello = "Transfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n0\r\n\r\n"

// toAnswers starts a proxy whose site gives these answers in turn.
func toAnswers(t *testing.T, answers ...string) string {
	next := make(chan string, len(answers))
	for _, answer := range answers {
		next <- answer
	}
	close(next)
	return serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
		defer conn.Close()
		for in := bufio.NewReader(conn); ; {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			io.Copy(io.Discard, r.Body)
			if io.WriteString(conn, <-next); len(next) == 0 {
				return
			}
		}
	})})
}

func TestHTTP10IsNotAltered(t *testing.T) {
	const (
		get, get10 = "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n", "GET http://site.invalid/ HTTP/1.0\r\n\r\n"
		put, put10 = "PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\n", "PUT http://site.invalid/ HTTP/1.0\r\n"
		ok, ok10   = "HTTP/1.1 200 OK\r\n", "HTTP/1.0 200 OK\r\n"
		hints      = "HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n"
		sized      = "Content-Length: 28\r\n\r\nTransfer-Encoding: chunked\r\n"
	)
	for _, c := range []struct {
		request, answer string
		want            int
	}{
		{get, ok10 + chunkedHello, 502},
		{get, ok10 + "Content-Length: 0\r\n" + chunkedHello, 502},
		{get10, hints + ok10 + strings.ToLower(chunkedHello), 502},
		{get, ok10 + sized, 200},
		{get, ok10 + "Transfer-Encoding: identity\r\n" + sized, 200},
		{"HEAD" + get[3:], ok10 + "Transfer-Encoding: chunked\r\n\r\n", 200},
		{put10 + chunkedHello, ok + sized, 400},
		{put10 + sized, ok + sized, 200},
		{get10, hints + ok + sized, 200},
		{get, hints + ok + sized, 103},
	} {
		// It is tried on new connections, and on ones that have carried HTTP/1.1.
		for _, first := range []struct{ request, answer string }{{}, {get, ok + sized}, {put + chunkedHello, ok + chunkedHello}} {
			answers := []string{first.answer, c.answer}
			if first.request == "" {
				answers = answers[1:]
			}
			program := dialProxy(t, toAnswers(t, answers...), first.request)
			in := bufio.NewReader(program)
			if first.request != "" {
				answer, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Fatal(err)
				}
				io.Copy(io.Discard, answer.Body)
			}
			io.WriteString(program, c.request)
			if answer, err := http.ReadResponse(in, nil); err != nil || answer.StatusCode != c.want {
				t.Errorf("after %q, %q answered by %q gave %v, %v; want %d", first.request, c.request, c.answer, answer, err, c.want)
			}
			program.Close()
		}
	}
}

func TestAStatusUnder100IsNoSuccess(t *testing.T) {
	program := dialProxy(t, toAnswers(t, "HTTP/1.1 099 X\r\nContent-Length: 2\r\n\r\nno"), "GET http://site.invalid/ HTTP/1.0\r\n\r\n")
	if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err == nil && answer.StatusCode == http.StatusOK {
		t.Error("the program was told 200")
	}
}

// Both requests come at once.
func TestAPipelinedHTTP10UploadArrivesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		program, fromProgram := net.Pipe()
		site, toSite := net.Pipe()
		defer program.Close()
		defer site.Close()
		p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
		requests := bufio.NewReader(strings.NewReader("GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\nPUT http://site.invalid/ HTTP/1.0\r\n" + chunkedHello))
		go p.serveHTTP(t.Context(), bufferedConn{fromProgram, requests}, p.newTransport(), func() {})
		go io.Copy(io.Discard, program)
		for in := bufio.NewReader(site); ; io.WriteString(site, "HTTP/1.1 204 No Content\r\n\r\n") {
			r, err := http.ReadRequest(in)
			if err != nil {
				return
			}
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPut && string(body) != "hello" {
				t.Errorf("the site got %q", body)
			}
		}
	})
}

// However the bytes of a pipeline arrive, only the faulty request is refused.
func TestEachPipelinedRequestIsJudgedByItsOwnHead(t *testing.T) {
	const (
		put10 = "PUT http://site.invalid/ HTTP/1.0\r\nConnection: keep-alive\r\n"
		sound = "PUT http://site.invalid/ HTTP/1.1\r\nHost: x\r\n" + chunkedHello +
			put10 + "Content-Length: 40\r\n\r\n HTTP/1.0\r\nTransfer-Encoding: chunked\r\nx" +
			"GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n" + put10 + "\r\n"
		all = sound + "PUT http://site.invalid/ HTTP/1.0\r\nTransfer-Encoding: chunked\r\nA: HTTP/1.0\r\n\r\n0\r\n\r\n" + put10 + "\r\n"
	)
	arrivals := []io.Reader{iotest.OneByteReader(strings.NewReader(all))}
	for i := range len(all) {
		arrivals = append(arrivals, io.MultiReader(strings.NewReader(all[:i]), strings.NewReader(all[i:])))
	}
	for i, requests := range arrivals {
		program, fromProgram := net.Pipe()
		site := roundTripFunc(func(r *http.Request) (*http.Response, error) {
			if r.Body != nil {
				io.Copy(io.Discard, r.Body)
			}
			return http.ReadResponse(bufio.NewReader(strings.NewReader("HTTP/1.1 204 No Content\r\n\r\n")), r)
		})
		go Proxy{}.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(requests)}, site, func() {})
		if got, _ := io.ReadAll(program); strings.Count(string(got), " 204 ") != 4 || !strings.Contains(string(got), " 400 ") {
			t.Fatalf("arrival %d was answered %q", i, got)
		}
	}
}

func TestTheBodyOfARefusedHTTP10RequestIsNotTakenForARequest(t *testing.T) {
	program := dialProxy(t, toAnswers(t, "HTTP/1.1 204 No Content\r\n\r\n"),
		"PUT http://site.invalid/ HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\nGET http://site.invalid/ HTTP/1.0\r\n\r\n")
	if got, _ := io.ReadAll(program); !strings.Contains(string(got), " 400 ") || strings.Contains(string(got), " 204 ") {
		t.Errorf("it answered %q", got)
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Package http hands the connection on before it returns an answer that says that it is empty.
func TestAFaultyAnswerFailsThoughItsConnectionIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, toSite := net.Pipe()
		defer site.Close()
		p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return toSite, nil }}
		transport, taken := p.newTransport(), make(chan struct{})
		slow := roundTripFunc(func(r *http.Request) (*http.Response, error) {
			defer func() { <-taken }()
			return transport.RoundTrip(r)
		})
		ask := func() net.Conn {
			program, fromProgram := net.Pipe()
			t.Cleanup(func() { program.Close() })
			go p.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(fromProgram)}, slow, func() {})
			io.WriteString(program, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\n")
			http.ReadRequest(bufio.NewReader(site))
			return program
		}
		first := ask()
		io.WriteString(site, "HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 0\r\nTransfer-Encoding: chunked\r\n\r\n")
		synctest.Wait()
		ask()
		close(taken)
		if answer, err := http.ReadResponse(bufio.NewReader(first), nil); err != nil || answer.StatusCode != http.StatusBadGateway {
			t.Errorf("got %v, %v", answer, err)
		}
	})
}
