package gateway

import (
	"context"
	"fmt"
	"slices"

	"example.com/hopscotch/internal/gatewaydns/nameserver"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
)

// byDNS are the requests that clients need.
var byDNS = []message.Kind{message.KindUpdate, message.KindShard, message.KindBatch, message.KindPing, message.KindCall}

// listenDNS returns what serves the gateway's zone until its context ends. That must be called.
func (g *gateway) listenDNS(cfg Config) (serve func(context.Context), err error) {
	key := cfg.Seed.Signer().Key()
	zone := func() string {
		entry, _ := g.network.Roster().GatewayByKey(key)
		return g.network.FrontsOf(entry)[0].Zone.Name
	}
	cfg.Metrics.Check("zone", func() error {
		if zone() != "" && cfg.DNSListen == "" {
			return fmt.Errorf("clients are told that it serves the zone %q: give it --dns-listen", zone())
		}
		return nil
	})
	if cfg.DNSListen == "" {
		return func(context.Context) {}, nil
	}
	udp, err := cfg.Host.Sockets().ListenUDP(cfg.DNSListen)
	if err != nil {
		return nil, err
	}
	tcp, err := cfg.Host.Listen(cfg.DNSListen)
	if err != nil {
		udp.Close()
		return nil, err
	}
	return func(ctx context.Context) {
		nameserver.Serve(ctx, udp, tcp, nameserver.Config{Network: g.network.ID(), Box: cfg.Seed.Box(), Zone: zone, Answer: g.answerDNS, OnShed: g.shed.Inc})
	}, nil
}

func (g *gateway) answerDNS(ctx context.Context, body []byte) []byte {
	var req message.RawRequest
	if wire.Unmarshal(body, &req) == nil && slices.Contains(byDNS, req.Kind) {
		return g.job(&req)(ctx)
	}
	g.junk.Inc()
	return nil
}
