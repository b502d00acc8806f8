package proxy

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// The kernel reports a reset once. If a write takes it, an unguarded read finds a clean end.
func TestAResetLooksBrokenOnEveryWayOut(t *testing.T) {
	var direct Direct
	direct.Add("127.0.0.1")
	h := new(host.Host)
	upstream, _ := host.ParseProxy("socks5://" + serve(t, Proxy{Dial: direct.Route(h, nil)}))
	for name, dial := range map[string]func(string) (net.Conn, error){
		"a listed site": func(to string) (net.Conn, error) { return direct.Route(h, nil)(t.Context(), "tcp", to) },
		"one behind a proxy": func(to string) (net.Conn, error) {
			return direct.Route(&host.Host{Proxy: upstream}, nil)(t.Context(), "tcp", to)
		},
		"a carrier's socket": func(to string) (net.Conn, error) { return h.Sockets().DialTCP(t.Context(), to) },
		"a plain socket":     func(to string) (net.Conn, error) { return h.Dial(t.Context(), to) },
	} {
		conn, err := dial(resettingSite(t))
		if err != nil {
			t.Fatal(err)
		}
		conn = tunnel.Guard(conn)
		conn.SetDeadline(time.Now().Add(time.Minute))
		sendUntilRefused(conn)
		if got, err := io.ReadAll(conn); err == nil {
			t.Errorf("%s: read %q and a clean end", name, got)
		}
		conn.Close()
	}
}

func TestAListedSitesBrokenAnswerToAPlainRequestLooksBroken(t *testing.T) {
	var direct Direct
	direct.Add("127.0.0.1")
	addr := serve(t, Proxy{Dial: direct.Route(new(host.Host), nil)})
	for range 5 {
		conn := dialProxy(t, addr, "PUT http://"+resettingSite(t)+"/ HTTP/1.1\r\nHost: site\r\nContent-Length: 1000000000\r\n\r\n")
		go sendUntilRefused(conn)
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil && response.StatusCode == http.StatusOK {
			if got, err := io.ReadAll(response.Body); err == nil {
				t.Errorf("read %q and a clean end", got)
			}
		}
	}
}

// resettingSite begins an answer to one caller, and resets while that is still sending.
func resettingSite(t *testing.T) string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	go func() {
		if conn, err := ln.Accept(); err == nil {
			conn.Read(make([]byte, 1))
			io.WriteString(conn, "HTTP/1.0 200 OK\r\n\r\nthe first half")
			time.Sleep(50 * time.Millisecond)
			tunnel.Abort(conn)
		}
	}()
	return ln.Addr().String()
}

func sendUntilRefused(conn net.Conn) {
	chunk := make([]byte, 64<<10)
	for range 10000 {
		if _, err := conn.Write(chunk); err != nil {
			return
		}
	}
}
