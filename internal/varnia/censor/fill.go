package censor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/history"
)

// The strategy fill_portal. Its bounds keep it to about one core, and its
// process and the relays' to 20,000 open files each.
const (
	// Through every relay it keeps loadedSessions sessions full of streams. Ten
	// relays' worth is more sockets than a portal may open.
	loadedSessions = 16
	sessionStreams = 256
	// At crowdedRelays relays it also takes every place with a session.
	crowdedRelays = 2
	crowders      = 16 // who dial at once at each of those

	sessionsPerSecond = 400
	streamsPerSecond  = 2000
	// fillRound is the pause before it makes good what was ended or refused.
	fillRound = time.Second
	// fillSources is how many addresses its sessions come from.
	fillSources = 1000
)

// A filler is what the work on all relays has in common.
type filler struct {
	sessions, streams *rate.Limiter
	crowded           atomic.Int32 // relays that have been considered for crowding

	held sync.Map // the set of open sessions
}

func newFiller() *filler {
	return &filler{
		sessions: rate.NewLimiter(sessionsPerSecond, sessionsPerSecond/10),
		streams:  rate.NewLimiter(streamsPerSecond, sessionStreams),
	}
}

// fillKnown fills a portal through somebody else's relay.
func (c *campaign) fillKnown(relay clienttest.Relay) {
	if c.filler.crowded.Add(1) <= crowdedRelays {
		for range crowders {
			c.wg.Go(func() { c.fill(relay, uplink.MaxStreams/crowders, 0) })
		}
	}
	c.fill(relay, loadedSessions, sessionStreams)
}

// fill keeps so many sessions of so many streams open through a relay, until the
// run ends. It heeds no retry hint.
func (c *campaign) fill(relay clienttest.Relay, sessions, streams int) {
	var held []*tunnel.Client
	for ok := c.sleepUntil(c.wake()); ok; ok = c.sleep(fillRound) {
		held = slices.DeleteFunc(held, c.filler.abandonIfDetached)
		for len(held) < sessions && c.filler.sessions.Wait(c.ctx) == nil {
			session, err := c.openSession(relay)
			if err != nil {
				break
			}
			held = append(held, session)
			c.filler.held.Store(session, nil)
		}
		for _, session := range held {
			c.openStreams(session, streams-session.Streams())
		}
	}
	for _, session := range held {
		c.wg.Go(func() { session.Close() })
	}
}

// noteFilling says how much is held as the run ends.
func (c *campaign) noteFilling() {
	if !c.sleepUntil(c.Start.Add(c.Scenario.Duration.Duration - fillRound)) {
		return
	}
	sessions, streams := 0, 0
	for session := range c.filler.held.Range {
		if session := session.(*tunnel.Client); session.Status().State != tunnel.Down {
			sessions, streams = sessions+1, streams+session.Streams()
		}
	}
	c.History.Log(history.Note{Text: fmt.Sprintf("At the end, fill_portal held %d sessions and %d streams.", sessions, streams)})
}

// abandonIfDetached cannot tell the portal, so the session lingers there.
func (f *filler) abandonIfDetached(session *tunnel.Client) bool {
	if session.Status().State != tunnel.Down {
		return false
	}
	session.Close()
	f.held.Delete(session)
	return true
}

func (c *campaign) openSession(relay clienttest.Relay) (*tunnel.Client, error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	conn, err := tunnel.Dial(ctx, dialerAt(c.Source(rand.IntN(fillSources))), routeOf(relay), nil)
	if err != nil {
		return nil, err
	}
	return tunnel.Over(conn), nil
}

// openStreams leaves its streams to the session, which forgets those that are refused.
func (c *campaign) openStreams(session *tunnel.Client, n int) {
	if n <= 0 || c.filler.streams.WaitN(c.ctx, n) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, fillRound)
	defer cancel()
	for range n {
		if _, err := session.Open(ctx, c.Sink.String()); err != nil {
			return
		}
	}
}

func routeOf(relay clienttest.Relay) tunnel.Route {
	return tunnel.RouteTo(relay.Contact, relay.Operator)
}

// dialerAt dials relays from one of the censor's hosts, whose clocks are right.
func dialerAt(h *host.Host) carrier.Dialer {
	return carrier.Dialer{Sockets: h.Sockets(), Now: time.Now, Span: func() timebound.Span { return timebound.Exactly(time.Now()) }}
}
