package node_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

// While the honest members are away, a hostile one and a hostile gateway tell a node that it has no shards.
func TestHostileSourcesCannotKeepANodeFromItsShards(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, record.Replicas, time.Hour, lease)
	var lies [2]atomic.Bool
	lie := func(source int, req *message.RawRequest, reply message.Reply) message.Reply {
		var shards control.NodeShards
		if req.Kind != message.KindNodeShards || reply.Decode(&shards) != nil {
			return reply
		}
		if shards.Shards = nil; shards.Header.Epoch == 1 { // It has finished with epoch 0.
			lies[source].Store(true)
		}
		return message.Answer(&shards)
	}
	o.StartMember(0, func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		return lie(0, req, o.Answer(ctx, from, req))
	})
	cfg := o.GatewayConfig()
	cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
		return func(ctx context.Context, req *message.RawRequest) message.Reply { return lie(1, req, honest(ctx, req)) }
	}
	o.StartGateway(cfg)
	o.Eventually("the gateway's directories", func() bool {
		reply, err := o.Front.Ask(t.Context(), &message.AskShard{Epoch: 1})
		return err == nil && reply.Status == message.OK
	})
	config := o.NodeConfig(o.Nodes[0])
	config.NewKey = true
	o.Start(config.Listen, func(ctx context.Context) error { return node.Run(ctx, config) })
	o.Eventually("both lies", func() bool { return lies[0].Load() && lies[1].Load() })

	for i := 1; i < 4; i++ {
		o.StartMember(i, o.Answer)
	}
	o.Save(o.Register(0, 1, time.Now().Add(lease)), o.Nodes[0])
}

func TestANodeThatTheCouncilCannotReachIsUnhealthy(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, 1, time.Hour, lease)
	var reachable, fetched atomic.Bool
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		var q control.AskNodeShards
		if req.Kind == message.KindNodeShards && req.Decode(&q) == nil && q.Epoch == 1 {
			fetched.Store(true)
		}
		if req.Kind == message.KindJoin && !reachable.Load() {
			return message.Later(5*time.Second, "the council cannot reach the node")
		}
		return o.Answer(ctx, from, req)
	})
	cfg := o.NodeConfig(o.Nodes[0])
	cfg.Seed, cfg.Advertise, cfg.Metrics = record.NewSeed(), "192.0.2.1:7000", metrics.New()
	o.Start(cfg.Listen, func(ctx context.Context) error { return node.Run(ctx, cfg) })
	health := func() *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		cfg.Metrics.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/healthz", nil))
		return w
	}
	o.Eventually("its shards", fetched.Load)
	o.Eventually("advice about its address", func() bool {
		w := health()
		if w.Code == http.StatusOK {
			t.Fatal("it says that it is well")
		}
		return strings.Contains(w.Body.String(), "--advertise")
	})
	reachable.Store(true)
	o.Eventually("health", func() bool { return health().Code == http.StatusOK })
}

func TestANodeWhoseAddressStopsWorkingIsUnhealthy(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, 1, 8*time.Second, 2*time.Second)
	var unreachable atomic.Bool
	o.StartCouncil(func(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
		if req.Kind == message.KindJoin {
			return message.Answer(&control.Joined{Unreachable: unreachable.Load()})
		}
		return o.Answer(ctx, from, req)
	})
	cfg := o.NodeConfig(o.Nodes[0])
	cfg.Seed, cfg.Metrics = record.NewSeed(), metrics.New()
	o.Start(cfg.Listen, func(ctx context.Context) error { return node.Run(ctx, cfg) })
	says := func(words string) func() bool {
		return func() bool {
			w := httptest.NewRecorder()
			cfg.Metrics.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/healthz", nil))
			return strings.HasPrefix(w.Body.String(), words)
		}
	}
	o.Eventually("health", says("ok"))
	unreachable.Store(true)
	o.Eventually("advice about its address", says("node: the council cannot reach"))
	unreachable.Store(false)
	o.Eventually("health again", says("ok"))
}
