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

	"example.com/hopscotch/internal/tunnel/carrier"
)

// memoryCheck is the time between measurements. It is also time enough for the
// goroutines of a dropped flow to end.
const memoryCheck = 50 * time.Millisecond

// boundMemory keeps the process within Go's memory limit, if it has one.
//
// QUIC does not say what it holds for a peer, and its windows are no bound: five
// bytes of a frame can cost it a hundred, for as long as the flow lasts. Nor can
// that be told from the packets. So this counts nothing that a peer controls. It
// measures the heap, and drops flows until enough of that is free again.
func (l *listener) boundMemory(ctx context.Context) {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		return
	}
	for ticks := time.Tick(memoryCheck); ctx.Err() == nil; <-ticks {
		// The last third is slack, since the packets that QUIC has queued go on growing.
		if memoryInUse() > limit*2/3 {
			slog.Warn("short of memory, so dropping some connections; if this machine has more to give, raise GOMEMLIMIT")
			l.shed(ctx, limit/3)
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

// shed drops one group of flows, then two, then four, until no more than target
// is in use. Until then it takes in no datagram, even if it has no flow left.
func (l *listener) shed(ctx context.Context, target int64) {
	l.intake.Lock()
	defer l.intake.Unlock()
	for n := 1; memoryInUse() > target && ctx.Err() == nil; n = min(2*n, math.MaxInt16) {
		for _, f := range l.suspects(n) {
			f.drop()
		}
		time.Sleep(memoryCheck)
		runtime.GC()
		runtime.GC() // QUIC's pools of buffers outlive the first
	}
}

// suspects returns the flows of the n groups that most likely hold the memory.
// First come all unfinished handshakes together, since their addresses may be
// forged, and then the networks that have sent most that was never read. The bound
// does not rest on this guess, and a client that is wrongly dropped dials again.
func (l *listener) suspects(n int) (flows []*flow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var unproven netip.Prefix // the group of unfinished handshakes
	groups, unread := map[netip.Prefix][]*flow{unproven: nil}, map[netip.Prefix]int64{}
	for _, f := range l.flows {
		network := unproven
		if f.proven.Load() {
			network = carrier.NetworkOf(f.remote)
		}
		groups[network] = append(groups[network], f)
		unread[network] += f.unread.Load()
	}
	unread[unproven] = math.MaxInt64
	networks := slices.SortedFunc(maps.Keys(groups), func(a, b netip.Prefix) int { return cmp.Compare(unread[b], unread[a]) })
	for _, network := range networks[:min(n, len(networks))] {
		flows = append(flows, groups[network]...)
	}
	return flows
}

// drop tells the peer if it can, so that it need not wait to find out.
func (f *flow) drop() {
	if c := f.stream.Load(); c != nil {
		c.end()
	}
	f.Close()
}
