package cli

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/host/metrics"
)

// monitoring is where a role serves its metrics and health.
type monitoring struct {
	private, public string
	monitors        []netip.Addr // who may connect to public
}

func (m *monitoring) declare(fs *Flags) {
	// Shows the role's health and counts. Off, since it opens a port with no password; set it, on a private address, wherever
	// something monitors the role. Gain not measured; journal 421.
	fs.Address(&m.private, "metrics", "serve /metrics and /healthz on this private `ADDR`")
	// Lets another machine scrape. Off until someone names that machine, which "join" does from the inventory; journal 3081.
	fs.Address(&m.public, "monitor-listen", "serve them on this `ADDR` too, but only to --monitor")
	fs.Func("monitor", "the `IP` addresses, with commas between, of the machines that may use --monitor-listen", func(s string) error {
		for text := range strings.SplitSeq(s, ",") {
			ip, err := netip.ParseAddr(strings.TrimSpace(text))
			if err != nil {
				return Usagef("write IP addresses, with commas between")
			}
			m.monitors = append(m.monitors, ip.Unmap())
		}
		return nil
	})
}

// serve serves a role's metrics until stop is called.
func (m *monitoring) serve(role string, r *metrics.Registry) (stop func() error, _ error) {
	if (m.public == "") != (m.monitors == nil) {
		return nil, Usagef("give both --monitor and --monitor-listen, or neither")
	}
	server := &http.Server{Handler: r.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	if m.private+m.public != "" {
		r.PublishProcess()
		r.ExactFunc("build_info", "Always 1.", func() float64 { return 1 }, "role", role, "version", Version())
	}
	for flag, addr := range map[string]string{"metrics": m.private, "monitor-listen": m.public} {
		if addr == "" {
			continue
		}
		ln, err := net.Listen("tcp", addr)
		if err != nil {
			server.Close()
			return nil, fmt.Errorf("cannot serve metrics; choose another address with --%s: %w", flag, err)
		}
		if flag == "monitor-listen" {
			ln = onlyFrom{ln, m.monitors}
		}
		go server.Serve(ln)
	}
	return server.Close, nil
}

// onlyFrom closes the connections of all other addresses, unread.
type onlyFrom struct {
	net.Listener
	allowed []netip.Addr
}

func (l onlyFrom) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || slices.Contains(l.allowed, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()) {
			return conn, err
		}
		conn.Close()
	}
}
