package discover

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// The first gateway has proposed a front, and cannot be reached by its agreed one.
func TestAProposedFrontIsDialledOnlyOnceEveryGatewayIsLost(t *testing.T) {
	const proposed = "10.9.9.9:443"
	for _, test := range []struct {
		gateways, blocked int
		dropped           bool
	}{{3, 1, false}, {3, 2, true}, {3, 3, false}, {3, 3, true}, {16, 16, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				w, signer := newWorldInMemory(t, 4, test.gateways), record.Seed{1}.Signer()
				roster := w.Rosters(0)[0]
				roster.Gateways[0].Key = signer.Key()
				n, front := recordtest.New(roster), roster.Gateways[0].AsFront()
				n.Countersign()
				front.Addr = proposed
				signed, _ := n.SignFronts(signer, []record.Gateway{front}, time.Now())
				n.AddFronts(signed)

				var shown atomic.Bool
				h := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
					for _, g := range roster.Gateways[:test.blocked] {
						if g.DialAddr() != addr {
							continue
						} else if test.dropped {
							<-ctx.Done()
						}
						return nil, net.ErrClosed
					}
					shown.CompareAndSwap(false, addr == proposed)
					return w.client.Line().Dial(ctx, strings.Replace(addr, proposed, roster.Gateways[0].DialAddr(), 1))
				}}
				c := New(Config{Host: h, Clock: h.NewClock(), Network: n.Network, Experience: new(gatewayhttp.Experience), Guards: []string{roster.Gateways[0].URL}})
				defer c.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				began := time.Now()
				for c.Connect(ctx) != nil && host.Sleep(ctx, time.Second) {
				}
				t.Log(time.Since(began))
				if ctx.Err() != nil || shown.Load() != (test.blocked == test.gateways) {
					t.Errorf("the proposal was dialled: %v, and %v", shown.Load(), ctx.Err())
				}
			})
		})
	}
}

// The gateway has withheld the council's record, as if that had yet to be upgraded.
func TestANewcomerDialsNoFrontThatTheCouncilHasNotSigned(t *testing.T) {
	knownbug.Open(t, 1456, "it would dial")
	signer, roster := record.Seed{1}.Signer(), recordtest.Roster(1, time.Now())
	roster.Gateways[0].Key = signer.Key()
	n, mark := recordtest.New(roster), record.Gateway{URL: "https://gateway.example/for-one-client"}
	signed, _ := n.SignFronts(signer, []record.Gateway{mark}, time.Now())
	n.AddFronts(signed)
	if slices.Contains(follow(n.Network, new(gatewayhttp.Experience), nil)()[0].fronts, mark) {
		t.Error("it would dial a front that was made for it alone")
	}
}
