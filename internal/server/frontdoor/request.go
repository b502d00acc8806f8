package frontdoor

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/limit/admission"
)

const (
	// maxRequest bounds a client's request. A home request sent to the largest council takes half of it.
	maxRequest = 64 << 10
	// maxBody bounds any request. A deposit or an offer has a roster, whose portals alone may take maxRequest.
	maxBody = maxRequest + 32<<10
	// resetWait is how long a reply that is evicted has to reset its stream. Then its peer is not reading at all.
	resetWait = time.Second
)

// ServeHTTP takes a request at any path.
func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(callerKey{}).(*caller)
	c.handled()
	if len(r.Trailer) > 0 { // No client declares any, and a few kilobytes of their names would keep hundreds.
		d.OnJunk()
		c.conn.Close()
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	status, body := http.StatusServiceUnavailable, []byte(nil)
	func() {
		defer d.Panics.Contain() // Anyone can reach every gateway at once, so a panic costs one request.
		status, body = d.answer(w, r, c)
	}()
	d.send(w, r, c, status, body)
}

func (d *door) answer(w http.ResponseWriter, r *http.Request, c *caller) (status int, body []byte) {
	if r.Method != http.MethodPost {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		return http.StatusNotFound, []byte("404 page not found\n")
	}
	serve, padding, err := d.receive(w, r)
	if err == errPartsLost { // Anyone can cause that, so it is no sign of overload.
		return d.askAgain(w), nil
	} else if err != nil {
		d.OnJunk()
		return http.StatusBadRequest, nil
	}
	c.conn.Conn.(*intakeConn).settle()
	from, owner := sender{peer: c.peer}, c.owner
	if forwardedFor := r.Header.Values("X-Forwarded-For"); len(forwardedFor) > 0 {
		from = senderOf(c.peer, forwardedFor, d.Plain)
		owner = from.owner()
	}
	if !d.gate.Admit(r.Context(), admission.Priority{Known: true, Opening: serve.opens, Owner: owner}) {
		if r.Context().Err() == nil {
			d.turnAway(w, c)
		}
		return d.askAgain(w), nil
	}
	c.refusals.Store(0)
	c.conn.MarkProven()
	if d.OnQuery != nil && r.URL.RawQuery != "" {
		d.OnQuery(r.URL.Query())
	}
	reply := serve.job(context.WithValue(r.Context(), senderKey{}, from))
	w.Header().Set("Content-Type", "application/octet-stream")
	return http.StatusOK, padding.PadReply(w.Header(), reply)
}

// A parsed request waits for the gate.
type parsed struct {
	job   Job
	opens bool
}

func (d *door) receive(w http.ResponseWriter, r *http.Request) (parsed, gatewayhttp.Padding, error) {
	arriving := &transfer{pool: d.transfers, evict: func() { http.NewResponseController(w).SetReadDeadline(time.Now()) }}
	defer arriving.close()
	arriving.grow(0)
	sent, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(w, r.Body, maxBody), arriving))
	if err != nil {
		return parsed{}, gatewayhttp.Padding{}, err
	}
	body, padding := gatewayhttp.Unpad(sent)
	job, err := d.parse(body)
	return parsed{job, err == nil && d.Opens != nil && d.Opens(body)}, padding, err
}

// send writes a reply as a transfer. Package http would write its end only after the handler has returned, where nothing
// can count or evict it. That is left to it for one reply on a connection, and is all that HTTP/1 can have.
func (d *door) send(w http.ResponseWriter, r *http.Request, c *caller, status int, body []byte) {
	control, sent := http.NewResponseController(w), make(chan struct{})
	defer close(sent)
	leaving := &transfer{pool: d.transfers, evict: func() {
		control.SetWriteDeadline(time.Now())
		go func() {
			select {
			case <-sent:
			case <-time.After(resetWait):
				c.conn.Close()
			}
		}()
	}}
	defer leaving.close()
	leaving.grow(len(body))
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	w.Write(body)
	if r.ProtoMajor > 1 && c.replying.Swap(true) {
		control.Flush()
	}
}

// parse is Config.Parse, but for the bodies that are the door's own business.
func (d *door) parse(body []byte) (Job, error) {
	part, isPart := gatewayhttp.ParsePart(body)
	switch {
	case d.probe.sent(body):
		return func(context.Context) []byte { return d.probe.answer(body) }, nil
	case !isPart:
		return d.Parse(body)
	case int(part.Last)*gatewayhttp.PartSize+1 > maxBody:
		return nil, errTooLarge
	case part.Index < part.Last:
		return func(context.Context) []byte { d.parts.keep(part); return nil }, nil
	}
	whole, err := d.parts.join(part)
	if err != nil {
		return nil, err
	}
	return d.Parse(whole)
}
