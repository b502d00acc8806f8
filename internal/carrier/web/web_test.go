package web

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/web/webtest"
	"example.com/hopscotch/internal/host/hosttest"
)

var authority = webtest.NewAuthority()

func forEachServer(t *testing.T, test func(*testing.T, webtest.Server)) {
	for _, server := range []webtest.Server{webtest.Nginx, webtest.Caddy} {
		t.Run(server.Program, func(t *testing.T) {
			if _, err := exec.LookPath(server.Program); err != nil {
				t.Skipf("install %s to run this test", server.Program)
			}
			test(t, server)
		})
	}
}

// unusedAddr does not try a port by listening on it, since a program that
// another test is starting would inherit the socket for a moment.
func unusedAddr() netip.AddrPort {
	for {
		addr := netip.AddrPortFrom(netip.MustParseAddr(hosttest.Loopback()), 20000+rand.N[uint16](10000))
		conn, err := net.Dial("tcp", addr.String())
		if err != nil {
			return addr
		}
		conn.Close()
	}
}

func startSite(t *testing.T, server webtest.Server, relays map[string]string) netip.AddrPort {
	addr := unusedAddr()
	stop, err := server.Start(t.TempDir(), authority, addr, relays)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return addr
}

func TestConformance(t *testing.T) {
	forEachServer(t, func(t *testing.T, server webtest.Server) {
		carriertest.Run(t, carriertest.Subject{
			Carrier: Carrier{Roots: authority.Roots},
			Network: "tcp",
			Front: func(t *testing.T, secret carrier.Secret, backend string) (netip.AddrPort, string) {
				return startSite(t, server, map[string]string{Path(secret): backend}), webtest.Name
			},
		})
	})
}

func startRelay(t *testing.T, server webtest.Server) (net.Listener, carrier.Flight) {
	key := carrier.NewKey([32]byte{1})
	ln, err := Carrier{}.Listen(carrier.ListenConfig{Sockets: carriertest.SystemSockets(), Addr: "127.0.0.1:0", Key: key, Now: time.Now})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	addr := startSite(t, server, map[string]string{Path(key.Secret): ln.Addr().String()})
	route := carrier.Route{Addr: addr, Name: webtest.Name, Secret: key.Secret, Public: key.Public}
	return ln, carrier.Flight{Route: route, Timestamp: time.Now()}
}

func TestAScannerMeetsOnlyTheSite(t *testing.T) {
	forEachServer(t, func(t *testing.T, server webtest.Server) {
		_, flight := startRelay(t, server)
		plain := startSite(t, server, nil)
		path := Path(flight.Secret)
		upgrade := "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nAuthorization: Bearer AAAA\r\n"
		for _, target := range []string{"/", "/index.html", "/missing", path[:len(path)-1], path + "x", "/%00", "*"} {
			for _, method := range []string{"GET", "POST", "OPTIONS", "CONNECT"} {
				for _, headers := range []string{"", upgrade} {
					request := method + " " + target + " HTTP/1.1\r\nHost: " + webtest.Name + "\r\nConnection: close\r\n" + headers + "\r\n"
					if with, without := ask(t, flight.Addr, request), ask(t, plain, request); with != without {
						t.Errorf("%q is answered\n%s\nbut with no relay\n%s", request, with, without)
					}
				}
			}
		}
		if !strings.HasSuffix(ask(t, flight.Addr, "GET / HTTP/1.0\r\nHost: "+webtest.Name+"\r\n\r\n"), webtest.Page) {
			t.Error("the site's own page is not served")
		}
	})
}

// varying matches the headers that give the time, or the site's port.
var varying = regexp.MustCompile(`(?m)^(Date|Alt-Svc): .*\n`)

func ask(t *testing.T, addr netip.AddrPort, request string) string {
	conn, err := tls.Dial("tcp", addr.String(), &tls.Config{ServerName: webtest.Name, RootCAs: authority.Roots})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	io.WriteString(conn, request)
	answer, _ := io.ReadAll(conn)
	return varying.ReplaceAllString(string(answer), "")
}

func TestThePathIsNotShownToAnUnknownCertificate(t *testing.T) {
	forEachServer(t, func(t *testing.T, server webtest.Server) {
		_, flight := startRelay(t, server)
		_, err := Carrier{Roots: x509.NewCertPool()}.Dial(t.Context(), carriertest.SystemSockets(), flight)
		if err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("dialing gave %v", err)
		}
	})
}

func TestTheRelayLearnsItsClientsAddress(t *testing.T) {
	forEachServer(t, func(t *testing.T, server webtest.Server) {
		ln, flight := startRelay(t, server)
		dialed, err := Carrier{Roots: authority.Roots}.Dial(t.Context(), carriertest.SystemSockets(), flight)
		if err != nil {
			t.Fatal(err)
		}
		defer dialed.Close()
		accepted, err := ln.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer accepted.Close()
		if got, want := accepted.RemoteAddr().String(), dialed.LocalAddr().(*net.TCPAddr).IP.String()+":0"; got != want {
			t.Errorf("the client is said to be at %s, not %s", got, want)
		}
	})
}

func TestAClientCannotChooseItsAddress(t *testing.T) {
	req := &http.Request{Header: http.Header{"X-Forwarded-For": {"192.0.2.1", "192.0.2.2, 192.0.2.3"}}}
	if got := clientAddr(req, nil).String(); got != "192.0.2.3:0" {
		t.Errorf("the client is said to be at %s", got)
	}
}

func TestListensOnlyOnLoopback(t *testing.T) {
	if _, err := (Carrier{}).Listen(carrier.ListenConfig{Sockets: carriertest.SystemSockets(), Addr: "0.0.0.0:0"}); err == nil {
		t.Error("it listened in the open")
	}
}
