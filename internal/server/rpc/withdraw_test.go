package rpc

import (
	"bufio"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/testbed/memnet"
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

// A holder takes a second over each turn, and keeps the calls.
type holder chan Call

func (holder) Lane([]byte) Lane { return Continuing }

func (h holder) Answer(_ context.Context, calls []Call, _ [][]byte) {
	for _, call := range calls {
		h <- call
	}
	time.Sleep(time.Second)
}

func TestAWithdrawnQuickRequestIsNotOpenedAndItsHolderIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addr = "10.0.0.1:1"
		network, held := memnet.New(time.Millisecond), make(holder, 3)
		ln, err := network.Host("10.0.0.1").Listen(addr)
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		tasks.Go(func() { Serve(ctx, ln, ServerConfig{Quick: held}, echo) })
		pool := newPool(t, PoolConfig{Dial: network.Host("10.1.0.1").Dial})
		for _, wait := range []time.Duration{time.Second / 2, time.Second / 2, time.Minute} { // The first is taken at once.
			tasks.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, wait)
				defer cancel()
				for range pool.Forward(ctx, 0, smallBody, []Request{{Addr: addr, Body: []byte{0}, Withdraw: true}}) {
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		if len(held) != 2 {
			t.Fatalf("%d of three were opened", len(held))
		}
		first, last := <-held, <-held
		if !first.Withdrawn() || last.Withdrawn() {
			t.Errorf("the first is withdrawn: %v, and the last: %v", first.Withdrawn(), last.Withdrawn())
		}
		first.Refuse()
		if last.Reply(nil); len(last.c.queued.requests) > 0 {
			t.Error("calls that have ended are remembered")
		}
	})
}
