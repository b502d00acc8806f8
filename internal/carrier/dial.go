package carrier

import (
	"context"
	"fmt"
	"math"
	"net"
	"time"

	"example.com/hopscotch/internal/proto/timebound"
)

// backdating is taken off a guessed timestamp, so that a dialer whose clock is fast
// by less than this still gets through at its first flight.
const backdating = time.Minute

// Timestamps is how many attempts it takes to try the likeliest timestamps.
const Timestamps = 3

// A Dialer opens streams to listeners.
type Dialer struct {
	Sockets Sockets

	// Now tells the network's time, as well as it is known. It may be years out.
	Now func() time.Time

	// Span, if not nil, gives certain bounds on that time. A dialer that has
	// this gets through at its first flight, even to a listener that has just started.
	Span func() timebound.Span

	// Skew is added to its timestamps, for a listener that has asked for that: see [ListenConfig.Skew].
	Skew time.Duration

	// Shape, if not zero, replaces the one that follows from the route's secret.
	// A relay gives its own when it dials an ingress, whose secret all relays share.
	Shape Shape

	// Attempt counts the caller's dials to this listener, from 1. They go through the
	// timestamps in turn, the likeliest first. Zero means 1.
	Attempt int

	// Answered, if not nil, is called at the first sign that the address can be
	// reached. That is once at most, before Dial returns, and from any goroutine.
	Answered func()

	// These are those of its flights.
	HeedICMPAfter time.Duration
	Uncut         bool
	Patience      time.Duration
	Sent, Thinned func()
	Advanced      func(bytes int)
}

// Dial opens a stream that begins with first, and returns once the listener
// has proved its key. The context bounds only the dialing, and must end, since
// a listener that refuses or is blocked says nothing. It sends one flight: to try
// again is for the caller.
func (d Dialer) Dial(ctx context.Context, c Carrier, route Route, first []byte) (net.Conn, error) {
	if len(first) > MaxFirst {
		return nil, fmt.Errorf("a first flight may carry %d bytes at most", MaxFirst)
	}
	shape := d.Shape
	if shape == (Shape{}) {
		shape = route.Secret.Shape()
	}
	flight := Flight{
		Route: route, Timestamp: d.Timestamp(route.Seen), Shape: shape, First: first,
		Sent: d.Sent, Answered: d.Answered, Advanced: d.Advanced, HeedICMPAfter: d.HeedICMPAfter, Uncut: d.Uncut, Patience: d.Patience, Thinned: d.Thinned,
	}
	if d.Now != nil {
		flight.Now = d.Now()
	}
	flight.redate = func() time.Time { return d.timestampOnceConnected(route.Seen) }
	return c.Dial(ctx, d.Sockets, flight)
}

// DialTCP opens the connection for a flight of a carrier over TCP, and dates the flight afresh.
// The kernel may have got through only once the listener had restarted, and that ignores a flight from before.
func (f *Flight) DialTCP(ctx context.Context, sockets Sockets) (net.Conn, error) {
	if sockets.DialTCP == nil {
		return nil, ErrNoSocket
	}
	conn, err := sockets.DialTCP(ctx, f.Addr.String())
	if err == nil && f.redate != nil {
		f.Timestamp = f.redate()
	}
	if err == nil && f.Answered != nil {
		f.Answered()
	}
	return conn, err
}

// timestampOnceConnected is Timestamp for a flight that the listener is there to get. A machine that has slept unawares
// knows the time only by its span's far end. That may be ahead, so it is safe only if the listener can note it: see [Premature].
func (d Dialer) timestampOnceConnected(seen time.Time) time.Time {
	timestamp := d.Timestamp(seen)
	if n := d.Attempt - 1; d.Span != nil && n > Timestamps && n%Timestamps == 1 {
		if woken := d.Span().Latest.Add(d.Skew - backdating); woken.After(timestamp) {
			return woken
		}
	}
	return timestamp
}

// Timestamp returns this attempt's timestamp, given the route's Seen.
func (d Dialer) Timestamp(seen time.Time) time.Time { return d.date(seen).Add(d.Skew) }

func (d Dialer) date(seen time.Time) time.Time {
	n := max(d.Attempt-1, 0)
	if d.Span != nil {
		if span := d.Span(); span.Known() {
			return timestampIn(span, seen, n)
		}
	}
	now := d.Now()
	if n < 2*Timestamps || seen.IsZero() {
		return guesses(now, seen)[n%Timestamps]
	}
	// Each has failed twice. Perhaps the listener has restarted, and our clock is wrong too.
	switch n -= 2 * Timestamps; n % 4 {
	case 0:
		return seen
	case 2:
		return now
	}
	return search(now, seen, n/2)
}

// search returns the nth guess at a time since the listener started, when only seen is known to have passed.
// The guesses step ever further before now, after seen and after now. Each pass falls between the earlier ones.
func search(now, seen time.Time, n int) time.Time {
	const first, ratio, steps, goldenRatio = 5 * time.Minute, 4, 8, 0.618
	for pass := 0.0; ; pass++ {
		_, shift := math.Modf(pass * goldenRatio)
		for step := range steps {
			by := time.Duration(float64(first) * math.Pow(ratio, float64(step)-shift))
			for i, guess := range []time.Time{now.Add(-by), seen.Add(by), now.Add(by)} {
				if useless := i != 1 && !guess.After(seen); useless {
					continue
				}
				if n--; n < 0 {
					return guess
				}
			}
		}
	}
}

// timestampIn returns the nth timestamp of a dialer that has been told the time. The first
// is the latest time that has certainly passed, and the third is for a listener whose own clock is wrong.
func timestampIn(span timebound.Span, seen time.Time, n int) time.Time {
	latest := span.Earliest
	if seen.After(latest) && !span.Before(seen) {
		latest = seen
	}
	return []time.Time{latest, latest, seen}[n%Timestamps]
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
