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
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

const (
	// maxRequest bounds a request. A home request sent to the largest council takes half of it.
	maxRequest = 64 << 10
	// maxTransfers bounds the requests being read and the replies being written.
	maxTransfers = 4096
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
	c := r.Context().Value(callerKey{}).(*caller)
	if !g.gate.Admit(r.Context(), c.priority) {
		g.turnAway(w, c)
		return
	}
	c.refusals.Store(0)
	c.conn.MarkProven()
	g.served.Inc()

	reply := g.answer(r.Context(), &req)
	if reply.Time.IsZero() {
		reply.Time, reply.Roster = g.clock.Now(), g.network.Roster().Version
	}
	g.send(w, padding.PadReply(w.Header(), wire.Marshal(&reply)))
}

// transfer takes a place for reading a request or writing a reply, which a client can make
// last as long as it likes at no cost. So when the places run out, the oldest transfer is ended by its setDeadline.
func (g *gateway) transfer(setDeadline func(time.Time) error) (done func()) {
	var end sync.Once // A deadline must not be set after the handler has returned.
	place := g.transfers.Open(nil, func() { end.Do(func() { setDeadline(time.Now()) }) })
	place.Grow(1)
	place.Move(quota.Owner{quota.Idle})
	return func() {
		place.Close()
		end.Do(func() {})
	}
}

func (g *gateway) receive(w http.ResponseWriter, r *http.Request, req *message.RawRequest) (gatewayhttp.Padding, error) {
	defer g.transfer(http.NewResponseController(w).SetReadDeadline)()
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		return gatewayhttp.Padding{}, err
	}
	body, padding := gatewayhttp.Unpad(body)
	return padding, wire.Unmarshal(body, req)
}

func (g *gateway) send(w http.ResponseWriter, reply []byte) {
	defer g.transfer(http.NewResponseController(w).SetWriteDeadline)()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.Write(reply)
}

func (g *gateway) dispatch(ctx context.Context, req *message.RawRequest) message.Reply {
	var batch message.Batch
	switch {
	case req.Kind == message.KindBatch && req.Decode(&batch) == nil:
		return message.Answer(g.forwarder.Deliver(ctx, &batch))
	case req.Kind == message.KindDirectory && !g.directories.Allow():
		return message.Later(5*time.Second, "too many are asking for whole directories")
	}
	return directory.Answer(g.network, g.mirror.Table, req)
}
