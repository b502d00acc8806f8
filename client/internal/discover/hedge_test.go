package discover

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

// One gateway's slow handshake can be the only measure of the line, and its trickle keeps the line looking busy.
func TestAGatewayCannotChooseHowLongItIsWaitedFor(t *testing.T) {
	p := path{Client: gatewayhttp.New(record.Gateway{URL: "https://gateway.example/"}, nil)}
	defer p.Close()
	began := time.Now()
	now, slow := began.Add(10*time.Second), &attempt{path: p, began: began}
	slow.sentAt.Store(&began)
	reading := line.Reading{RTT: 8 * time.Second, Heard: now}

	h := &hedging{open: []*attempt{slow}, untried: []path{p}}
	if due, _ := h.step(now, reading); due == nil {
		t.Error("after 10 s no other gateway is tried")
	}
	h = &hedging{open: []*attempt{slow}, answered: true, quickest: 100 * time.Millisecond}
	if _, wait := h.step(now, reading); wait > 0 {
		t.Error("it is still waited for, 10 s after another refused at once")
	}
}

// Only the last round waits for a distant server, so a gateway that always got it could always withhold that answer.
func TestNoGatewayAlwaysHasTheLastRound(t *testing.T) {
	for n := 2; n <= 5; n++ {
		var listed []record.Gateway
		for i := range n {
			listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
		}
		g, before := NewGateways(line.NewMeter(nil), nil, func() []record.Gateway { return listed }), ""
		for range 10 {
			for round := range maxRounds {
				g.promoteNth(round)
			}
			if g.order()[0] == before {
				t.Errorf("of %d gateways, one had it twice running", n)
			}
			before = g.order()[0]
			g.rotate()
		}
		g.Close()
	}
}

func TestOneBusyReplicaDoesNotCutOffADistantOne(t *testing.T) {
	o := newOverlay(t)
	far := o.NodeConfig(o.Nodes[3])
	far.Wrap = func(honest rpc.Answerer) rpc.Answerer { return distant(1100*time.Millisecond, honest) }
	o.Start(far.Listen, func(ctx context.Context) error { return node.Run(ctx, far) })
	o.save(2, 9*time.Minute)
	o.Stop(o.Nodes[4].Addr, o.Nodes[5].Addr, o.Nodes[6].Addr)
	cfg := o.GatewayConfig()
	cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
		return func(ctx context.Context, req *message.RawRequest) message.Reply {
			reply := honest(ctx, req)
			var batch message.Batch
			var d message.Delivered
			if req.Kind != message.KindBatch || req.Decode(&batch) != nil || reply.Decode(&d) != nil {
				return reply
			}
			for i, to := range batch.SealedRequests {
				if to.To == o.Nodes[6].Key {
					d.Outcomes[i] = message.Outcome{Delivery: message.Busy, RetryAfter: time.Second}
				}
			}
			reply.Body = message.Answer(&d).Body
			return reply
		}
	}
	o.StartGateway(cfg)
	o.awaitLookup()
}
