package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/textproto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// fetchFrom asks a site that always gives one answer. The channel is closed once the proxy has hung up on that site.
func fetchFrom(t *testing.T, path, answer string) (*http.Response, string, <-chan struct{}) {
	hungUp := make(chan struct{})
	addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
		conn.Read(make([]byte, 4096))
		io.WriteString(conn, answer)
		io.Copy(io.Discard, conn)
		close(hungUp)
	})})
	response, err := http.ReadResponse(bufio.NewReader(dialProxy(t, addr, "GET http://site.invalid"+path+" HTTP/1.1\r\nHost: site.invalid\r\n\r\n")), nil)
	if err != nil {
		t.Fatal(err)
	}
	body, _ := io.ReadAll(response.Body)
	return response, string(body), hungUp
}

func TestASpaceBeforeAFieldsColonIsRemoved(t *testing.T) {
	response, body, _ := fetchFrom(t, "/", "HTTP/1.1 302 Found\r\nLocation\t: /a b\r\nTransfer-Encoding : chunked\r\nContent-Length: 13\r\n\r\n3\r\na :\r\n0\r\n\r\n")
	if body != "a :" || response.Header.Get("Location") != "/a b" {
		t.Errorf("got %v and %q", response.Header, body)
	}
}

func TestTheLogHoldsNothingOfASites(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(file)
	_, _, hungUp := fetchFrom(t, "/", "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n.signed in")
	<-hungUp
	if logged, _ := os.ReadFile(file.Name()); strings.Contains(string(logged), "signed in") {
		t.Errorf("the log has %s", logged)
	}
}

func TestNoPasswordIsAskedForIfNoneIsNeeded(t *testing.T) {
	chosen := make([]byte, 2)
	if io.ReadFull(dialProxy(t, serve(t, Proxy{}), "\x05\x02\x00\x02"), chosen); string(chosen) != "\x05\x00" {
		t.Errorf("it answered %q", chosen)
	}
}

func TestAPathWithABarePercentSignIsPassedOn(t *testing.T) {
	const body = "GET http://site.invalid/1% HTTP/1.1\r\n"
	paths := []string{"/100%", "/a%2Fb", "/%zz%2F?q=%", "/", "/5%"}
	request := func(path string) string {
		return fmt.Sprintf("PUT http://site.invalid%s HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
		in := textproto.NewReader(bufio.NewReader(conn))
		for line, err := in.ReadLine(); err == nil; line, err = in.ReadLine() {
			in.ReadMIMEHeader()
			got, _ := io.ReadAll(io.LimitReader(in.R, int64(len(body))))
			seen := strings.Fields(line)[1] + string(got)
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(seen), seen)
		}
	})})
	for _, atOnce := range []int{1, len(paths)} {
		program := dialProxy(t, addr, "")
		in := bufio.NewReader(program)
		for batch := range slices.Chunk(paths, atOnce) {
			var requests string
			for _, path := range batch {
				requests += request(path)
			}
			io.WriteString(program, requests)
			for _, path := range batch {
				answer, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Fatal(err)
				}
				if got, _ := io.ReadAll(answer.Body); string(got) != path+body {
					t.Fatalf("for %s the site got %q", path, got)
				}
			}
		}
	}
}

// The site answers one request on each connection, and hangs up at the next.
func TestOnlyAHarmlessRequestIsRepeated(t *testing.T) {
	for method, want := range map[string]int{http.MethodGet: 3, http.MethodPost: 2} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int32
			origins := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					for i := range 2 {
						if _, err := http.ReadRequest(bufio.NewReader(far)); err != nil {
							return
						} else if asked.Add(1); i == 0 {
							io.WriteString(far, "HTTP/1.1 204 No Content\r\n\r\n")
						}
					}
				}()
				return near, nil
			}}.newTransport()
			defer origins.CloseIdleConnections()
			r, _ := http.NewRequest(method, "http://site.invalid/", nil)
			origins.RoundTrip(r)
			if _, err := origins.RoundTrip(r); int(asked.Load()) != want || (err == nil) != (method == http.MethodGet) {
				t.Errorf("%s was sent %d times: %v", method, asked.Load(), err)
			}
		})
	}
}

func TestARadioStationsAnswerIsPassedOn(t *testing.T) {
	if response, _, _ := fetchFrom(t, "/", "ICY 200 OK\r\nContent-Length: 0\r\n\r\n"); response.StatusCode != http.StatusOK {
		t.Errorf("got %s", response.Status)
	}
}

func TestAnAssociationBelongsToThePortThatItNames(t *testing.T) {
	targets := make(chan string, 2)
	addr := serve(t, Proxy{Dial: func(_ context.Context, _, target string) (net.Conn, error) {
		targets <- target
		return nil, net.ErrClosed
	}})
	var senders [2]*net.UDPConn // another program, and then the one that asked
	for i := range senders {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		senders[i] = socket
	}
	port, reply := senders[1].LocalAddr().(*net.UDPAddr).Port, make([]byte, 12)
	io.ReadFull(dialProxy(t, addr, "\x05\x01\x00\x05\x03\x00\x01\x7f\x00\x00\x01"+string([]byte{byte(port >> 8), byte(port)})), reply)
	for i, sender := range senders {
		sender.WriteTo([]byte{0, 0, 0, 1, 192, 0, 2, byte(i), 0, 7, 'x'}, &net.UDPAddr{IP: reply[6:10], Port: int(reply[10])<<8 | int(reply[11])})
	}
	if <-targets != "192.0.2.1:7" {
		t.Error("another program took the association")
	}
}

func TestASpaceHidesNoCodingOfHTTP10(t *testing.T) {
	if response, body, _ := fetchFrom(t, "/", "HTTP/1.0 200 OK\r\nTransfer-Encoding : chunked\r\nContent-Length: 5\r\n\r\n0\r\n\r\n"); response.StatusCode != http.StatusBadGateway {
		t.Errorf("got %s and %q", response.Status, body)
	}
}

func TestALoginMayHaveABarePercentSign(t *testing.T) {
	addr := serve(t, Proxy{Password: "p", Dial: toSite(t, func(conn net.Conn) {
		conn.Read(make([]byte, 4096))
		io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
		io.Copy(io.Discard, conn)
	})})
	program := dialProxy(t, addr, "GET http://site.invalid/100% HTTP/1.1\r\nHost: x\r\nProxy-Authorization: Basic dTpw\r\n\r\n")
	if answer, err := http.ReadResponse(bufio.NewReader(program), nil); err != nil || answer.StatusCode != http.StatusNoContent {
		t.Errorf("got %v, %v", answer, err)
	}
}
