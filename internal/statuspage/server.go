// Package statuspage serves one read-only web page about a running client or relay, to
// browsers on the same machine. The page has no script, and loads nothing from elsewhere.
//
// It trusts whoever can read the process's directory, where the page's address is kept.
// That address ends in a secret, so other users of the machine and the web sites that a
// browser visits can neither read the page nor learn what serves it.
package statuspage

import (
	"crypto/rand"
	"crypto/subtle"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"example.com/hopscotch/internal/host"
)

// maxConns keeps other programs on the machine from using up the process's sockets.
const maxConns = 32

func addressFile(dir string) string { return filepath.Join(dir, "status-page") }

// URL returns the address of the page of the process that runs in dir, or "" if it has none.
func URL(dir string) string {
	text, _ := os.ReadFile(addressFile(dir))
	return string(text)
}

// Serve serves the page that current returns, at a new address, until stop is called.
// If it cannot, it logs why: the process carries on without a page.
func Serve(dir string, current func() Page) (stop func()) {
	os.Remove(addressFile(dir))
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		slog.Warn("cannot serve the status page", "err", err)
		return func() {}
	}
	h := handler{"/" + rand.Text(), current}
	if err := host.WriteFile(addressFile(dir), []byte("http://"+ln.Addr().String()+h.path), 0o600); err != nil {
		slog.Warn("cannot save the status page's address", "err", err)
	}
	server := &http.Server{Handler: h, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, DisableGeneralOptionsHandler: true}
	server.SetKeepAlivesEnabled(false) // A browser would lend the connection to a site's next request.
	go server.Serve(quietListener{netutil.LimitListener(ln, maxConns), "GET " + h.path})
	return func() { server.Close() }
}

// A quietListener's connections are never written to, unless they begin with a request for the secret path.
// Package http would answer one that it cannot parse before any handler saw it, and so show what listens here.
type quietListener struct {
	net.Listener
	opening string
}

func (l quietListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &quietConn{Conn: conn, opening: l.opening}, nil
}

type quietConn struct {
	net.Conn
	opening string
	first   []byte // what has been read, up to the length of opening
	invited atomic.Bool
}

func (c *quietConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.first = append(c.first, p[:min(n, len(c.opening)-len(c.first))]...)
	c.invited.Store(subtle.ConstantTimeCompare(c.first, []byte(c.opening)) == 1)
	return n, err
}

func (c *quietConn) Write(p []byte) (int, error) {
	if !c.invited.Load() {
		c.Close()
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

type handler struct {
	path    string
	current func() Page
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	knowsSecret := subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(h.path)) == 1
	if !knowsSecret || !isLoopback(r.Host) || r.Method != http.MethodGet {
		panic(http.ErrAbortHandler) // It hangs up, so a web site's request fails as it would at a closed port.
	}
	header := w.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	header.Set("Refresh", "10")
	h.current().render(w)
}

// isLoopback reports whether a Host header names this machine. A site that has pointed its
// own name here (DNS rebinding) sends that name. Any port will do, so that ssh can forward it.
func isLoopback(hostHeader string) bool {
	name := (&url.URL{Host: hostHeader}).Hostname()
	ip, _ := netip.ParseAddr(name)
	return name == "localhost" || ip.IsLoopback()
}
