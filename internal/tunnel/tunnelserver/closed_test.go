package tunnelserver

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// sitesThatNeverClose returns the far end of each connection that the portal makes.
func (c *rawClient) sitesThatNeverClose() chan net.Conn {
	sites := make(chan net.Conn, 8*maxStreams)
	c.server.cfg.Dial = func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		sites <- far
		return halved{near}, nil
	}
	return sites
}

func TestClosedStreamsDoNotCountAgainstTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		sites := c.sitesThatNeverClose()
		const open, all = 250, 3 * maxStreams
		for n := range all {
			if c.send(n, opening); n >= open {
				c.send(n-open, end)
			}
		}
		for n := range maxStreams - open {
			c.send(all+n, opening)
		}
		if want := all + maxStreams - open; len(sites) != want {
			t.Errorf("%d streams of %d were served", len(sites), want)
		}
	})
}

func TestAHalfClosedStreamGetsItsAnswerInAFullSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		sites := c.sitesThatNeverClose()
		c.send(0, opening, end)
		time.Sleep(2 * givesWayAfter)
		for n := range maxStreams {
			c.send(1+n, opening)
		}
		if _, err := (<-sites).Write([]byte("answer")); err != nil {
			t.Error("the answer was lost:", err)
		}
	})
}
