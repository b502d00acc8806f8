package rpc

import (
	"bufio"
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// A withdrawal races with the start of its request, so rounds go on until one has come in time.
func TestAWithdrawnRequestIsNotHandledAndSpoilsNoOther(t *testing.T) {
	var handled atomic.Int64
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{}, func(context.Context, netip.AddrPort, []byte) ([]byte, error) {
		handled.Add(1)
		return nil, nil
	})
	conn, err := dialTCP(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(2 * time.Minute))
	const round = 100
	answers, replies, dropped := bufio.NewReader(conn), int64(0), 0
	for first := uint64(0); dropped == 0; first += round {
		var frames []byte
		owed := map[uint64]bool{}
		for id := first; id < first+round; id += 2 {
			frames = appendFrame(frames, kindWithdraw, id+1, nil) // too early to count
			frames = appendFrame(frames, kindRequest, id+1, nil)
			frames = appendFrame(frames, kindRequest, id, nil)
			frames = appendFrame(frames, kindWithdraw, id, nil)
			owed[id], owed[id+1] = true, true
		}
		conn.Write(frames) // If it fails, so will the read.
		for len(owed) > 0 {
			h, err := readHeader(answers, 0)
			switch {
			case err != nil:
				t.Fatalf("after %d replies and %d requests dropped: %v", replies, dropped, err)
			case !owed[h.id]:
				t.Fatalf("request %d was answered twice", h.id)
			case h.kind == kindReply:
				replies++
			case h.kind == kindRefused && h.id%2 == 0:
				dropped++
			default:
				t.Fatalf("request %d got a frame of kind %d", h.id, h.kind)
			}
			delete(owed, h.id)
		}
	}
	if handled.Load() != replies {
		t.Errorf("%d requests were handled, for %d replies", handled.Load(), replies)
	}
}
