// Package mobile is the client for Android and iOS, in the types that gomobile can bind:
//
//	gomobile bind -target android example.com/hopscotch/mobile
//
// It runs a client and its proxy, which speaks SOCKS5 (with UDP) and HTTP on loopback. The app points
// a web view at that, or gives [StartVPN] the TUN interface of its VPN service, to carry every app.
//
// Its bindings are generated in a test, but it has never been built for a phone's app or run on one.
package mobile

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/progress"
	"example.com/hopscotch/internal/proxy"
)

// Config configures a Client.
type Config struct {
	// Link is a network's link, an invitation or a private relay's link. It is needed until the Client has
	// once connected. After a private relay's, the Client uses only that relay until it is given another kind.
	Link string
	// Dir keeps the identity. It must be private to the app.
	Dir string
	// Port is the proxy's, on 127.0.0.1. Zero picks a free one.
	Port int
	// Direct lists domains and networks to reach without the tunnel, separated by commas or white space.
	// It is for sites that refuse foreign addresses, and is empty because each then sees the user's own. Gain not measured;
	// journal 430.
	Direct string
	// OverDNS is the IP address of the phone's resolver, through which to ask for a relay if all else fails. It is empty because that
	// then learns that the user runs Hopscotch. Set it only if they agree, after Status.OfferDNS. Journal 992.
	OverDNS string
	// WithoutTLS lets a relay be dialled without TLS, which passes a border that stops that. It is off because a border that watches then
	// learns the relay, and that the user runs Hopscotch. Set it only if they agree, after Status.OfferWithoutTLS. Journal 4252.
	WithoutTLS bool
}

// Status is what a person should be told. It holds no address and no secret.
type Status struct {
	Phase      string  // one of package client's phases, such as "solving" or "connected"; after Stop, "stopped"
	Text       string  // the same in English, with the reason for any wait
	Warnings   string  // in English, one to a line; usually empty
	PuzzleDone float64 // from 0 to 1, while solving
	Spares     int     // vouchers
	Dormant    bool    // connected, but silent until the proxy is next used
	OfferDNS   bool    // nothing but Config.OverDNS is left to try

	OfferWithoutTLS bool // Config.WithoutTLS might help
}

// A Listener is told of changes, one at a time and not on the app's main thread. If it
// is slow it misses some, but never the latest. The last says "stopped", and may come after Stop has returned. It may call the Client's methods.
type Listener interface {
	OnStatus(*Status)
}

// A Client is a running client and its proxy. It is safe for concurrent use.
type Client struct {
	inner    *client.Client
	port     int
	password string
	stop     func()
	lostVPN  atomic.Bool
	stopped  atomic.Bool
	inviting sync.Mutex // held by Invite, which saves the wallet
}

// Start returns once the proxy is listening, and connects in the background. The listener may be nil.
func Start(cfg *Config, listener Listener) (*Client, error) {
	return start(cfg, listener, new(host.Host), nil)
}

// start also serves tun, unless that is nil.
func start(cfg *Config, listener Listener, h *host.Host, tun device.TUN) (*Client, error) {
	if cfg == nil || cfg.Dir == "" {
		return nil, errors.New("a client needs a directory")
	}
	var direct proxy.Direct
	if err := errors.Join(direct.Add(cfg.Direct), os.MkdirAll(cfg.Dir, 0o700)); err != nil {
		return nil, err
	}
	resolver, err := resolverAt(h, cfg.OverDNS)
	if err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(cfg.Dir, "lock"))
	if locked, err := lock.TryLock(); !locked {
		return nil, errors.Join(errors.New("cannot lock the directory: is another client using it?"), err)
	}
	changed := make(chan struct{}, 1)
	sockets := h.Sockets()
	inner, err := client.New(client.Config{
		Link: cfg.Link, Store: client.Dir(cfg.Dir), OverDNS: resolver, WithoutTLS: cfg.WithoutTLS, OnStatus: func(client.Status) { host.Wake(changed) },
		Dial: sockets.DialTCP, DialUDP: sockets.DialUDP, ListenUDP: sockets.ListenUDP, LookupIP: h.LookupNetIP, DialsDirectly: h.Proxy == nil, DialsByProxy: h.Proxy != nil, OnlyIPv4: h.HasOnlyIPv4,
	})
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	ln, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", cfg.Port))
	if err != nil {
		return nil, errors.Join(err, inner.Close(), lock.Unlock())
	}

	c := &Client{inner: inner, port: ln.Addr().(*net.TCPAddr).Port, password: rand.Text()}
	server := proxy.Proxy{Dial: direct.Route(h, inner.DialContext), Password: c.password}
	server.Obstacle = func() string { return inner.Status().Obstacle }
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { server.Serve(ctx, ln) })
	running.Go(func() { inner.Connect(ctx) })
	if tun != nil {
		running.Go(func() {
			if err := device.Serve(ctx, tun, device.Config{Tunnel: inner.DialContext, Direct: &direct, Host: h, NameServers: h.VPN.NameServers}); err != nil {
				c.lostVPN.Store(true)
				host.Wake(changed)
			}
		})
	}
	c.stop = sync.OnceFunc(func() {
		c.stopped.Store(true)
		cancel()
		running.Wait()
		inner.Close()
		c.inviting.Lock()
		defer c.inviting.Unlock()
		lock.Unlock()
	})
	if listener != nil {
		go c.notify(ctx, changed, listener) // Stop does not wait for it, since the listener may call Stop.
	}
	return c, nil
}

