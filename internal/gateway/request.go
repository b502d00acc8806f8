package gateway

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

const (
	// maxRequest bounds a client's request. A home request sent to the largest council takes half of it.
	maxRequest = 64 << 10
	// maxBody bounds any request. A deposit or an offer has a roster, whose portals alone may take maxRequest.
	maxBody = maxRequest + 32<<10
	// maxTransfers bounds the requests being read and the replies being written. Each counts once
	// for every placeSize bytes that it has begun, so together they have at most 64 MiB.
	maxTransfers = 4096
	placeSize    = 16 << 10
)

// ServeHTTP takes a message.RawRequest at any path, and returns a message.Reply.
func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if r.Method != http.MethodPost {
		http.NotFound(w, r)
		return
	}
	var req message.RawRequest
	padding, err := g.receive(w, r, &req)
	if err != nil {
		g.junk.Inc()
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	received := time.Now()
	g.callers.called.note()
	c := r.Context().Value(callerKey{}).(*caller)
	c.conn.Conn.(*intakeConn).settle()
	if !g.gate.Admit(r.Context(), c.priority) {
		g.turnAway(w, c)
		return
	}
	c.refusals.Store(0)
	c.conn.MarkProven()
	g.served.Inc()

	reply := g.answer(r.Context(), &req)
	g.latency.ObserveSince(received)
	if reply.Time.IsZero() {
		reply.Time, reply.Roster = g.clock.Now(), g.network.Roster().Version
	}
	g.send(w, padding.PadReply(w.Header(), wire.Marshal(&reply)))
}

// A transfer is the reading of a request or the writing of a reply, which a client can make last as long as it likes
// at no cost. It takes places by its size, and when the places run out the oldest transfer is ended by its setDeadline.
type transfer struct {
	pool        *quota.Pool
	setDeadline func(time.Time) error
	places      []*quota.Claim
	size        int
	ended       sync.Once // A deadline must not be set after the handler has returned.
}

// grow takes places for n more bytes.
func (t *transfer) grow(n int) {
	for t.size += n; len(t.places) <= t.size/placeSize; {
		place := t.pool.Open(nil, func() { t.ended.Do(func() { t.setDeadline(time.Now()) }) })
		place.Grow(1)
		place.Move(quota.Owner{quota.Idle})
		t.places = append(t.places, place)
	}
}

// Write counts the bytes of a request as they arrive.
func (t *transfer) Write(p []byte) (int, error) {
	t.grow(len(p))
	return len(p), nil
}

func (t *transfer) close() {
	for _, place := range t.places {
		place.Close()
	}
	t.ended.Do(func() {})
}

func (g *gateway) receive(w http.ResponseWriter, r *http.Request, req *message.RawRequest) (gatewayhttp.Padding, error) {
	t := &transfer{pool: g.transfers, setDeadline: http.NewResponseController(w).SetReadDeadline}
	defer t.close()
	t.grow(0)
	body, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(w, r.Body, maxBody), t))
	if err != nil {
		return gatewayhttp.Padding{}, err
	}
	body, padding := gatewayhttp.Unpad(body)
	return padding, wire.Unmarshal(body, req)
}

func (g *gateway) send(w http.ResponseWriter, reply []byte) {
	t := &transfer{pool: g.transfers, setDeadline: http.NewResponseController(w).SetWriteDeadline}
	defer t.close()
	t.grow(len(reply))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.Write(reply)
}

func (g *gateway) dispatch(ctx context.Context, req *message.RawRequest) message.Reply {
	var batch message.Batch
	switch {
	case req.Kind == message.KindBatch && req.Decode(&batch) == nil:
		return message.Answer(g.forwarder.Deliver(ctx, &batch))
	case asksForWhole(req) && !g.directories.Take(ctx, callerOf(ctx), directoryCost):
		return message.Later(5*time.Second, "too many are asking for whole directories")
	case req.Kind == message.KindDrafts || req.Kind == message.KindDraft:
		return g.drafts.Answer(req)
	case req.Kind == message.KindDeposit || req.Kind == message.KindRosterDrafts:
		return g.vault.Answer(req)
	case req.Kind == message.KindOfferRoster || req.Kind == message.KindOfferDirectory:
		return g.offers.Answer(req)
	}
	return directory.Answer(g.network, g.mirror.Table, req)
}

// asksForWhole reports whether a request is a well-formed one for a whole directory or draft.
func asksForWhole(req *message.RawRequest) bool {
	return req.Kind == message.KindDirectory && req.Decode(new(control.AskDirectory)) == nil ||
		req.Kind == message.KindDraft && req.Decode(new(control.AskDraft)) == nil
}
