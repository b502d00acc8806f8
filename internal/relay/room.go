package relay

import (
	"context"
	"runtime"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/uplink"
)

const (
	// rollWait is how long a client has to answer a roll call. One that is dropped loses only its connection, and not its session.
	rollWait = 15 * time.Second
	// rollRest follows each, since a ping costs an idle phone battery.
	rollRest = 15 * time.Second

	// A relay is short of processors if a check, made every paceCheck, comes longWait late.
	paceCheck = time.Second
	longWait  = 500 * time.Millisecond
)

// admit reports whether there is room for a connection. A lack of places calls the roll, since dead connections may hold some.
func (in *instance) admit(remote string) bool {
	if !in.meter.clients.HasRoom(ownerOf(remote)) {
		host.Wake(in.full)
	}
	return in.meter.admit(remote)
}

// refusing comes before a client is turned away or evicted: see tellRefusals.
func (in *instance) refusing() { host.Wake(in.refused) }

// watchPace counts a wait for a processor as a refusal, since no client was served meanwhile. To the portal it looks like a failing line.
// A kernel that drops packets then makes the relay look blocked, so the portal is told of that too. Without
// a shortage it is not, or a censor could keep people on a blocked relay with a few bad packets.
func (in *instance) watchPace(ctx context.Context, sleep func(context.Context, time.Duration) bool, drops func() (uint64, bool)) {
	var late time.Time // when a check last was
	var before uint64
	for began := time.Now(); sleep(ctx, paceCheck); began = time.Now() {
		runtime.Gosched() // A timer goes ahead of other work that is waiting.
		lately, isLate := began.Sub(late) < timing.Settle, time.Since(began) > paceCheck+longWait
		if isLate {
			late = time.Now()
		} else if !lately {
			continue
		}
		count, known := drops()
		dropping := isLate && !known || lately && count != before
		before = count
		if dropping {
			in.dropping.Store(true)
		}
		if isLate || dropping {
			in.refusing()
		}
	}
}

// tellRefusals tells the portal whenever a client has been turned away. Clients pay to leave a relay that hides that.
func (in *instance) tellRefusals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-in.refused:
			purpose := uplink.NoRoom
			if in.dropping.Swap(false) {
				purpose = uplink.Dropping
			}
			if u, err := in.awaitUplink(ctx); err == nil && u.Call(ctx, purpose, nil, new(uplink.Count)) != nil {
				host.Wake(in.refused)
			}
			host.Sleep(ctx, time.Second)
		}
	}
}

// callRolls calls the roll whenever the relay has been full.
func (in *instance) callRolls(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-in.full:
			in.callRoll(ctx)
			host.Sleep(ctx, randomFraction(rollRest, 0.5, 1.5))
		}
	}
}

// callRoll has the portal ping every client, and drops the connections on which nothing then comes.
func (in *instance) callRoll(ctx context.Context) {
	reads := map[*meteredConn]int64{}
	for key := range in.conns.Range {
		c := key.(*meteredConn)
		reads[c] = c.reads.Load()
	}
	u := in.current.Load()
	if u.Silence() >= uplink.Quiet || u.Call(ctx, uplink.RollCall, nil, new(uplink.Count)) != nil {
		return
	}
	if !host.Sleep(ctx, rollWait) || u.Silence() >= uplink.Quiet { // The pings may never have come.
		return
	}
	for c, before := range reads {
		if c.reads.Load() == before {
			c.evict()
		}
	}
}

// tellRoom keeps the portal told of how many users the relay bears. Each telling is an entry
// in the council's ledger, so a fall is told only once it comes to a quarter.
func (in *instance) tellRoom(ctx context.Context) {
	for host.Sleep(ctx, time.Minute) {
		u, told, users := in.current.Load(), in.toldUsers.Load(), in.meter.users()
		if users <= told && users > told-told/4 || users == told || u.Silence() >= uplink.Quiet {
			continue
		}
		if u.Call(ctx, uplink.Bears, new(uplink.Count(users)), new(uplink.Count)) == nil {
			in.toldUsers.Store(users)
		}
	}
}
