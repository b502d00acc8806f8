package hostile

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/standin"
)

var everything = Conduct{Behaviours: []scenario.Behaviour{
	scenario.Record, scenario.Stall, scenario.Omit, scenario.Inject, scenario.Forge, scenario.Replay, scenario.Misroute, scenario.Refuse,
}}

func TestHostileMembersNeverCauseAWrongAnswer(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, record.Replicas, time.Hour, 10*time.Minute)
	o.StartAll()
	for _, p := range o.Nodes[:2] {
		o.Start(p.Addr, func(ctx context.Context) error { return RunNode(ctx, o.NodeConfig(p), everything) })
	}
	cfg := o.GatewayConfig()
	o.Start(cfg.Listen, func(ctx context.Context) error { return RunGateway(ctx, cfg, everything) })
	o.Save(o.Register(0, 1, time.Now().Add(time.Minute)), o.Nodes...)
	newest := o.Register(0, 2, time.Now().Add(10*time.Minute))
	o.Save(newest, o.Nodes[2:]...)
	for range 3 {
		o.Eventually("a lookup", func() bool {
			got := o.Lookup(0, 0)
			if got.Majority && (len(got.Entries) != 1 || !bytes.Equal(got.Entries[0].Bytes(), newest)) {
				t.Fatalf("a majority gave %+v", got)
			}
			return got.Majority
		})
	}
}

func TestLookupsGoOnThroughAFlood(t *testing.T) {
	t.Parallel()
	o := standin.NewOverlay(t, record.Replicas, time.Hour, 10*time.Minute)
	o.StartAll()
	o.Save(o.Register(0, 1, time.Now().Add(10*time.Minute)), o.Nodes...)
	for role, target := range map[scenario.Role]string{
		scenario.Node: o.Nodes[0].Addr, scenario.Gateway: o.GatewayConfig().Listen, scenario.Council: o.Client.Council()[0].Addr,
	} {
		o.Eventually("a lookup", func() bool { return o.Lookup(0, 0).Done() })
		got := Flood(t.Context(), FloodConfig{
			Role: role, Targets: []string{target}, Network: o.Network, Count: 80, Lasts: time.Second,
			Dial: func(ctx context.Context, _ int, addr string) (net.Conn, error) { return new(host.Host).Dial(ctx, addr) },
		})
		if got.Sent != 80 || got.Unanswered > 0 || got.Refused == 0 {
			t.Errorf("%s: %+v", role, got)
		}
	}
	o.Eventually("a lookup", func() bool { return o.Lookup(0, 0).Done() })
}
