package tunnelserver

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// UDP has no handshake, so without these limits a client could make the portal flood any
// address. Each is for a whole session, in datagrams a second, and the excess is dropped.
const (
	// maxDatagramRate is several times what a video call sends.
	maxDatagramRate = 2000
	// maxUnansweredRate is for targets that have sent nothing for answerLife. It
	// allows for a browser's DNS queries, and for the checks with which a call begins.
	maxUnansweredRate = 100
	answerLife        = 30 * time.Second
	// knockWait is how long such a datagram waits for its turn among those of its relay: see [Knocks].
	knockWait = time.Second
)

// datagramLimits are one session's.
type datagramLimits struct{ all, unanswered, repeated *rate.Limiter }

func newDatagramLimits() datagramLimits {
	return datagramLimits{
		rate.NewLimiter(maxDatagramRate, maxDatagramRate), rate.NewLimiter(maxUnansweredRate, maxUnansweredRate),
		rate.NewLimiter(maxUnansweredRate/2, maxUnansweredRate),
	}
}

// allowUnanswered lets streams that go on sending have more than half only while that is spare.
// The rest is for the first datagram of a stream, which each DNS query is.
func (l datagramLimits) allowUnanswered(first bool) bool {
	return (first || l.repeated.Allow() || l.unanswered.Tokens() > maxUnansweredRate/2) && l.unanswered.Allow()
}

// A limitedSocket is a UDP socket that is connected to a client's target.
type limitedSocket struct {
	net.Conn
	limits   datagramLimits
	knocks   *Knocks
	knocked  atomic.Int32 // since the last answer
	used     atomic.Bool
	answered atomic.Pointer[time.Time] // when the target last sent something; nil if it has not
}

// Read skips datagrams that are too large for a stream.
func (s *limitedSocket) Read(p []byte) (int, error) {
	for {
		n, err := s.Conn.Read(p)
		if err != nil {
			return 0, err
		}
		s.answered.Store(new(host.Steady()))
		for range min(s.knocked.Swap(0), maxStreams) {
			s.knocks.Answered()
		}
		if n <= tunnel.MaxDatagram {
			return n, nil
		}
	}
}

// Write never fails: a datagram that cannot be sent is lost.
func (s *limitedSocket) Write(p []byte) (int, error) {
	last := s.answered.Load()
	answers := last != nil && host.Steady().Sub(*last) < answerLife
	if first := !s.used.Swap(true); (answers || s.limits.allowUnanswered(first) && s.knock()) && s.limits.all.Allow() {
		s.Conn.Write(p)
	}
	return len(p), nil
}

func (s *limitedSocket) knock() bool {
	ctx, cancel := context.WithTimeout(context.Background(), knockWait)
	defer cancel()
	if s.knocks.Take(ctx) != nil {
		return false
	}
	s.knocked.Add(1)
	return true
}
