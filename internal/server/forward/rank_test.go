package forward_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/standin"
)

// rankServer answers each request frame with its rank.
func rankServer(conn net.Conn) {
	const reply = 2
	defer conn.Close()
	for header := make([]byte, 14); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header[10:])))
		header[1] = reply
		conn.Write(slices.Concat(header[:10], []byte{0, 0, 0, 4}, header[2:4], []byte{0, 0}))
	}
}

func TestTheSealedRequestsOfABatchHaveOneRank(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	pool := rpc.NewPool(rpc.PoolConfig{Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go rankServer(far)
		return near, nil
	}})
	defer pool.Close()
	f, batch := forward.New(o.Network, o.Table, pool, 1), new(message.Batch)
	for _, member := range o.Client.Council() {
		batch.SealedRequests = append(batch.SealedRequests, message.Addressed{To: member.Key, SealedRequest: []byte{1}})
	}

	for i := range 4 {
		outcomes := f.Deliver(t.Context(), batch).Outcomes
		rank := binary.BigEndian.Uint16(outcomes[0].Reply)
		for _, o := range outcomes {
			if binary.BigEndian.Uint16(o.Reply) != rank {
				t.Errorf("the sealed requests of batch %d differ in rank", i)
			}
		}
	}
}
