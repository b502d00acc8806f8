// Package statuspage serves one web page about a running client or relay, to
// browsers on the same machine. The page loads nothing from elsewhere. Its one script keeps it up to date, and it works without.
//
// It trusts whoever can read the process's directory, where the page's address is kept.
// That address ends in a secret, so other users of the machine and the web sites that a
// browser visits can neither read the page, press its buttons, nor learn what serves it.
package statuspage

import (
	"bytes"
	"context"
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
	"example.com/hopscotch/internal/phrase"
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
// Press, if not nil, is given each button's form. If Serve fails it logs why: the process carries on without a page.
func Serve(dir string, current func(phrase.Language) Page, press func(url.Values)) (stop func()) {
	os.Remove(addressFile(dir))
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		slog.Warn("cannot serve the status page", "err", err)
		return func() {}
	}
	h := handler{"/" + rand.Text(), rand.Text(), current, press}
	if err := host.WriteFile(addressFile(dir), []byte("http://"+ln.Addr().String()+h.path), 0o600); err != nil {
		slog.Warn("cannot save the status page's address", "err", err)
	}
	server := Quiet(h.path, h.serve, ln)
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second) // for the answer to a button that stops the process
		defer cancel()
		server.Shutdown(ctx)
		server.Close()
	}
}

// Quiet starts a server that answers only at a secret path, and at a loopback name. It hangs up on any other request,
// so a web site's fails as it would at a closed port.
func Quiet(path string, serve http.HandlerFunc, listeners ...net.Listener) *http.Server {
	server := &http.Server{ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, DisableGeneralOptionsHandler: true}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(path)) != 1 || !isLoopback(r.Host) {
			panic(http.ErrAbortHandler)
		}
		serve(w, r)
	})
	server.SetKeepAlivesEnabled(false) // A browser would lend the connection to a site's next request.
	for _, ln := range listeners {
		go server.Serve(quietListener{netutil.LimitListener(ln, maxConns), path})
	}
	return server
}

// A quietListener's connections are never written to, unless they begin with a request for the secret path.
// Package http would answer one that it cannot parse before any handler saw it, and so show what listens here.
type quietListener struct {
	net.Listener
	path string
}

func (l quietListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &quietConn{Conn: conn, path: l.path}, nil
}

type quietConn struct {
	net.Conn
	path    string
	first   []byte // what has been read, as far as the path can reach
	invited atomic.Bool
}

func (c *quietConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.first = append(c.first, p[:min(n, len("POST "+c.path)-len(c.first))]...)
	_, target, _ := bytes.Cut(c.first, []byte(" "))
	c.invited.Store(subtle.ConstantTimeCompare(target[:min(len(target), len(c.path))], []byte(c.path)) == 1)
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
	run     string // see [Page.render]
	current func(phrase.Language) Page
	press   func(url.Values)
}

func (h handler) serve(w http.ResponseWriter, r *http.Request) {
	pressed := r.Method == http.MethodPost && h.press != nil && new(http.CrossOriginProtection).Check(r) == nil
	if r.Method != http.MethodGet && !pressed {
		panic(http.ErrAbortHandler)
	}
	header := w.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", policy)
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "same-origin") // With none, an older browser would not name its own origin either.
	header.Set("Cache-Control", "no-store")
	language := phrase.Choose(r.URL.Query().Get("lang"), r.Header.Get("Accept-Language"))
	tooLong := pressed && r.ParseForm() != nil
	if pressed && !tooLong {
		h.press(r.PostForm)
	}
	page := h.current(language)
	switch {
	case tooLong:
		page.Error = language.Say("That is too long to be a link. Paste only the link.")
		w.WriteHeader(http.StatusBadRequest)
	case pressed && len(page.Buttons)+len(page.Sections) > 0: // so that reloading presses nothing. A page without any is the last.
		http.Redirect(w, r, r.URL.RequestURI(), http.StatusSeeOther)
		return
	}
	page.render(w, h.run)
}

// isLoopback reports whether a Host header names this machine. A site that has pointed its
// own name here (DNS rebinding) sends that name. Any port will do, so that ssh can forward it.
func isLoopback(hostHeader string) bool {
	name := (&url.URL{Host: hostHeader}).Hostname()
	ip, _ := netip.ParseAddr(name)
	return name == "localhost" || ip.IsLoopback()
}