func (c *Client) notify(ctx context.Context, changed <-chan struct{}, listener Listener) {
	for {
		status := c.Status()
		listener.OnStatus(status)
		if status.Phase == string(progress.Stopped) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Port returns the proxy's port.
func (c *Client) Port() int { return c.port }

// Password returns the proxy's password, which goes with any user name and is new at each
// Start. Without one, any app on the phone could use the tunnel, and report where it comes out.
func (c *Client) Password() string { return c.password }

// Status returns what the Client is doing.
func (c *Client) Status() *Status {
	s := c.inner.Status()
	if c.stopped.Load() { // only now, since Stop may have begun meanwhile
		s = client.Status{Phase: progress.Stopped, Spares: s.Spares, SaveError: s.SaveError}
	}
	text, warnings := progress.Words(s, time.Now())
	if c.lostVPN.Load() && s.Phase != progress.Stopped {
		warnings = append(warnings, "The VPN's interface has failed, so apps are no longer carried. Start it again.")
	}
	return &Status{
		Phase: string(s.Phase), Text: text, Warnings: strings.Join(warnings, "\n"),
		PuzzleDone: s.PuzzleDone, Spares: s.Spares, Dormant: s.Dormant, OfferDNS: s.OfferDNS, OfferWithoutTLS: s.OfferWithoutTLS,
	}
}

// Invite returns a link that lets one friend connect without a puzzle. It gives away a spare voucher,
// and waits for a puzzle if it has earned none since Start, so do not call it on the main thread. Stop ends that wait.
// Effort is 1, or while a flood of puzzles keeps newcomers waiting 16, 64 or 256.
func (c *Client) Invite(effort int) (string, error) {
	c.inviting.Lock()
	defer c.inviting.Unlock()
	return c.inner.Invite(context.Background(), effort)
}

// LastInvitation returns the link that Invite last returned, or "" if that was over a day ago.
// Use it if the app may have been killed before it showed that.
func (c *Client) LastInvitation() string { return c.inner.LastInvitation() }

// NetworkChanged should be called when the phone comes online or changes networks.
// The Client then reconnects at once, and open connections continue.
func (c *Client) NetworkChanged() { c.inner.NetworkChanged() }

// RoutesChanged should be called instead if the phone keeps its network, and only its route for IPv4 or for IPv6 has changed.
func (c *Client) RoutesChanged(ipv4, ipv6 bool) { c.inner.RoutesChanged(ipv4, ipv6) }

// SetCharging says whether the phone is charging, as is assumed at first. While it is not, the
// Client begins a puzzle only if someone is waiting for it, or if it has no spare voucher.
func (c *Client) SetCharging(charging bool) { c.inner.SetOnBattery(!charging) }

// Stop closes the proxy, the tunnel and every connection. The directory may then be used again.
func (c *Client) Stop() { c.stop() }

// resolverAt returns nil if there is no address.
func resolverAt(h *host.Host, ip string) (*net.Resolver, error) {
	if ip == "" {
		return nil, nil
	} else if _, err := netip.ParseAddr(ip); err != nil {
		return nil, errors.New("OverDNS must be an IP address")
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return h.DialNameServer(ctx, network, net.JoinHostPort(ip, "53"))
	}}, nil
}
