package gateway

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"example.com/hopscotch/internal/atlas"
	"example.com/hopscotch/internal/door"
	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/rpc"
	"example.com/hopscotch/internal/wire"
)

const (
	// maxPost bounds a post. A claim sent to the largest council takes half of it.
	maxPost = 64 << 10
	// maxTransfers bounds the posts being read and the replies being written.
	maxTransfers = 4096
)

// ServeHTTP takes a message.Post at any path, and returns a message.Reply.
func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if r.Method != http.MethodPost {
		http.NotFound(w, r)
		return
	}
	// A connection's first post is let through: its handshake is already paid for.
	conn := r.Context().Value(connKey{}).(*door.Conn)
	if (conn.Regular() || r.TLS == nil) && !g.governor.posts.admit() {
		g.turnAway(w, r)
		return
	}
	var post message.Post
	padding, err := g.receive(w, r, &post)
	if err != nil {
		g.junk.Inc()
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	// A client hangs up when its relay has answered after all. The council must
	// hear of that, or it would spend the client's voucher.
	ctx, withdraw := context.WithCancelCause(context.WithoutCancel(r.Context()))
	defer context.AfterFunc(r.Context(), func() { withdraw(rpc.ErrWithdrawn) })()
	cancel := func() { withdraw(nil) }
	defer cancel()
	place := g.room.enter(cancel)
	if place == nil {
		g.turnAway(w, r)
		return
	}
	conn.Useful()
	g.served.Inc()
	reply := g.answer(ctx, &post)
	g.room.leave(place)

	if reply.Time.IsZero() {
		reply.Time, reply.Roster = g.clock.Now(), g.network.Roster().Version
	}
	g.send(w, padding.PadReply(w.Header(), wire.Marshal(&reply)))
}

// receive reads a post. A client can make that last as long as it likes, at no
// cost, so it must not hold a place among the posts in hand.
func (g *gateway) receive(w http.ResponseWriter, r *http.Request, post *message.Post) (front.Padding, error) {
	place := g.transfers.enter(func() { http.NewResponseController(w).SetReadDeadline(time.Now()) })
	defer g.transfers.leave(place)
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPost))
	if err != nil {
		return front.Padding{}, err
	}
	body, padding := front.Unpad(body)
	return padding, wire.Unmarshal(body, post)
}

// send writes a reply, which a client can draw out in the same way.
func (g *gateway) send(w http.ResponseWriter, reply []byte) {
	place := g.transfers.enter(func() { http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	defer g.transfers.leave(place)
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
	w.Write(reply)
}

// turnAway gives a retry hint. If even hints are too much work it hangs up
// after this one, which leaves the caller to the cheaper turnstile. A plain
// gateway has none: its front should limit the rate.
func (g *gateway) turnAway(w http.ResponseWriter, r *http.Request) {
	g.shed.Inc()
	if r.TLS != nil && !g.governor.hints.Allow() {
		w.Header().Set("Connection", "close")
	}
	w.Header().Set("Retry-After", strconv.Itoa(1+rand.N(4)))
	w.WriteHeader(http.StatusServiceUnavailable)
}

func (g *gateway) dispatch(ctx context.Context, post *message.Post) message.Reply {
	var batch message.Batch
	switch {
	case post.Kind == message.KindBatch && post.Decode(&batch) == nil:
		if hint, ok := g.usher.admit(ctx, &batch); !ok {
			g.shed.Inc()
			return message.Later(hint, "the council is busy")
		}
		return message.Answer(g.courier.Deliver(ctx, &batch))
	case post.Kind == message.KindDirectory && !g.directories.Allow():
		return message.Later(5*time.Second, "too many are asking for whole directories")
	}
	return atlas.Answer(g.network, g.atlas.Table, post)
}
