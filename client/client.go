// Package client connects an application to the internet through a Hopscotch
// network. It solves a puzzle for an identity, finds a relay, and moves to another when that
// one dies or is blocked; open connections survive the move, unless their portal restarts or two minutes pass.
//
// It trusts its Store, and the link or network file to name the right network.
// It verifies everything else, and does not depend on the device's clock, with one exception.
// Until it has heard the network's time, it refuses a front's certificate that has expired by the device's date.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// Config configures a Client.
type Config struct {
	// Link is a hopscotch:// link, an invitation from Invite, or a private relay's link. It is needed
	// until Store holds an identity. After a private relay's link the Client uses only that
	// relay, until it is given a link of another kind.
	Link string
	// Store keeps the identity. Only one connecting Client may use it at a time.
	Store Store

	// PuzzleCap is the most time to spend on puzzles in a day. They get harder while
	// new relays keep being blocked. Zero means four hours.
	PuzzleCap time.Duration

	// OverDNS, if not nil, carries requests to the gateways while every front fails. Its server then learns that the
	// user runs Hopscotch, and may be the censor's. So set it only if they have agreed to that: see Status.OfferDNS.
	// It should have PreferGo, since some systems' resolvers alter binary records.
	OverDNS *net.Resolver
	// WithoutTLS lets the client dial a relay without TLS, if TLS to it gets nowhere. A border that watches can then tell that the user
	// runs Hopscotch, and that the address is a relay, which others share. So set it only if they have agreed: see Status.OfferWithoutTLS.
	WithoutTLS bool

	// OnStatus, if not nil, is called for each change, in order. It must not block.
	OnStatus func(Status)
	// Dial, if not nil, opens the TCP connections to gateways and relays: for
	// example from sockets that bypass a VPN. Without it, none is opened while "hopscotch connect --tun" runs.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// DialUDP does the same for relays on UDP. With Dial and without this, the
	// client sends no UDP, and those relays are of no use to it.
	DialUDP func(ctx context.Context, addr string) (net.Conn, error)
	// ListenUDP likewise opens the unconnected sockets by which relays behind NAT are reached.
	// LookupIP, which is that of a [net.Resolver], finds the STUN servers for those.
	ListenUDP func(addr string) (net.PacketConn, error)
	LookupIP  func(ctx context.Context, network, name string) ([]netip.Addr, error)
	// DialsDirectly says that Dial uses no proxy, and finds names as LookupIP does. When a front fails at
	// one address, the Client then looks up its others. Leave it unset if your line's resolver must not see fronts' names.
	DialsDirectly bool
	// DialsByProxy says that Dial uses one. Its success is then not taken to show that a relay's address answers.
	DialsByProxy bool
	// OnlyIPv4, if set, reports whether Dial now cannot reach IPv6. The Client then buys
	// no relay that needs it. It must not block. Without Dial, the system's routes tell.
	// With Dial and without this, it buys such a relay only if Dial has connected over IPv6.
	OnlyIPv4 func() bool
	// Now, if not nil, replaces the device's clock.
	Now func() time.Time
}

// Status is what a person should be told about a Client. See the Phase constants.
type Status = connect.Status

// A Phase is what a Client is busy with.
type Phase = machine.Phase

const (
	Idle       = machine.Idle       // it has not been asked to connect, or is closed
	Starting   = machine.Starting   // fetching the network's description
	Solving    = machine.Solving    // see Status.PuzzleDone and Status.PuzzleLeft
	Joining    = machine.Joining    // getting its first relay
	Connecting = machine.Connecting // trying its relays
	Checking   = machine.Checking   // its relays are silent, and it is asking why; with a Reason if all else is silent too
	Moving     = machine.Moving     // getting another relay; see Status.Reason
	Waiting    = machine.Waiting    // see Status.Reason and Status.RetryAt
	Connected  = machine.Connected
)

