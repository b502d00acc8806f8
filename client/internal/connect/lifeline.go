package connect

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/lifelinehttp"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
)

// A pass is fetched after a random time, so that a wave's requests for relays go first. The
// longest is firstPassWait for a client that has none. It doubles with each failure, up to passWait.
const firstPassWait, passWait = 2 * time.Second, 40 * time.Second

var errNoLifeline = errors.New("the network has no lifeline, or this client has no pass")

// hasLifeline reports whether dialLifeline could succeed. It leaves the pass's age for
// the lifeline to judge, since this machine's date may be wrong. The lock must be held.
func (c *Client) hasLifeline() bool {
	return c.mayHavePass() && c.wallet.Pass != nil && len(c.servers.Network().Roster().Lifelines) > 0
}

func (c *Client) otherLifelines() int {
	if !c.hasLifeline() {
		return 0
	}
	return len(c.servers.Network().Roster().Lifelines) - 1
}

// mayHavePass reports whether the network has a use for one: a lifeline, or relays behind NAT.
func (c *Client) mayHavePass() bool {
	if c.servers == nil || c.wallet.Private {
		return false
	}
	roster := c.servers.Network().Roster()
	return len(roster.Lifelines)+len(roster.STUN) > 0
}

// keepPasses fetches each week's pass until the client is closed.
func (c *Client) keepPasses() {
	for wait := firstPassWait; c.await(c.ctx, c.wantsPass) == nil; {
		if c.snapshot().Pass != nil {
			wait = passWait
		}
		if !host.Sleep(c.ctx, wait/2+rand.N(wait/2)) || c.await(c.ctx, c.wantsPass) != nil {
			return
		}
		wait = min(2*wait, passWait)
		if id := c.snapshot().Identity; id != nil {
			if held, err := c.servers.Pass(c.ctx, id.Seed, id.Home); err == nil {
				c.update(func() { c.wallet.Pass = held })
				c.save()
			}
		}
	}
}

// wantsPass reports whether to ask for one now. A client that has one renews it only through
// its tunnel, where the border does not see that. The lock must be held.
func (c *Client) wantsPass() bool {
	switch held := c.wallet.Pass; {
	case !c.mayHavePass() || c.wallet.Identity == nil:
		return false
	case held == nil:
		return !c.view.Dormant
	default:
		return held.Stale(c.servers.Network().Params(), c.servers.Epoch(), c.clock.Now()) && c.onRelay()
	}
}

// dialLifeline opens a connection to a portal through a lifeline. Attempts count from 1, and go in turn to
// each that has not asked to be left alone. The error is a [*tunnel.FullError] if the lifeline gave a reason.
// It calls opened once a front has shaken hands.
func (c *Client) dialLifeline(ctx context.Context, attempt int, opened func()) (*tunnel.Conn, error) {
	roster, held := c.servers.Network().Roster(), c.snapshot().Pass
	if held == nil || len(roster.Lifelines) == 0 {
		return nil, errNoLifeline
	}
	listed, wait := c.willingLifelines(inOrderOf(held, roster.Lifelines))
	if len(listed) == 0 {
		return nil, tunnel.Full(wait, lifelinehttp.ErrBusy.Error())
	}
	lifeline := listed[(attempt-1)%len(listed)]
	var conn *tunnel.Conn
	var err error = lifelinehttp.ErrNoPortal
	for _, portal := range c.portalsToCall(roster, attempt > len(roster.Lifelines)) {
		if conn, err = c.call(ctx, lifeline, held, portal, opened); !errors.Is(err, lifelinehttp.ErrNoPortal) {
			break
		}
	}
	refusal, _ := errors.AsType[lifelinehttp.Refusal](err)
	if errors.Is(err, tunnel.ErrRelayFull) {
		refusal = lifelinehttp.ErrBusy
	}
	switch {
	case refusal == 0:
		return conn, err
	case attempt%len(listed) != 0: // Another has yet to be tried.
		wait = 0
	case refusal.Lasts() && len(listed) == len(roster.Lifelines):
		wait = time.Minute
	default:
		wait = time.Second
	}
	return nil, tunnel.Full(wait, refusal.Error())
}

