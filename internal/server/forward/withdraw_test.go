package forward_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/standin"
)

const requestFrame, replyFrame, pingFrame, withdrawFrame = 1, 2, 5, 6

// stuckServer answers only pings, and reports the kind of every other frame.
func stuckServer(conn net.Conn, heard func(kind byte)) {
	defer conn.Close()
	for header := make([]byte, 14); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header[10:])))
		if header[1] != pingFrame {
			heard(header[1])
			continue
		}
		header[1] = replyFrame
		conn.Write(header)
	}
}

func TestWhatNobodyAwaitsIsWithdrawnUnlessItMayBeAWrite(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	node, _ := o.Table(0).Node(standin.Seed("node", 0).Signer().Key())
	for _, test := range []struct {
		server    record.Peer
		onlyReads bool
		want      int
	}{{o.Client.Council()[0], false, 1}, {node, false, 0}, {node, true, 1}} {
		server, want := test.server, test.want
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		withdrawals := 0
		pool := rpc.NewPool(rpc.PoolConfig{Dial: func(context.Context, string) (net.Conn, error) {
			near, far := net.Pipe()
			go stuckServer(far, func(kind byte) {
				switch kind {
				case requestFrame:
					giveUp()
				case withdrawFrame:
					withdrawals++
				}
			})
			return near, nil
		}})
		defer pool.Close()
		batch := &message.Batch{SealedRequests: []message.Addressed{{To: server.Key, SealedRequest: []byte{1}}}}
		f := forward.New(o.Network, o.Table, pool, 1)
		f.OnlyReads = test.onlyReads
		if got := f.Deliver(ctx, batch).Outcomes[0]; got.Delivery != message.Late {
			t.Fatalf("the delivery status is %d", got.Delivery)
		}
		if err := pool.Ping(t.Context(), server.Addr); err != nil || withdrawals != want { // The ping follows any withdrawal.
			t.Errorf("%s got %d withdrawals, not %d: %v", server.Addr, withdrawals, want, err)
		}
	}
}