// A LinkFault is what is wrong with Config.Link. The Client does not use the
// gateway concerned, and the user should be warned. While the known gateways
// are blocked, a true link can have a fault until its own gateway has answered.
// If the fault then goes, take the warning back.
type LinkFault = discover.LinkFault

// LinkUnlisted says that it names a server that is not in the client's list. It may be old, forged, or newer than that list.
const LinkUnlisted = discover.LinkUnlisted

// An InvitationFault is why the invitation in Config.Link bought nothing. The Client
// then solves a puzzle, as if it had none, and the user should be told.
type InvitationFault = connect.InvitationFault

const (
	InvitationUsed    = connect.InvitationUsed    // somebody else was first
	InvitationInvalid = connect.InvitationInvalid // it has expired, or the council never signed it
)

// A LineFault is a way in which the user's internet connection (their line) seems to
// interfere with all relays. Another connection may work better, so they should be told.
type LineFault = machine.LineFault

const (
	LineFrozen   = machine.LineFrozen   // connections go silent after some kilobytes; the Client resumes them, slowly
	LineFiltered = machine.LineFiltered // one fresh relay after another is silent; the Client tries others only now and then
)

// A RetryError says that a lookup may work if it is tried again after a while.
type RetryError = discover.RetryError

var (
	// ErrClosed is returned by a Client that has been closed.
	ErrClosed = connect.ErrClosed
	// ErrNoIdentity is returned by Lookup until the Client has once connected.
	ErrNoIdentity = connect.ErrNoIdentity
)

// A Client is one user of a network. It is safe for concurrent use.
type Client struct{ inner *connect.Client }

// New returns a Client, which must be closed. It does not use the network yet.
func New(cfg Config) (*Client, error) {
	inner, err := cfg.parse()
	if err != nil {
		return nil, err
	}
	c, err := connect.New(inner)
	if err != nil {
		return nil, err
	}
	return &Client{c}, nil
}

// A Finding is the outcome of one step towards getting online. It has no name, address or secret.
type Finding = discover.Finding

// Examine tries each step that a Client would take, and reports on it. It spends and saves nothing. It
// returns whether a relay works or, failing that, whether one could be asked for.
func Examine(ctx context.Context, cfg Config, report func(Finding)) (bool, error) {
	inner, err := cfg.parse()
	if err != nil {
		return false, err
	}
	return connect.Examine(ctx, inner, report)
}

func (cfg Config) parse() (connect.Config, error) {
	if cfg.Store == nil {
		return connect.Config{}, errors.New("a client needs a Store: try client.Dir")
	}
	inner := connect.Config{Store: cfg.Store, PuzzleCap: cfg.PuzzleCap, OnStatus: cfg.OnStatus, Proxied: cfg.DialsByProxy, WithoutTLS: cfg.WithoutTLS, Host: &host.Host{DialFunc: cfg.Dial, DialUDPFunc: cfg.DialUDP, ListenUDPFunc: cfg.ListenUDP, LookupFunc: cfg.LookupIP, OnlyIPv4Func: cfg.OnlyIPv4, NowFunc: cfg.Now}}
	if cfg.Dial == nil {
		inner.Host.Veto = host.RefuseCapture
	}
	if cfg.Dial == nil || cfg.DialsDirectly {
		inner.LookupFront = inner.Host.LookupNetIP
	}
	if cfg.OverDNS != nil {
		inner.OverDNS = cfg.OverDNS.LookupTXT
	}
	if cfg.Link != "" {
		link, err := record.ParseUserLink(cfg.Link)
		if err != nil {
			return inner, err
		}
		inner.Link, inner.Invitation, inner.Private = &link.Link, link.Invitation, link.Private
	}
	return inner, nil
}

// Connect returns once the tunnel is up, which the first time takes a puzzle of
// about half a minute. From then until Close, the Client keeps the tunnel up, except
// while it is dormant: see Status.Dormant. While it has no relay the tunnel may run
// through a lifeline, which is slow: see Status.Lifeline.
func (c *Client) Connect(ctx context.Context) error { return c.inner.Connect(ctx) }

