package gateway_test

import (
	"context"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// No request is answered until all have reached the gateway, which the front's connections alone would not allow.
func TestMoreRequestsWaitAtAGatewayThanItsFrontHasConnections(t *testing.T) {
	tier.Timed(t)
	const conns, people = 6, 18
	o := newOverlay(t)
	cfg, all := o.GatewayConfig(), make(chan struct{})
	var arrived atomic.Int32
	cfg.Plain, cfg.Wrap = true, func(next gateway.Answerer) gateway.Answerer {
		return func(ctx context.Context, req *message.RawRequest) message.Reply {
			if req.Kind != message.KindBatch {
				return next(ctx, req)
			}
			if arrived.Add(1) == people {
				close(all)
			}
			select {
			case <-all:
				return message.Reply{Body: req.Body}
			case <-ctx.Done():
				return message.Decline(message.Refused, "it was given up")
			}
		}
	}
	o.StartGateway(cfg)
	proxy, origin := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cfg.Listen}), &http.Transport{MaxConnsPerHost: conns}
	defer origin.CloseIdleConnections()
	proxy.Transport = origin
	front := httptest.NewUnstartedServer(proxy)
	front.EnableHTTP2 = true
	front.StartTLS()
	defer front.Close()
	listed := record.Gateway{URL: "https://gateway.example/", Addr: front.Listener.Addr().String(), Pin: sha256.Sum256(front.Certificate().RawSubjectPublicKeyInfo)}
	client := gatewayhttp.New(listed, new(host.Host).Dial)
	defer client.Close()
	o.Eventually("the gateway", func() bool { _, err := client.Ask(t.Context(), &message.Ping{}); return err == nil })

	var asks sync.WaitGroup
	for i := range uint32(people) {
		asks.Go(func() {
			var echoed message.Batch
			reply, err := client.Ask(t.Context(), &message.Batch{Epoch: i})
			if err != nil || reply.Decode(&echoed) != nil || echoed.Epoch != i {
				t.Errorf("request %d: %v, %+v", i, err, reply)
			}
		})
	}
	asks.Wait()
	if arrived.Load() != people {
		t.Errorf("%d requests were worked on %d times", people, arrived.Load())
	}
}
