package lifelinehttp

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// gather is how long a push waits for the writes that follow its first.
	gather = 2 * time.Millisecond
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
	net.Conn          // the caller's end of a pipe
	inner    net.Conn // the end that Run serves
	poster   Poster
	opened   *answer

	ctx context.Context
	end context.CancelCauseFunc
}

// Open opens a stream whose first bytes are first. Only the opening is bounded by ctx.
// The error is a [Refusal] if the lifeline gave one. Otherwise the caller must call [Conn.Run].
func Open(ctx context.Context, poster Poster, call, first []byte) (*Conn, error) {
	q := &request{Verb: open, Most: minPull, Call: call, Data: first}
	rand.Read(q.Stream[:])
	a, err := insist(ctx, poster, q)
	if err != nil {
		return nil, err
	}
	if a.Taken != uint64(len(first)) {
		return nil, errStray
	}
	c := &Conn{poster: poster, opened: a}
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
	most, quickest := uint32(minPull), maxWait
	for a := c.opened; ; {
		if len(a.Data) > 0 {
			if _, err := c.inner.Write(a.Data); err != nil {
				<-c.ctx.Done() // It is closed, and the pushes may finish.
				return nil
			}
		}
		if a.End {
			return io.EOF
		}
		began := time.Now()
		next, err := c.insist(&request{Verb: pull, Offset: a.Offset + uint64(len(a.Data)), Most: most})
		if err != nil {
			return err
		}
		took := time.Since(began)
		a, quickest = next, min(quickest, took)
		if full := len(a.Data) == int(most); full && took < quickest+pullTime {
			most = min(2*most, c.largest(maxPull))
		} else if full {
			most = max(most/2, minPull)
		}
	}
}

func (c *Conn) pushAll() error {
	var pushes sync.WaitGroup
	slots, buffer := make(chan struct{}, maxPushes), make([]byte, maxPush)
	for offset := c.opened.Taken; ; {
		slots <- struct{}{}
		data := c.gatherWrites(buffer[:c.largest(maxPush)])
		if len(data) == 0 {
			break
		}
		q := &request{Verb: push, Offset: offset, Data: data}
		offset += uint64(len(data))
		pushes.Go(func() {
			defer func() { <-slots }()
			if err := c.push(q); err != nil {
				c.end(err)
			}
		})
	}
	pushes.Wait()
	if c.ctx.Err() == nil {
		exchange(c.ctx, c.poster, &request{Verb: hangUp, Stream: c.opened.Stream}) // If it is lost, the stream is abandoned later.
	}
	return net.ErrClosed
}

// gatherWrites returns a copy of the next bytes written, or none once the pipe is closed.
func (c *Conn) gatherWrites(buffer []byte) []byte {
	c.inner.SetReadDeadline(time.Time{})
	n, _ := io.ReadAtLeast(c.inner, buffer, 1)
	c.inner.SetReadDeadline(time.Now().Add(gather))
	more, _ := io.ReadFull(c.inner, buffer[n:])
	return append([]byte(nil), buffer[:n+more]...)
}

// push returns once the lifeline has taken all of q's bytes.
func (c *Conn) push(q *request) error {
	for pause := firstPause; ; pause = min(2*pause, lastPause) {
		a, err := c.insist(q)
		if err != nil || a.Taken >= q.Offset+uint64(len(q.Data)) {
			return err
		}
		host.Sleep(c.ctx, pause)
	}
}

func (c *Conn) insist(q *request) (*answer, error) {
	q.Stream = c.opened.Stream
	return insist(c.ctx, c.poster, q)
}

// insist repeats a request until it is answered. A repeat asks not to be held, since the front may have
// cut the last one for its silence. A busy lifeline is not pressed for a new stream, since another may have room.
func insist(ctx context.Context, poster Poster, q *request) (*answer, error) {
	q.Wait = maxWait
	began := time.Now()
	for pause := time.Duration(0); ; pause = min(max(2*pause, firstPause), lastPause) {
		a, err := exchange(ctx, poster, q)
		if err == nil && q.Verb == pull && len(a.Data) == 0 && !a.End {
			host.Sleep(ctx, firstPause-time.Since(began)) // A hostile lifeline must not make the client spin.
		}
		refusal, refused := errors.AsType[Refusal](err)
		final := refused && (refusal != ErrBusy || q.Verb == open)
		if err == nil || final || time.Since(began) > abandonAfter || !host.Sleep(ctx, pause) {
			return a, err
		}
		q.Wait = 0
	}
}

// exchange makes one attempt at a request.
func exchange(ctx context.Context, poster Poster, q *request) (*answer, error) {
	body, err := poster.Post(ctx, wire.Marshal(q), q.Wait)
	if _, busy := errors.AsType[*gatewayhttp.BusyError](err); busy {
		return nil, ErrBusy
	} else if err != nil {
		return nil, err
	}
	a := new(answer)
	switch err := wire.UnmarshalPrefix(body, a); {
	case err != nil:
		return nil, err
	case a.Refusal != 0:
		return nil, a.Refusal
	case q.Verb != open && a.Stream != q.Stream, a.Offset != q.Offset:
		return nil, errStray
	}
	return a, nil
}
