package proxy

import (
	"bufio"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/knownbug"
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
	knownbug.Open(t, 1264, "got ")
	response, body, _ := fetchFrom(t, "/", "HTTP/1.1 302 Found\r\nLocation\t: /a b\r\nTransfer-Encoding : chunked\r\nContent-Length: 13\r\n\r\n3\r\na :\r\n0\r\n\r\n")
	if body != "a :" || response.Header.Get("Location") != "/a b" {
		t.Errorf("got %v and %q", response.Header, body)
	}
}

func TestTheLogHoldsNothingOfASites(t *testing.T) {
	knownbug.Open(t, 1259, "the log has")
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
	knownbug.Open(t, 1264, "got ")
	if response, _, _ := fetchFrom(t, "/100%", "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"); response.StatusCode != http.StatusOK {
		t.Errorf("got %s", response.Status)
	}
}

func TestARadioStationsAnswerIsPassedOn(t *testing.T) {
	knownbug.Open(t, 1461, "got 502")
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
