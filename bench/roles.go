package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

// overload confines each role in turn to one core, and offers it far more than it can serve.
func overload() {
	debug.SetGCPercent(400)
	for _, role := range []struct {
		name string
		run  func()
	}{
		{"gateway", overloadGateway},
		{"node", overloadNode},
		{"portal", overloadPortal},
		{"council", overloadCouncil},
	} {
		if len(os.Args) == 2 || slices.Contains(os.Args[2:], role.name) {
			role.run()
		}
	}
}

func overloadGateway() {
	f := newFleet()
	defer f.stop()
	fronted, stop := f.fronted()
	defer stop()
	all := f.homes(func(int) bool { return true })
	f.startGateway(1)
	ramp("a gateway, with a handshake each", f.lookup(f.direct, all), 300, process{f.procs[f.gateway.Addr]})
	f.startGateway(1)
	ramp("a gateway, on kept connections", f.lookup(fronted, all), 600, process{f.procs[f.gateway.Addr]})
}

// overloadNode sends lookups for many regions, as from eight gateways.
func overloadNode() {
	f := newFleet()
	defer f.stop()
	node := f.Nodes[0]
	var sealedRequests [][]byte
	var replyKeys []*message.ReplyKey
	for home := 0; len(sealedRequests) < 200; home++ {
		if slices.ContainsFunc(f.Shard(0, home).Replicas(), func(p record.Peer) bool { return p == node }) {
			sealedRequest, replyKey, err := message.Seal(f.Network.ID(), node.Box, &message.Lookup{RegionSecret: f.RegionSecret(0, home)})
			check(err)
			sealedRequests, replyKeys = append(sealedRequests, sealedRequest), append(replyKeys, replyKey)
		}
	}
	gateways := make([]*rpc.Pool, 8)
	for i := range gateways {
		gateways[i] = rpc.NewPool(rpc.PoolConfig{Dial: dialAny})
		defer gateways[i].Close()
	}
	ramp("a node", func(ctx context.Context) (served, hinted bool) {
		i := rand.IntN(len(sealedRequests))
		sealed, err := gateways[rand.IntN(len(gateways))].Call(ctx, node.Addr, sealedRequests[i])
		if err != nil {
			_, busy := errors.AsType[*rpc.BusyError](err)
			return false, busy
		}
		reply := must(replyKeys[i].Open(sealed))
		return reply.Status == message.OK, reply.Status == message.Retry
	}, 1500, process{f.procs[node.Addr]})
}

// ramp is overdrive for servers on one core.
func ramp(name string, send request, rate float64, servers ...process) {
	defer confine(1, servers...)()
	overdrive(name, send, rate, servers...)
}

// overdrive raises the rate until under 90% is served, and then offers multiples of the most that was. The last shows the recovery.
// On a busy machine the server does not get its whole cores, so go by what it served for each second of processor time.
func overdrive(name string, send request, rate float64, servers ...process) {
	cpu := func() (used time.Duration) {
		for _, p := range servers {
			used += p.cpu()
		}
		return used
	}
	measure := func(rate float64, lasts time.Duration) (l *load, cores float64) {
		used := make(chan time.Duration)
		time.AfterFunc(patience, func() {
			before := cpu()
			time.Sleep(lasts)
			used <- cpu() - before
		})
		l = offer(send, rate, lasts)
		return l, float64(<-used) / float64(lasts)
	}
	var peak, peakPerCore float64
	// One slow second is not yet the peak.
	for misses := 0; misses < 2; rate *= 1.25 {
		l, cores := measure(rate, patience)
		peak, peakPerCore = max(peak, l.goodput()), max(peakPerCore, l.goodput()/cores)
		if l.goodput() < 0.9*rate {
			misses++
		}
	}
	fmt.Printf("%s: peak %.0f/s, %.0f a CPU-second\n", name, peak, peakPerCore)
	for _, times := range []float64{2, 10, 0.5} {
		l, cores := measure(times*peak, 4*patience)
		fmt.Printf("%4.1fx %3.0f%%, %3.0f%% by CPU (%.2f cores) %v\n", times, 100*l.goodput()/peak, 100*l.goodput()/cores/peakPerCore, cores, l)
	}
	fmt.Println(servers[0].memory())
}