// inOrderOf returns the lifelines in an order that a pass keeps, so that few see one person. Each pass has
// its own. If all went on to the next in the roster, one that failed in a wave would double the load of that.
func inOrderOf(held *pass.Held, listed []record.Lifeline) []record.Lifeline {
	listed = slices.Clone(listed)
	draw := rand.New(rand.NewChaCha8(held.Secret.Derive("lifelines")))
	draw.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
	return listed
}

// willingLifelines returns those that may be called now. If there are none, it says when there will be one.
func (c *Client) willingLifelines(listed []record.Lifeline) (willing []record.Lifeline, wait time.Duration) {
	wait = time.Minute
	for _, l := range listed {
		left := c.hintOf(l).Left()
		if left == 0 {
			willing = append(willing, l)
		}
		wait = min(wait, left)
	}
	return willing, wait
}

func (c *Client) hintOf(l record.Lifeline) *lifelinehttp.Hint {
	hint, _ := c.lifelineHints.LoadOrStore(l.Key, new(lifelinehttp.Hint))
	return hint.(*lifelinehttp.Hint)
}

// portalsToCall returns the portal that has the client's session, or else any of its relay's operator, who
// already sees where it goes. If there is none, or with others, one of another operator follows. The
// client draws that one itself, or a lifeline could send everyone to a portal that it colludes with.
func (c *Client) portalsToCall(roster *record.Roster, others bool) (portals []record.Portal) {
	own, _ := c.tunnel.Portal()
	if relays := c.snapshot().Relays; own == (record.Portal{}) && len(relays) > 0 {
		own.Operator = relays[0].Operator
	}
	rest := slices.DeleteFunc(slices.Clone(roster.Portals), func(p record.Portal) bool { return p.Operator == own.Operator })
	if len(rest) < len(roster.Portals) {
		portals = append(portals, own)
	}
	if len(rest) > 0 && (others || len(portals) == 0) {
		draw := c.snapshot().Pass.Secret.Derive("other portal")
		portals = append(portals, rest[binary.BigEndian.Uint64(draw[:])%uint64(len(rest))])
	}
	return portals
}

func (c *Client) call(ctx context.Context, lifeline record.Lifeline, held *pass.Held, to record.Portal, opened func()) (*tunnel.Conn, error) {
	network := c.servers.Network()
	call, key, err := held.Call(network.ID(), lifeline.Box, to)
	if err != nil {
		return nil, err
	}
	// Its bytes may be the only sign that the line works, if the gateways are blocked.
	front, began := gatewayhttp.NewLifeline(lifeline.Front, c.servers.Line().Dial, c.experience), time.Now()
	front.SetPassed(network.Params().Start(uint32(held.Week) * pass.WeekEpochs))
	if last := c.lastLifeline.Swap(front); last != nil && c.tunnel.Status().State == tunnel.Late {
		last.NoteStall()
	}
	if err := front.Connect(ctx); err != nil {
		front.Close()
		if _, busy := errors.AsType[*gatewayhttp.BusyError](err); busy {
			err = lifelinehttp.ErrBusy
		}
		return nil, tunnel.WithoutAddress(err)
	}
	opened()
	return c.tunnel.DialOver(ctx, func(first []byte) (net.Conn, error) {
		stream, err := lifelinehttp.Open(ctx, lifelinehttp.Heeding(lifelinehttp.Tagging(front, key), c.hintOf(lifeline)), call, first)
		if err != nil {
			front.Close()
			return nil, err
		}
		stream.OnLeft = func(mb int) { c.update(func() { c.lifelineMB = mb }) }
		c.wg.Go(func() { stream.Run(c.ctx) })
		return stream, nil
	}, to.Operator, time.Since(began))
}
