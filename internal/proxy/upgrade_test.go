package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"
)

// The site switches protocols whatever it was asked, and before it has read any body.
func TestTheClientSurvivesAnEarlySwitchOfProtocols(t *testing.T) {
	const asks, hasBody = "Connection: Upgrade\r\nUpgrade: x\r\n", "Content-Length: 1000\r\n\r\nthe start"
	for _, rest := range []string{"\r\n", hasBody, "Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n"} {
		asked := make(chan string, 1)
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			if r, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				asked <- r.Header.Get("Upgrade") + r.Header.Get("Connection")
			}
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+asks+"\r\n")
			io.Copy(io.Discard, conn)
		})})
		program := dialProxy(t, addr, "POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\n"+rest)
		if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err != nil || answer.StatusCode != http.StatusBadGateway {
			t.Fatalf("after %q: got %v, %v", rest, answer, err)
		}
		if upgrade := <-asked; upgrade != "" {
			t.Errorf("after %q the site was asked for %q", rest, upgrade)
		}
		program.Close()
	}
}

func TestASwitchOfProtocolsFollowsTheRequestsBody(t *testing.T) {
	const asks = "Connection: Upgrade\r\nUpgrade: x\r\n"
	for start, end := range map[string]string{"Content-Length: 4\r\n\r\nbo": "dy", "Transfer-Encoding: chunked\r\n\r\n2\r\nbo\r\n": "2\r\ndy\r\n0\r\n\r\n"} {
		switched := make(chan struct{})
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			in := bufio.NewReader(conn)
			r, err := http.ReadRequest(in)
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+asks+"\r\n")
			if close(switched); err == nil {
				io.Copy(conn, io.MultiReader(r.Body, in))
			}
		})})
		program := dialProxy(t, addr, "POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\n"+asks+start)
		<-switched
		io.WriteString(program, end+", more")
		in := bufio.NewReader(program)
		if answer, err := http.ReadResponse(in, nil); err != nil || answer.StatusCode != http.StatusSwitchingProtocols {
			t.Fatalf("after %q: got %v, %v", start, answer, err)
		}
		if echo, err := in.Peek(10); string(echo) != "body, more" {
			t.Errorf("after %q: got %q, %v", start, echo, err)
		}
		program.Close()
	}
}

func TestASwitchOfProtocolsEndsWithAProgramWhoseBodyNeverDid(t *testing.T) {
	const asks = "Connection: Upgrade\r\nUpgrade: x\r\n"
	for _, start := range []string{"Content-Length: 1000\r\n\r\nthe start", "Transfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n"} {
		switched, ended := make(chan struct{}), make(chan struct{})
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+asks+"\r\n")
			close(switched)
			io.Copy(io.Discard, conn)
			close(ended)
		})})
		program := dialProxy(t, addr, "POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\n"+asks+start)
		<-switched
		program.Close()
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Errorf("after %q the site's connection outlived the program's", start)
		}
	}
}
