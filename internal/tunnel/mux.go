package tunnel

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/libp2p/go-yamux/v5"

	"example.com/hopscotch/internal/tunnel/resumable"
)

// MuxConfig returns yamux's settings for an end that accepts so many streams at once,
// and lets the receive window of a stream that is read quickly grow to maxWindow.
func MuxConfig(incoming, maxWindow uint32) *yamux.Config {
	c := yamux.DefaultConfig()
	c.MaxIncomingStreams = incoming
	c.MaxStreamWindowSize = maxWindow
	c.ReadBufSize = 0         // the resumable stream is a buffer
	c.EnableKeepAlive = false // and has pings of its own
	c.MeasureRTTInterval = time.Hour
	c.LogOutput = io.Discard
	return c
}

// A MuxStream is one connection within a session, as the portal has it. One that broke gives its reader
// an error, never a clean end. It must not be read again after a deadline, and closing it may wait: see [Stream].
type MuxStream struct {
	net.Conn // raw, for its addresses and deadlines
	raw      *yamux.Stream

	writing sync.Mutex
	sent    uint64
}

// NewMuxStream wraps one of a session's yamux streams.
func NewMuxStream(raw *yamux.Stream) *MuxStream { return &MuxStream{Conn: raw, raw: raw} }

func (s *MuxStream) Read(p []byte) (int, error) {
	n, err := s.raw.Read(p)
	if n > 0 { // Any error is from asking for more. That fails once the session has ended, though all may have come.
		return n, nil
	}
	return 0, streamError(err)
}

func (s *MuxStream) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	written := 0
	for written < len(p) {
		n, err := s.raw.Write(p[written:min(len(p), written+resumable.NextWriteSize(s.sent))])
		written, s.sent = written+n, s.sent+uint64(n)
		if err != nil {
			return written, streamError(err)
		}
	}
	return written, nil
}

// CloseWrite ends the sending half of the stream.
func (s *MuxStream) CloseWrite() error { return streamError(s.raw.CloseWrite()) }

// Close lets the other end read all that was written, and fails its writes.
func (s *MuxStream) Close() error {
	s.raw.CloseWrite()
	return s.raw.Reset()
}

// Abort breaks the stream both ways.
func (s *MuxStream) Abort() { s.raw.Reset() }

// Refuse breaks the stream, and tells the client why.
func (s *MuxStream) Refuse(why Refusal) { s.raw.ResetWithError(uint32(why)) }

func streamError(err error) error {
	if reset, ok := errors.AsType[*yamux.StreamError](err); ok && reset.ErrorCode != 0 {
		return Refusal(reset.ErrorCode)
	}
	if err == yamux.ErrTimeout {
		return os.ErrDeadlineExceeded
	}
	return err
}
