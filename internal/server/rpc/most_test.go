package rpc_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/server/rpc"
)

func TestASilentMinorityIsNotMost(t *testing.T) {
	network, box := recordtest.New(recordtest.Roster(4, time.Now())).Network, recordtest.NodeSeed(0).Box()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	pong := func(context.Context, netip.AddrPort, *message.RawRequest) message.Reply { return message.Answer(nil) }
	serving.Go(func() {
		rpc.Serve(t.Context(), ln, rpc.ServerConfig{}, rpc.SealedRequests(network, box, time.Now, pong))
	})
	client := rpc.NewClient(network, rpc.PoolConfig{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != ln.Addr().String() {
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	defer client.Close()
	live, dead := record.Peer{Addr: ln.Addr().String(), Box: box.Key()}, record.Peer{Addr: "dead", Box: box.Key()}
	for up, want := range map[int]bool{11: true, 10: false} {
		servers := append(slices.Repeat([]record.Peer{live}, up), slices.Repeat([]record.Peer{dead}, 21-up)...)
		for range 20 {
			if client.MostAnswer(t.Context(), servers) != want {
				t.Fatalf("with %d of 21 up, it does not say %v", up, want)
			}
		}
	}
}
