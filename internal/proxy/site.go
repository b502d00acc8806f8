package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// lastWrite is how long the end of an answer waits to hear that all of its request was sent.
const lastWrite = 50 * time.Millisecond

var errUnaskedSwitch = errors.New("the site switched protocols without being asked to")

// A siteConn is a connection to a web server, which serves one request at a time.
type siteConn struct {
	net.Conn
	target   string
	in       *bufio.Reader
	progress tunnel.Progress
	broken   atomic.Bool // a write has failed

	stirred  <-chan struct{} // see listen
	failure  error           // why it has stirred, unless a byte has come
	answered bool            // a byte has come for the latest request
	taken    func()          // ends its time in the pool
}

// listen returns a channel that is closed once the site has sent a byte, or has gone. Until then nothing else may read.
func (c *siteConn) listen() <-chan struct{} {
	stirred := make(chan struct{})
	c.stirred = stirred
	go func() {
		defer close(stirred)
		_, c.failure = c.in.Peek(1)
	}()
	return stirred
}

func (c *siteConn) Write(p []byte) (int, error) {
	n, err := c.progress.Write(c.Conn, p)
	if err != nil {
		c.broken.Store(true)
	}
	return n, err
}

// ReadFrom keeps package http from holding the pieces of a body in a buffer.
func (c *siteConn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(struct{ io.Writer }{c}, r) }

// uploading reports whether the site may still be taking a request. It is false for nil.
func (c *siteConn) uploading() bool {
	if c == nil {
		return false
	}
	moved, waiting := c.progress.Check()
	return moved || waiting
}

// exchange sends a request while it reads the answer. It calls done once that has failed or ended, unless the protocol is switched.
func (c *siteConn) exchange(r *http.Request, mayBeLarge func() bool, done func(reusable bool)) (*http.Response, error) {
	sent := make(chan error, 1)
	go func() {
		err := r.Write(c)
		if sent <- err; err != nil && !c.broken.Load() { // The program's body broke off. A site that broke may have answered first.
			c.Close()
		}
	}()
	answer, rest, err := c.readAnswer(r, mayBeLarge)
	if err == nil && answer.StatusCode == http.StatusSwitchingProtocols {
		if err = awaitSwitch(r, sent); err == nil {
			answer.Body = io.NopCloser(rest)
			return answer, nil
		}
	}
	if err != nil {
		tunnel.Abort(c.Conn)
		done(false)
		return nil, cmp.Or(context.Cause(r.Context()), err)
	}
	closes := answer.Close || answer.StatusCode < http.StatusOK
	body := &answerBody{in: answer.Body, ended: func(whole bool) {
		done(whole && !closes && rest.Buffered()+c.in.Buffered() == 0 && wasSent(sent))
	}}
	if answer.Body == http.NoBody {
		body.end(true)
	} else {
		answer.Body = body
	}
	return answer, nil
}

// awaitSwitch returns once the request has been sent, since the new protocol begins after its body.
func awaitSwitch(r *http.Request, sent <-chan error) error {
	if r.Header.Get("Upgrade") == "" {
		return errUnaskedSwitch
	}
	select {
	case err := <-sent:
		return err
	case <-r.Context().Done():
		return r.Context().Err()
	}
}

func wasSent(sent <-chan error) bool {
	select {
	case err := <-sent:
		return err == nil
	case <-time.After(lastWrite):
		return false
	}
}

// readAnswer passes on any interim answers, and returns the last with the reader of all that follows its head.
func (c *siteConn) readAnswer(r *http.Request, mayBeLarge func() bool) (*http.Response, *bufio.Reader, error) {
	<-c.stirred
	if c.answered = c.failure == nil; !c.answered {
		return nil, nil, c.failure
	}
	heads := headReader{in: c.in, mayBeLarge: mayBeLarge}
	for {
		head, err := heads.next()
		if err != nil {
			return nil, nil, err
		}
		rest := bufio.NewReader(io.MultiReader(bytes.NewReader(head), c.in))
		answer, err := http.ReadResponse(rest, r)
		switch trace := httptrace.ContextClientTrace(r.Context()); {
		case err != nil:
			return nil, nil, err
		case answer.StatusCode/100 == 1 && answer.StatusCode != http.StatusSwitchingProtocols:
			if trace != nil && trace.Got1xxResponse != nil {
				trace.Got1xxResponse(answer.StatusCode, textproto.MIMEHeader(answer.Header))
			}
		case !answer.ProtoAtLeast(1, 1) && mayHaveBody(answer) && heads.sawCoding():
			return nil, nil, errCodedHTTP10
		default:
			return answer, rest, heads.allow(0, len(answer.Trailer))
		}
	}
}

// An answerBody says once whether it was read to its end.
type answerBody struct {
	in    io.Reader
	once  sync.Once
	ended func(whole bool)
}

func (b *answerBody) end(whole bool) { b.once.Do(func() { b.ended(whole) }) }

func (b *answerBody) Read(p []byte) (int, error) {
	n, err := b.in.Read(p)
	if err != nil {
		b.end(err == io.EOF)
	}
	return n, err
}

func (b *answerBody) Close() error {
	b.end(false)
	return nil
}
