package relay

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

const (
	// rollWait is how long a client has to answer a roll call. One that is dropped loses only its connection, and not its session.
	rollWait = 15 * time.Second
	// rollRest follows each, since a ping costs an idle phone battery.
	rollRest = 15 * time.Second

	// paceCheck is how often a relay reads its host's meter.
	paceCheck = time.Second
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

// watchPace has the portal told while the relay is starved. Otherwise its clients would take it for blocked, and the portal for
// dead. Drops alone are not told, or a censor could keep people on a blocked relay with a few bad packets.
func (in *instance) watchPace(ctx context.Context, meter *host.Meter) {
	var losing uint32 // checks in a row
	for last := host.Steady(); host.Sleep(ctx, paceCheck); {
		now := host.Steady()
		if losing++; meter.Between(last, now).Lost == 0 {
			losing = 0
		}
		// Drops go on while it works through what has queued, and are known a second late.
		goesOn := losing > 0 || meter.Between(last.Add(-paceCheck), now).Drops > 0
		if goesOn && meter.Between(last.Add(paceCheck-timing.Settle), now).Starved() {
			in.starved.Store(max(losing, 1))
			in.refusing()
		}
		last = now
	}
}

// tellRefusals tells the portal whenever a client has been turned away. Clients pay to leave a relay that hides that.
func (in *instance) tellRefusals(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-in.refused:
			purpose, request := uplink.NoRoom, wire.Coder(nil)
			if seconds := in.starved.Swap(0); seconds > 0 {
				purpose, request = uplink.Starved, new(uplink.Count(seconds))
			}
			if u, err := in.awaitUplink(ctx); err == nil && u.Call(ctx, purpose, request, new(uplink.Count)) != nil {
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
