package browse

import (
	"context"
	"crypto/rand"
	"fmt"
	"html"
	"net"
	"net/http"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/statuspage"
)

// A startPage is a window's first, and tests it. A rule on the machine can override any of a browser's settings, and a
// new version may drop one. So the page is at a loopback address which the proxy leads elsewhere: a browser that
// arrives at the address itself has gone around the proxy, and has sent nothing out of the machine by doing so.
type startPage struct {
	path            string
	direct, proxied net.Listener
	server          *http.Server
	shown, bypassed chan struct{}
}

func newStartPage(l phrase.Language) (*startPage, error) {
	direct, err := listen()
	if err != nil {
		return nil, err
	}
	proxied, err := listen()
	if err != nil {
		direct.Close()
		return nil, err
	}
	s := &startPage{path: "/" + rand.Text(), direct: direct, proxied: proxied, shown: make(chan struct{}, 1), bypassed: make(chan struct{}, 1)}
	s.server = statuspage.Quiet(s.path, func(w http.ResponseWriter, r *http.Request) { s.serve(w, r, l) }, direct, proxied)
	return s, nil
}

func (s *startPage) close()      { s.server.Close() }
func (s *startPage) url() string { return "http://" + s.direct.Addr().String() + s.path }

// before returns dial, with the way to the page added.
func (s *startPage) before(dial proxy.DialFunc) proxy.DialFunc {
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		if network == "tcp" && target == s.direct.Addr().String() {
			return new(net.Dialer).DialContext(ctx, network, s.proxied.Addr().String())
		}
		return dial(ctx, network, target)
	}
}

func (s *startPage) serve(w http.ResponseWriter, r *http.Request, l phrase.Language) {
	arrivedAt := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	if arrivedAt.String() != s.proxied.Addr().String() || r.URL.Query().Has("calls") {
		host.Wake(s.bypassed)
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	fmt.Fprintf(w, startHTML, l.Tag, l.Direction(),
		html.EscapeString(l.Say("This window goes through Hopscotch.")),
		html.EscapeString(l.Say("Type an address in the bar above. Your other browser windows are not protected.")),
		html.EscapeString(l.Say("This one forgets your history and logins when it closes. Files that you download stay on this computer.")),
		html.EscapeString(l.Say("Sites do not see your address, but may still recognise you, above all if you log in.")))
	host.Wake(s.shown)
}

// The script sets up a call to nobody. If the browser offers any address for it, a site could read that too.
const startHTML = `<!doctype html><html lang="%s" dir="%s"><meta name="viewport" content="width=device-width"><title>Hopscotch</title>
<link rel="icon" href="data:,">
<body style="color-scheme: light; font: 18px/1.5 system-ui, sans-serif; max-width: 40rem; margin: 4rem auto; padding: 0 1.5rem; border-inline-start: .4rem solid #2a9d5c">
<h1>%s</h1><p>%s<p>%s<p>%s
<script>
if (window.RTCPeerConnection) {
	window.call = new RTCPeerConnection();
	call.onicecandidate = event => event.candidate?.candidate && fetch("?calls");
	call.createDataChannel("");
	call.setLocalDescription();
}
</script>`
