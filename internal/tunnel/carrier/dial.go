package carrier

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"example.com/hopscotch/internal/proto/timebound"
)

const (
	// backdating is taken off a guessed stamp, so that a dialer whose clock is fast
	// by less than this still gets through at its first flight.
	backdating = time.Minute

	// A flight that is not answered is joined by another after one to two
	// times this.
	minRetryGap = 800 * time.Millisecond
)

// A Dialer opens streams to listeners.
type Dialer struct {
	Sockets Sockets

	// Now tells the network's time, as well as it is known. It may be years out.
	Now func() time.Time

	// Span, if not nil, tells what is certain about that time. A dialer that has
	// this gets through at its first flight, even to a listener that has just started.
	Span func() timebound.Span

	// Shape, if not zero, replaces the one that follows from the route's secret.
	// A relay gives its own when it dials an ingress, whose secret all relays share.
	Shape Shape

	// Attempt is for a caller that does its own redialing, and counts its dials
	// from 1. Each Dial then sends one flight. The first has the likeliest stamp.
	Attempt int

	// Answered, if not nil, is called at the first sign that the address can be
	// reached. It may be called again, from any goroutine, until Dial returns.
	Answered func()
}

// Dial opens a stream that begins with first, and returns once the listener
// has proved its key. The context bounds only the dialing, and must end, since
// a listener that refuses or is blocked says nothing.
//
// It sends up to three flights, each while the earlier ones are still awaited,
// so the listener may be given first more than once, on different streams.
func (d Dialer) Dial(ctx context.Context, c Carrier, route Route, first []byte) (net.Conn, error) {
	if len(first) > MaxFirst {
		return nil, fmt.Errorf("a first flight may carry %d bytes at most", MaxFirst)
	}
	shape := d.Shape
	if shape == (Shape{}) {
		shape = route.Secret.Shape()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	awaited := 0
	// Every flight is waited for, so that none outlives the call.
	defer func() {
		cancel()
		for range awaited {
			if late := <-outcomes; late.err == nil {
				late.conn.Close()
			}
		}
	}()

	untried := d.stamps(route.Seen)
	retry := time.NewTimer(0)
	defer retry.Stop()
	for {
		select {
		case <-retry.C:
			flight := Flight{Route: route, Stamp: untried[0], Shape: shape, First: first, Answered: d.Answered}
			awaited++
			go func() {
				conn, err := c.Dial(ctx, d.reportingSockets(), flight)
				outcomes <- outcome{conn, err}
			}()
			untried = untried[1:]
			if len(untried) > 0 {
				retry.Reset(minRetryGap + rand.N(minRetryGap))
			}
		case o := <-outcomes:
			awaited--
			// A refusal that is not silence has nothing to do with the stamp.
			if o.err == nil || awaited == 0 {
				return o.conn, o.err
			}
		}
	}
}

// reportingSockets counts a TCP handshake as an answer from the address.
func (d Dialer) reportingSockets() Sockets {
	sockets := d.Sockets
	if sockets.DialTCP != nil && d.Answered != nil {
		sockets.DialTCP = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := d.Sockets.DialTCP(ctx, addr)
			if err == nil {
				d.Answered()
			}
			return conn, err
		}
	}
	return sockets
}

// stamps returns the stamps of one Dial's flights.
func (d Dialer) stamps(seen time.Time) []time.Time {
	list := guesses(d.Now(), seen)
	if d.Span != nil {
		if span := d.Span(); span.Known() {
			list = certainStamps(span, seen)
		}
	}
	if d.Attempt > 0 {
		turn := (d.Attempt - 1) % len(list)
		return list[turn : turn+1]
	}
	return list
}

// certainStamps returns the stamps of a dialer that has been told the time. The first
// is the latest time that has certainly passed.
func certainStamps(span timebound.Span, seen time.Time) []time.Time {
	latest := span.Earliest
	if seen.After(latest) && !span.Before(seen) {
		latest = seen
	}
	// The last is for a listener whose own clock is wrong.
	if seen.IsZero() {
		seen = latest.Add(-backdating)
	}
	return []time.Time{latest, latest, seen}
}

// guesses returns guesses at a time since the listener started, likeliest first.
func guesses(now, seen time.Time) []time.Time {
	backdated := now.Add(-backdating)
	switch {
	case seen.IsZero():
		return []time.Time{backdated, now, backdated}
	case seen.After(backdated):
		// Our clock may be slow. Next, the listener may have just restarted, or
		// its clock may have been set back since it was seen.
		return []time.Time{seen, now, backdated}
	default:
		// The listener may have restarted since it was seen. Next, our clock may
		// be fast, or the restart may have been within the last minute.
		return []time.Time{backdated, seen, now}
	}
}
