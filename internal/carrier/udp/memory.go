package udp

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"net/netip"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// memoryCheck is the time between measurements. It is also time enough for the
// goroutines of a dropped flow to end.
const memoryCheck = 50 * time.Millisecond

// boundMemory keeps the process within Go's memory limit, if it has one.
//
// QUIC does not say how much it holds for a peer, and its windows do not bound that: five
// bytes of a frame can cost it a hundred, for as long as the flow lasts. A [backlog] is only
// an estimate, for one flow. So this measures the heap, which no peer can falsify,
// and drops flows until enough of it is free again.
func (l *listener) boundMemory(ctx context.Context) {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		return
	}
	for ticks := time.Tick(memoryCheck); ctx.Err() == nil; <-ticks {
		// The last third is slack, since the packets that QUIC has queued go on growing.
		if memoryInUse() > limit*2/3 {
			slog.Warn("short of memory, so dropping some connections; if this machine has more to give, raise GOMEMLIMIT")
			l.freeMemory(ctx, limit/3)
		}
	}
}

// memoryInUse counts the heap and the stacks. It counts garbage too, since the last
// collection may be long past.
func memoryInUse() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
}

// freeMemory drops flows until no more than target is in use. Until then it takes in no
// datagram, even if it has no flow left. Unfinished handshakes go first, since their
// addresses may be forged. A client that is wrongly dropped dials again.
func (l *listener) freeMemory(ctx context.Context, target int64) {
	l.intake.Lock()
	defer l.intake.Unlock()
	for choose := unverified; memoryInUse() > target && ctx.Err() == nil; choose = heavierHalf {
		if l.refused != nil { // first, or those who are dropped or kept waiting would take it for a block
			l.refused()
		}
		l.mu.Lock()
		flows := slices.Collect(maps.Values(l.flows))
		l.mu.Unlock()
		for _, f := range choose(flows) {
			f.drop()
		}
		time.Sleep(memoryCheck)
		runtime.GC()
		runtime.GC() // QUIC's pools of buffers outlive the first
	}
}

func unverified(flows []*flow) []*flow {
	return slices.DeleteFunc(flows, func(f *flow) bool { return f.verified.Load() })
}

// heavierHalf takes the heaviest flow of the heaviest network, again and again, until
// it has half of all the weight. So an attacker's many light flows cannot evict another
// network's, and a heavy flow is dropped before others from its own network.
func heavierHalf(flows []*flow) []*flow {
	weight, total := map[*flow]int64{}, int64(0)
	for _, f := range flows {
		weight[f] = f.weight()
		total += weight[f]
	}
	// A flow's rank is what its network weighs once its heavier flows have gone.
	slices.SortFunc(flows, func(a, b *flow) int { return cmp.Compare(weight[a], weight[b]) })
	rank, networks := map[*flow]int64{}, map[netip.Prefix]int64{}
	for _, f := range flows {
		network := carrier.NetworkOf(f.remote)
		networks[network] += weight[f]
		rank[f] = networks[network]
	}
	slices.SortFunc(flows, func(a, b *flow) int { return cmp.Compare(rank[b], rank[a]) })
	n := 0
	for taken := int64(0); taken < total/2; n++ {
		taken += weight[flows[n]]
	}
	return flows[:n]
}

// weight guesses at the memory that a flow holds, in bytes.
func (f *flow) weight() int64 {
	const idle, worstGrowth = 120 << 10, 30
	return idle + worstGrowth*f.backlog.unread.Load() + 2*f.inFlight.Load()
}

// drop tells the peer if it can, so that it need not wait to find out.
func (f *flow) drop() {
	if c := f.stream.Load(); c != nil {
		c.end()
	}
	f.Close()
}
