package lifelinehttp

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/holds"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// gather is how long a push waits for the writes that follow its first.
	gather = 2 * time.Millisecond
	// A CDN charges as much for a request as for 12 KB. So after a burst, pushes that are not full are smallEvery apart.
	smallEvery, smallBurst = 100 * time.Millisecond, 16
	// A pull that follows news waits rideWait for a write of up to maxRide bytes, such as an acknowledgement, and saves it a push.
	// The first waits longer, for the end of a handshake.
	rideWait, firstRideWait, maxRide = 3 * gather, 50 * time.Millisecond, 512
	// maxRest is the longest that a client stays away, when the lifeline says that it is over its rate.
	maxRest = time.Second
	// A push that overtakes a refused one waits for it, on a connection that it needs. So after a refusal they go singly for so long.
	singleFor = 5 * time.Second
	// reopenAfter is long enough for a lifeline to free some of its front's connections.
	reopenAfter = holds.FreedWithin
	// An answer can be read only once it is whole. So on a slow line pulls shrink, as far as
	// minPull, until one takes little over pullTime beyond the round trip.
	minPull  = 4 << 10
	pullTime = 500 * time.Millisecond
	// The pause before a failed request is repeated begins at zero, and doubles from firstPause to lastPause.
	firstPause, lastPause = 50 * time.Millisecond, 2 * time.Second
	// closeLinger is how long the last writes may take after Close.
	closeLinger = 2 * time.Second
)

var errStray = errors.New("the lifeline's answer is not for this request")

// A Poster sends a body to a lifeline, which may hold it for the given time, and returns the answer.
// It gives up by itself if none comes. [gatewayhttp.Client] is one.
type Poster interface {
	Post(ctx context.Context, body []byte, hold time.Duration) ([]byte, error)
	// MayFreeze reports whether the line passes only minPull bytes in a request or an answer.
	MayFreeze() bool
	Close()
}

// A Conn is the client's end of a stream. Read returns [io.EOF] only after every byte of the other end's.
type Conn struct {
	net.Conn // the caller's end of a pipe
	// OnLeft, if it is set before Run, hears of each change in the megabytes that the lifeline will still carry.
	OnLeft func(mb int)

	inner   net.Conn // the end that Run serves
	poster  Poster
	opened  *answer
	small   *rate.Limiter             // of pushes that are not full
	refused atomic.Pointer[time.Time] // when a request last found no room
	pushed  chan time.Time            // when the last was taken, until a pull has heeded that
	rides   chan ride                 // from pushAll to a pull that is about to leave
	taken   atomic.Uint64             // as the last pull's answer had it

	ctx context.Context
	end context.CancelCauseFunc
}

// A ride is bytes that go with a pull. Only its answer confirms them, and that may be held. So the next push repeats them.
type ride struct {
	offset uint64
	data   []byte
}

// after returns what remains once the lifeline has taken so many bytes.
func (r ride) after(taken uint64) ride {
	n := min(max(taken, r.offset)-r.offset, uint64(len(r.data)))
	return ride{r.offset + n, r.data[n:]}
}

// Open opens a stream whose first bytes are first. Only the opening is bounded by ctx.
// It soon gives up, since another lifeline may do better. The error is a [Refusal] if the lifeline
// gave one. Without an error the caller must call [Conn.Run].
func Open(ctx context.Context, poster Poster, call, first []byte) (*Conn, error) {
	q := &request{Verb: open, Most: minPull, Wait: maxWait, Call: call, Data: first}
	rand.Read(q.Stream[:])
	a, err := exchange(ctx, poster, q)
	for again := 0; again < reopens(err) && host.Sleep(ctx, jitter(reopenAfter<<again)); again++ {
		q.Wait = 0 // The front may have cut it for its silence.
		a, err = exchange(ctx, poster, q)
	}
	if err != nil {
		return nil, err
	}
	if a.Taken != uint64(len(first)) {
		return nil, errStray
	}
	c := &Conn{poster: poster, opened: a, small: rate.NewLimiter(rate.Every(smallEvery), smallBurst), pushed: make(chan time.Time, 1), rides: make(chan ride)}
	c.Conn, c.inner = net.Pipe()
	c.ctx, c.end = context.WithCancelCause(context.Background())
	return c, nil
}

