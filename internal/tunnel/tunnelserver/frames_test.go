package tunnelserver

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// A rawClient writes yamux's frames itself, in a session whose streams all lead to sites.
type rawClient struct {
	*resumable.Stream
	server *Server
	sites  chan net.Conn
}

// halved lets a site go on sending after the client's end.
type halved struct{ net.Conn }

func (halved) CloseWrite() error { return nil }

func newRawClient(t *testing.T) *rawClient {
	c := &rawClient{Stream: resumable.New(), sites: make(chan net.Conn, maxStreams)}
	c.server, _ = New(Config{Key: ed25519.NewKeyFromSeed(make([]byte, 32)), Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		c.sites <- far
		return halved{near}, nil
	}})
	near, far := net.Pipe()
	timing := resumable.TimingOf(carrier.Shape{})
	own := &resumable.Conn{Transport: near, Closer: near, Timing: timing, LateAfter: time.Second}
	c.Connect(t.Context(), resumable.SessionID{}, own)
	go own.Run()
	go io.Copy(io.Discard, c)
	portals := &resumable.Conn{Transport: far, Closer: far, Timing: timing}
	c.server.readHello(portals, Origin{})
	go portals.Run()
	t.Cleanup(func() { c.Close(); c.server.Close() })
	return c
}

func frame(kind byte, flags uint16, payload string) []byte {
	header := binary.BigEndian.AppendUint16([]byte{0, kind}, flags)
	return append(binary.BigEndian.AppendUint32(append(header, 0, 0, 0, 1), uint32(len(payload))), payload...)
}

// charged waits until the portal has counted its buffers.
func (c *rawClient) charged() int64 {
	time.Sleep(3 * chargeInterval)
	return c.server.memory.Held()
}

var opening, end, reset = frame(0, 1, "\x03a:1"), frame(1, 4, ""), frame(1, 8, "")

// yamux keeps 24 bytes for each frame that has waited in a stream, even after it has been read.
func TestTheListOfAStreamsFramesIsCharged(t *testing.T) {
	const frames = 20_000
	for name, last := range map[string][]byte{"it stays open": nil, "yamux lets go of it": slices.Concat(end, reset)} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRawClient(t)
				c.Write(slices.Concat(opening, slices.Repeat(frame(0, 0, "x"), frames), last))
				synctest.Wait()
				site := <-c.sites
				io.ReadFull(site, make([]byte, frames))
				if held := c.charged(); held < 24*frames {
					t.Errorf("%d bytes are charged", held)
				}
				site.Close()
				if c.Write(end); c.charged() != 0 {
					t.Errorf("%d bytes are charged after the stream's end", c.charged())
				}
			})
		})
	}
}

// yamux keeps what comes after a stream's end, and nothing reads it.
func TestBytesAfterAStreamsEndAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200_000
		c := newRawClient(t)
		c.Write(slices.Concat(opening, end))
		synctest.Wait()
		if c.Write(frame(0, 0, string(make([]byte, size)))); c.charged() < size {
			t.Errorf("%d bytes are charged", c.charged())
		}
	})
}

func TestFramesThatDoNotWaitAreNotCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRawClient(t)
		c.Write(opening)
		go io.Copy(io.Discard, <-c.sites)
		for i := range 2000 {
			c.Write(frame(0, 0, string(make([]byte, 1<<(i%16)))))
			synctest.Wait()
		}
		if held := c.charged(); held != 0 {
			t.Errorf("%d bytes are charged", held)
		}
	})
}
