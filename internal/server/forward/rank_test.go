package forward_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/rpc"
	"example.com/hopscotch/internal/server/forward"
	"example.com/hopscotch/internal/varnia/standin"
)

// rankServer answers each request frame with its rank, or says that it is busy.
func rankServer(conn net.Conn, busy *atomic.Bool) {
	const request, reply, shed = 1, 2, 3
	defer conn.Close()
	for header := make([]byte, 14); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header[10:])))
		if header[1] == request && busy.Load() {
			header[1] = shed
		} else {
			header[1] = reply
		}
		conn.Write(slices.Concat(header[:10], []byte{0, 0, 0, 4}, header[2:4], []byte{0, 0}))
	}
}

func TestOnlyAnAnsweredBatchEarnsFollowUps(t *testing.T) {
	o := standin.NewOverlay(t, 1, time.Hour, time.Minute)
	var busy atomic.Bool
	pool := rpc.NewPool(rpc.PoolConfig{Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go rankServer(far, &busy)
		return near, nil
	}})
	defer pool.Close()
	f, sender, batch := forward.New(o.Network, o.Table, pool, 1), new(forward.Sender), new(message.Batch)
	for _, member := range o.Client.Council() {
		batch.Parcels = append(batch.Parcels, message.Addressed{To: member.Key, Parcel: []byte{1}})
	}

	busy.Store(true)
	f.DeliverFor(t.Context(), sender, batch)
	busy.Store(false)
	for i, follows := range []bool{false, true, true, false} {
		outcomes := f.DeliverFor(t.Context(), sender, batch).Outcomes
		rank := binary.BigEndian.Uint16(outcomes[0].Reply)
		if ahead := rank < 1<<15; ahead != follows {
			t.Errorf("batch %d has rank %d", i, rank)
		}
		for _, o := range outcomes {
			if binary.BigEndian.Uint16(o.Reply) != rank {
				t.Errorf("the parcels of batch %d differ in rank", i)
			}
		}
	}
}