// Run moves the stream's bytes until it is closed or fails, or ctx ends. It then closes the Poster.
func (c *Conn) Run(ctx context.Context) {
	defer c.poster.Close()
	defer context.AfterFunc(ctx, func() { c.end(net.ErrClosed) })()
	var pumps sync.WaitGroup
	pumps.Go(func() { c.end(c.pullAll()) })
	pumps.Go(func() { c.end(c.pushAll()) })
	<-c.ctx.Done()
	c.inner.Close()
	pumps.Wait()
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err == io.EOF {
		err = context.Cause(c.ctx)
	}
	return n, err
}

// Close does not wait. Run goes on for a moment, to deliver what has been written.
func (c *Conn) Close() error {
	time.AfterFunc(closeLinger, func() { c.end(net.ErrClosed) })
	return c.Conn.Close()
}

// largest returns the most bytes to push or pull at once, given the most that an open line would.
func (c *Conn) largest(usual uint32) uint32 {
	if c.poster.MayFreeze() {
		return minPull
	}
	return usual
}

func (c *Conn) pullAll() error {
	most, quickest, active := uint32(minPull), maxWait, time.Now()
	var riding ride
	var left uint32
	for a, early := c.opened, false; ; {
		if a.Left != left && c.OnLeft != nil {
			left = a.Left
			c.OnLeft(int(left))
		}
		if len(a.Data) > 0 {
			if _, err := c.inner.Write(a.Data); err != nil {
				<-c.ctx.Done() // It is closed, and the pushes may finish.
				return nil
			}
			active = time.Now()
		}
		if a.End {
			return io.EOF
		}
		if early {
			active = c.awaitPoll(active)
		}
		riding = riding.after(a.Taken)
		if len(a.Data) > 0 && a.Rest == 0 && len(riding.data) == 0 {
			riding = c.awaitRide(a == c.opened)
		}
		began := time.Now()
		host.Sleep(c.ctx, min(a.Rest, maxRest))
		q := &request{Verb: pull, Pushed: riding.offset, Data: riding.data, Pulled: a.Offset + uint64(len(a.Data)), Most: most}
		next, err := c.insist(q)
		if err != nil {
			return err
		}
		took := time.Since(began)
		c.taken.Store(next.Taken)
		a, most, quickest = next, q.Most, min(quickest, took)
		early = len(a.Data) == 0 && took < q.Wait
		switch full := len(a.Data) == int(most); {
		case full && took < quickest+pullTime:
			most = min(2*most, c.largest(maxPull))
		case full:
			most = max(most/2, minPull)
		}
	}
}

func (c *Conn) awaitRide(first bool) ride {
	wait := rideWait
	if first {
		wait = firstRideWait
	}
	select {
	case r := <-c.rides:
		return r
	case <-time.After(wait):
		return ride{}
	}
}

// awaitPoll follows a pull that the lifeline had no room to hold. It waits a quarter of the time for which the
// stream has been idle, or until there is a push, which is likely to be answered. So someone who has long been idle
// makes no more requests than if they were held. It returns when the stream was last active.
func (c *Conn) awaitPoll(active time.Time) time.Time {
	select {
	case at := <-c.pushed:
		return at
	case <-time.After(jitter(min(gather+time.Since(active)/4, maxWait))):
	case <-c.ctx.Done():
	}
	return active
}

// jitter takes up to a quarter off a wait, so that a crowd spreads out.
func jitter(d time.Duration) time.Duration { return d - mathrand.N(d/4+1) }

func (c *Conn) pushAll() error {
	var pushes sync.WaitGroup
	slots, buffer := make(chan struct{}, maxPushes), make([]byte, maxPush)
	last := make(chan struct{})
	close(last)
	for owed := (ride{offset: c.opened.Taken}); ; {
		slots <- struct{}{}
		room := int(c.largest(maxPush)) - len(owed.data)
		written := c.gatherWrites(buffer[:room])
		owed = owed.after(c.taken.Load())
		owed.data = slices.Concat(owed.data, written)
		if len(owed.data) == 0 {
			break
		}
		if len(written) > 0 && c.offer(owed, last) {
			<-slots
			continue
		}
		if len(written) < room {
			c.small.Reserve()
		}
		q := &request{Verb: push, Pushed: owed.offset, Data: owed.data}
		owed = ride{offset: owed.offset + uint64(len(owed.data))}
		before, taken := last, make(chan struct{})
		last = taken
		pushes.Go(func() {
			defer func() { <-slots }()
			rest, err := c.push(q, before)
			close(taken)
			if err != nil {
				c.end(err)
			}
			host.Sleep(c.ctx, min(rest, maxRest))
		})
	}
	pushes.Wait()
	if c.ctx.Err() == nil {
		exchange(c.ctx, c.poster, &request{Verb: hangUp, Stream: c.opened.Stream}) // If it is lost, the stream is abandoned later.
	}
	return net.ErrClosed
}