// DialContext connects to addr, a host:port whose name is resolved at the far
// end of the tunnel. It calls Connect, and fits http.Transport.
//
// To save a round trip it does not wait to hear whether addr could be reached:
// that error comes from the first Read. The connection has a CloseWrite method.
//
// If network is "udp" it has none, and each Read and Write is one datagram of 1 to 4,096
// bytes. Datagrams are carried reliably as far as the portal, so a lost packet delays them.
func (c *Client) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	if network == "udp" {
		addr += tunnel.UDPSuffix
	} else if network != "tcp" {
		return nil, fmt.Errorf("the tunnel carries tcp and udp, not %s", network)
	}
	stream, err := c.inner.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	if network == "udp" {
		return tunnel.Datagrams(stream), nil
	}
	return stream, nil
}

// NetworkChanged says that the device has come online, or has changed networks. The Client
// reconnects at once, instead of waiting to find its connection dead. Open connections continue.
func (c *Client) NetworkChanged() { c.inner.NetworkChanged() }

// RoutesChanged is NetworkChanged for a caller that knows whose way out has changed: that of IPv4, that of IPv6, or both.
// If the Client's relay is in neither, its connection stays, and no move is delayed. If one family is carried by the other, name both.
func (c *Client) RoutesChanged(ipv4, ipv6 bool) {
	switch {
	case ipv4 && ipv6:
		c.inner.RoutesChanged(host.BothFamilies)
	case ipv4:
		c.inner.RoutesChanged(host.IPv4)
	case ipv6:
		c.inner.RoutesChanged(host.IPv6)
	}
}

// SetOnBattery says whether the device is running on its battery. While it is, the Client
// keeps one spare voucher, and begins no puzzle for another until it is charging.
func (c *Client) SetOnBattery(on bool) { c.inner.SetOnBattery(on) }

// Invite gives away a spare voucher, as a link with the network's newest gateways. The first
// Client to be given that link connects without a puzzle, and its relay is unknown to all others
// who have seen the link. Only a spare that this Client has earned since it was opened is certainly
// unspent. If there is none, Invite connects and waits for a puzzle, and older spares are kept.
//
// Effort is the least that the voucher is to be worth, in ordinary puzzles. Use 1, or
// while a flood of puzzles keeps newcomers waiting 16, 64 or 256.
func (c *Client) Invite(ctx context.Context, effort int) (link string, err error) {
	invitation, err := c.inner.Invite(ctx, effort)
	if err != nil {
		return "", err
	}
	return invitation.String(), nil
}

// LastInvitation returns the link that Invite last returned, or "" if that was over a day
// ago. It is for when a crash has kept the link from the user, and gives nothing more away.
func (c *Client) LastInvitation() (link string) {
	if invitation := c.inner.LastInvitation(); invitation != nil {
		return invitation.String()
	}
	return ""
}

// A Relay is a verified registration.
type Relay struct {
	Address netip.AddrPort `json:"address"`
	Expires time.Time      `json:"expires"`
}

// A Region is what is registered for a Client in one epoch.
type Region struct {
	Epoch  uint32  `json:"epoch"`
	Relays []Relay `json:"relays"`
}

// Lookup makes one verified lookup. If too few servers answer, or no relay is
// registered, it returns a *RetryError and no relays. While the council is down
// and servers are restarting, that can take half a minute.
func (c *Client) Lookup(ctx context.Context) (Region, error) {
	l, err := c.inner.Lookup(ctx)
	region := Region{Relays: []Relay{}}
	if l.Shard != nil {
		region.Epoch = l.Shard.Epoch().Number()
	}
	for _, relay := range l.Relays {
		region.Relays = append(region.Relays, Relay{relay.Contact().Addr, relay.Expires().UTC()})
	}
	return region, err
}

// Status returns what the Client is doing.
func (c *Client) Status() Status { return c.inner.Status() }

// Close ends the tunnel and every connection in it. It fails if the Store still cannot save.
func (c *Client) Close() error { return c.inner.Close() }
