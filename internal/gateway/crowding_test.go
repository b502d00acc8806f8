package gateway_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/varnia/standin"
)

func TestMuteNodesCannotHoldEveryPlace(t *testing.T) {
	o := newOverlay(t)
	mute, sound := o.Nodes[:2], o.Nodes[2]
	for _, node := range mute {
		startMute(o, node)
	}
	o.StartCouncil(o.Answer)
	o.StartNodes(sound)
	const places = 16
	cfg, entered := o.GatewayConfig(), make(chan struct{}, places)
	cfg.MaxRequests = places
	cfg.Wrap = func(next gateway.Answerer) gateway.Answerer {
		return func(ctx context.Context, req *message.RawRequest) message.Reply {
			if req.Kind == message.KindBatch {
				entered <- struct{}{}
			}
			return next(ctx, req)
		}
	}
	o.StartGateway(cfg)
	awaitShard(t, o, 0)
	o.Eventually("the sound node", func() bool { return o.Client.Ping(t.Context(), sound.Addr) == nil })
	ping := func(node record.Peer) (d message.Delivered, err error) {
		sealedRequest, _, _ := message.Seal(o.Network.ID(), node.Box, &message.Ping{})
		batch := &message.Batch{SealedRequests: []message.Addressed{{To: node.Key, SealedRequest: sealedRequest}}}
		reply, err := o.Front.Ask(t.Context(), batch)
		if err == nil {
			err = reply.Decode(&d)
		}
		return d, err
	}

	for i := range places {
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			ping(mute[i%len(mute)])
		}()
		<-entered
		select {
		case <-ended:
		case <-time.After(20 * time.Millisecond):
		}
	}
	if d, err := ping(sound); err != nil || d.Outcomes[0].Delivery != message.Answered {
		t.Errorf("a request for a sound node got %v, %v", d, err)
	}
}

// startMute runs a listed node that takes requests and answers none.
func startMute(o *standin.Overlay, node record.Peer) {
	stall := func(ctx context.Context, _ netip.AddrPort, _ *message.RawRequest) message.Reply {
		<-ctx.Done()
		return message.Reply{}
	}
	cfg := o.NodeConfig(node)
	o.Start(node.Addr, func(ctx context.Context) error {
		ln, _ := cfg.Host.Listen(node.Addr)
		return rpc.Serve(ctx, ln, rpc.ServerConfig{}, rpc.SealedRequests(o.Network, cfg.Seed.Box(), time.Now, stall))
	})
}