// offer reports whether a pull has taken r along. None may until earlier is closed, or the pull would wait for those pushes.
func (c *Conn) offer(r ride, earlier <-chan struct{}) bool {
	select {
	case <-earlier:
	default:
		r = ride{}
	}
	if len(r.data) > maxRide {
		r = ride{} // The pull need wait no longer.
	}
	select {
	case c.rides <- r:
		return len(r.data) > 0
	default:
		return false
	}
}

// gatherWrites returns the next bytes written, or none once the pipe is closed.
func (c *Conn) gatherWrites(buffer []byte) []byte {
	c.inner.SetReadDeadline(time.Time{})
	n, _ := io.ReadAtLeast(c.inner, buffer, 1)
	c.inner.SetReadDeadline(time.Now().Add(max(gather, time.Duration((1-c.small.Tokens())*float64(smallEvery)))))
	more, _ := io.ReadFull(c.inner, buffer[n:])
	return buffer[:n+more]
}

// push returns once the lifeline has taken all of q's bytes. Before is closed once it has taken all earlier ones.
func (c *Conn) push(q *request, before <-chan struct{}) (rest time.Duration, _ error) {
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		if refused := c.refused.Load(); pause > firstPause || refused != nil && time.Since(*refused) < singleFor {
			host.Await(c.ctx, abandonAfter, before, nil)
		}
		a, err := c.insist(q)
		if err != nil {
			return 0, err
		}
		if a.Taken >= q.Pushed+uint64(len(q.Data)) {
			c.notePush()
			return a.Rest, nil
		}
		host.Sleep(c.ctx, pause)
	}
}

// notePush leaves the present time in c.pushed.
func (c *Conn) notePush() {
	select {
	case <-c.pushed:
	default:
	}
	select {
	case c.pushed <- time.Now():
	default: // Another push has just done so.
	}
}

// insist repeats a request until it is answered. A repeat asks for little, and not
// to be held, since the front may have cut the last one for its size or its silence.
func (c *Conn) insist(q *request) (*answer, error) {
	q.Stream, q.Wait = c.opened.Stream, maxWait
	began := time.Now()
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstPause), lastPause) {
		a, err := exchange(c.ctx, c.poster, q)
		if err == nil && q.Verb == pull && len(a.Data) == 0 && !a.End {
			host.Sleep(c.ctx, firstPause-time.Since(began)) // A hostile lifeline must not make the client spin.
		}
		refusal, refused := errors.AsType[Refusal](err)
		if refusal == ErrBusy {
			c.refused.Store(new(time.Now()))
		}
		final := refused && refusal != ErrBusy
		if err == nil || final || time.Since(began) > abandonAfter || !host.Sleep(c.ctx, jitter(pause)) {
			return a, err
		}
		q.Wait, q.Most = 0, min(q.Most, minPull)
	}
}

// reopens returns how often to repeat an open that has failed so. The front may only lack a connection, or have met one as it closed.
func reopens(err error) int {
	busy, _ := errors.AsType[*gatewayhttp.BusyError](err)
	switch {
	case busy != nil && !busy.Stated:
		return 2
	case err == nil, errors.As(err, new(Refusal)):
		return 0
	}
	return 1
}

// exchange makes one attempt at a request.
func exchange(ctx context.Context, poster Poster, q *request) (*answer, error) {
	body, err := poster.Post(ctx, wire.Marshal(q), q.Wait)
	if _, busy := errors.AsType[*gatewayhttp.BusyError](err); busy {
		return nil, fmt.Errorf("%w: %w", ErrBusy, err)
	} else if err != nil {
		return nil, err
	}
	a := new(answer)
	switch err := wire.UnmarshalPrefix(body, a); {
	case err != nil:
		return nil, err
	case a.Refusal != 0:
		return nil, a.Refusal
	case q.Verb != open && a.Stream != q.Stream, a.Offset != q.Pulled:
		return nil, errStray
	}
	return a, nil
}
