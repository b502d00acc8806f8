package tunnelserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// A rawClient writes its streams' frames itself, in a session whose streams all lead to sites.
type rawClient struct {
	*resumable.Stream
	server *Server
	sites  chan net.Conn

	mu     sync.Mutex
	unsent bytes.Buffer
}

func (c *rawClient) Write(frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent.Write(frames)
	c.Wake()
}

func (c *rawClient) Fill(b []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return copy(b, c.unsent.Next(len(b)))
}

func (*rawClient) FillSparse([]byte) int { return 0 }
func (*rawClient) Receive([]byte) error  { return nil }
func (*rawClient) End(error)             {}

// halved lets a site go on sending after the client's end.
type halved struct{ net.Conn }

func (halved) CloseWrite() error { return nil }

func newRawClient(t *testing.T) *rawClient { return newRawClientWithin(t, 0) }

func newRawClientWithin(t *testing.T, maxBuffered int64) *rawClient {
	c := &rawClient{sites: make(chan net.Conn, maxStreams)}
	c.Stream = resumable.New(c)
	c.server, _ = New(Config{MaxBuffered: maxBuffered, Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		c.sites <- far
		return halved{near}, nil
	}})
	near, far := net.Pipe()
	timing := resumable.TimingOf(carrier.Shape{})
	own := &resumable.Conn{Transport: near, Closer: near, Timing: timing, LateAfter: time.Second}
	c.Connect(t.Context(), resumable.SessionID{}, own)
	go own.Run()
	portals := &resumable.Conn{Transport: far, Closer: far, Timing: timing}
	c.server.readHello(portals, Origin{})
	go portals.Run()
	t.Cleanup(func() { c.Close(); c.server.Close() })
	return c
}

func frame(kind mux.Kind, payload string) []byte {
	return mux.Frame{Kind: kind, Stream: 1, Payload: []byte(payload)}.Append(nil)
}

// charged waits until the portal has counted its buffers.
func (c *rawClient) charged() int64 {
	time.Sleep(3 * chargeInterval)
	return c.server.memory.Held()
}

var (
	opening    = slices.Concat(frame(mux.Open, ""), frame(mux.Data, "\x03a:1"))
	end, reset = frame(mux.End, ""), frame(mux.Close, "")
)

func TestWhatWaitsForASiteIsChargedUntilItIsRead(t *testing.T) {
	const size = 200_000
	for name, last := range map[string][]byte{"it stays open": nil, "the client closes it": slices.Concat(end, reset)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRawClient(t)
				c.Write(slices.Concat(opening, slices.Repeat(frame(mux.Data, "x"), size), last))
				if held := c.charged(); held < size || held > 2*size {
					t.Errorf("%d bytes are charged", held)
				}
				site := <-c.sites
				defer site.Close()
				if io.ReadFull(site, make([]byte, size)); c.charged() != 0 {
					t.Errorf("%d bytes are charged once all are read", c.charged())
				}
			})
		})
	}
}

func TestBytesAfterAStreamsEndEndTheSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		c.Write(slices.Concat(opening, end))
		synctest.Wait()
		if c.Write(frame(mux.Data, string(make([]byte, 200_000)))); c.charged() != 0 || !c.Status().Lost {
			t.Errorf("%d bytes are charged, and the client has %+v", c.charged(), c.Status())
		}
	})
}

func TestAStalledSiteIsNoDeadConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200_000
		c := newRawClient(t)
		c.Write(slices.Concat(opening, frame(mux.Data, string(make([]byte, size)))))
		time.Sleep(time.Hour)
		if _, err := io.CopyN(io.Discard, <-c.sites, size); err != nil || c.Status().Lost || c.Status().Late {
			t.Errorf("the site got %v, and the client has %+v", err, c.Status())
		}
	})
}

func TestAFloodDoesNotWaitForTheNextCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size = 1 << 20, 200_000
		c := newRawClientWithin(t, limit)
		c.charged()
		for i := range uint32(2 * limit / size) {
			open := mux.Frame{Kind: mux.Open, Stream: 2*i + 1}.Append(nil)
			c.Write(mux.Frame{Kind: mux.Data, Stream: 2*i + 1, Payload: append([]byte("\x03a:1"), make([]byte, size)...)}.Append(open))
			synctest.Wait()
		}
		if c.server.Sessions() > 0 { // A client that is still writing may see its connection end before it reads why.
			t.Error("with twice the limit buffered, the session goes on")
		}
	})
}

func TestEveryStreamCountsTowardsTheLimitOnMemory(t *testing.T) {
	knownbug.Open(t, 1442, "are charged")
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		for i := range uint32(freeStreams) {
			open := mux.Frame{Kind: mux.Open, Stream: 2*i + 1}.Append(nil)
			c.Write(mux.Frame{Kind: mux.Data, Stream: 2*i + 1, Payload: []byte("\x03a:1")}.Append(open))
		}
		if held := c.charged(); held < freeStreams*streamCost/2 {
			t.Errorf("%d bytes are charged", held)
		}
	})
}
