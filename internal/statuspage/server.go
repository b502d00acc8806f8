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
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/net/netutil"

	"example.com/hopscotch/internal/host"
)

// maxConns keeps other programs on the machine from using up the process's sockets.
const maxConns = 32

func addressFile(dir string) string { return filepath.Join(dir, "status-page") }

// URL returns the address of the page that is, or was last, served for dir. It is "" if there is none.
func URL(dir string) string {
	text, _ := os.ReadFile(addressFile(dir))
	return string(text)
}

// Forget removes the saved address, so that [URL] does not name a page that is no longer served.
func Forget(dir string) { os.Remove(addressFile(dir)) }

// Serve serves the page that current returns, until the result is closed. Its address
// stays the same from one run to the next, unless something else has taken the port.
func Serve(dir string, current func() Page) (io.Closer, error) {
	ln, path, err := listen(dir)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler:     handler{path, current},
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 32 << 10,
		ErrorLog: log.New(io.Discard, "", 0), DisableGeneralOptionsHandler: true,
	}
	go server.Serve(netutil.LimitListener(ln, maxConns))
	return server, nil
}

// listen opens the saved address, or else chooses and saves a new one.
func listen(dir string) (ln net.Listener, path string, err error) {
	if saved, err := url.Parse(URL(dir)); err == nil && saved.Port() != "" && len(saved.Path) > 1 {
		if ln, err := net.Listen("tcp", "127.0.0.1:"+saved.Port()); err == nil {
			return ln, saved.Path, nil
		}
	}
	// The secret changes too, since an open tab may have sent it to whatever took the port.
	Forget(dir)
	if ln, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, "", err
	}
	path = "/" + rand.Text()
	if err := host.WriteFile(addressFile(dir), []byte("http://"+ln.Addr().String()+path), 0o600); err != nil {
		ln.Close()
		return nil, "", err
	}
	return ln, path, nil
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
