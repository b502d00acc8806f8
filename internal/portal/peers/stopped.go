package peers

// A peer that this portal cannot reach may have stopped, or be cut off. Its sessions are ended, and its relays replaced,
// only if others miss it too: the members, for whom each portal keeps signing its enroller, and the gateways, to which it
// sends pulses while the members may not be hearing it. Whoever says falsely that it runs can only make its peers wait.

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/uplink"
)

// pulseTimeout covers a first visit to a distant front.
const pulseTimeout = 3 * time.Second

// refusals is an unbroken run of dials that were refused.
type refusals struct{ first, last time.Time }

func (peer *peer) noteDial(err error) {
	if !host.IsRefused(err) {
		peer.refusals.Store(nil)
		return
	}
	run := refusals{time.Now(), time.Now()}
	if before := peer.refusals.Load(); before != nil {
		run.first = before.first
	}
	peer.refusals.Store(&run)
}

func (peer *peer) doubted() bool { return peer.to.Load().Silence() >= uplink.Quiet }

// doubted returns the peers that this portal does not hear.
func (m *Mesh) doubted() (keys []record.Key) {
	for key, known := range m.peers.Range {
		if known.(*peer).doubted() && len(keys) < record.MaxPortals {
			keys = append(keys, key.(record.Key))
		}
	}
	return keys
}

// hasStopped reports whether a peer's machine has refused dials for longer than a passing fault. A firewall can do that too.
func (m *Mesh) hasStopped(peer *peer, run *refusals) bool {
	m.wantsPulses.Store(new(time.Now()))
	if run.last.Sub(run.first) < timing.Settle {
		return false
	}
	// Either kind of witness may be out of reach, and then the other will do.
	byMembers, count := m.membersMiss(peer, run.first), m.pulses.Load()
	if count == nil || count.at.Before(run.first.Add(control.PulseLife)) {
		return byMembers && time.Since(run.first) > timing.Settle+pulseTimeout
	}
	return count.missed[peer.key] && (byMembers || !m.HasQuorum())
}

// HasVanished reports whether this portal, the members and the gateways all miss another. Keep calling it, since only that has gateways asked.
func (m *Mesh) HasVanished(key record.Key) bool {
	m.wantsPulses.Store(new(time.Now()))
	peer, count, lately := m.peer(key), m.pulses.Load(), time.Now().Add(-timing.Settle)
	if peer == nil || count == nil || count.at.Before(lately) {
		return false
	}
	return peer.doubted() && count.missed[key] && m.membersMiss(peer, lately)
}

// membersMiss reports whether enough members to include an honest one, asked about a peer since some time, had nothing fresh from it.
func (m *Mesh) membersMiss(peer *peer, since time.Time) bool {
	asked := m.askedForPeers.Load()
	if asked == nil || asked.at.Before(since) || !slices.Contains(asked.about, peer.key) {
		return false
	}
	return asked.date.Sub(time.UnixMilli(peer.signed.Load())) >= stoppedAfter
}

// A pulseCount is what the gateways answered to one pulse, if at least half of them did.
type pulseCount struct {
	at     time.Time           // when it was sent
	missed map[record.Key]bool // those that it asked about, and none had heard
}

// Pulse sends pulses until ctx ends, whenever the council may not be hearing this portal, or it needs the gateways' word on another.
func (m *Mesh) Pulse(ctx context.Context) {
	var sending sync.WaitGroup
	clients := map[record.Gateway]*gatewayhttp.Client{}
	keepOnly := func(gateways []record.Gateway) {
		for g, c := range clients {
			if !slices.Contains(gateways, g) {
				c.Close()
				delete(clients, g)
			}
		}
	}
	defer keepOnly(nil)
	defer sending.Wait()
	for m.told.Store(new(time.Now())); host.Sleep(ctx, control.PulseEvery); {
		var gateways []record.Gateway
		if m.needsPulses() {
			gateways = m.Network.Roster().Gateways
		}
		keepOnly(gateways)
		var to []*gatewayhttp.Client
		for _, g := range gateways {
			if clients[g] == nil {
				clients[g] = m.Gateway(g)
			}
			to = append(to, clients[g])
		}
		if len(to) > 0 {
			sending.Go(func() { m.sendPulse(ctx, to) })
		}
	}
}

func (m *Mesh) needsPulses() bool {
	wanted, unheard := m.wantsPulses.Load(), time.Since(*m.told.Load()) > signEvery+control.PulseEvery/4
	return unheard || !m.HasQuorum() || wanted != nil && time.Since(*wanted) < timing.GiveUp
}

// sendPulse waits for every gateway, since any may be the only one that hears a peer.
func (m *Mesh) sendPulse(ctx context.Context, gateways []*gatewayhttp.Client) {
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	doubted := m.doubted()
	pulse := control.Sign(m.Network.ID(), m.signer, m.Clock.Now(), &control.Pulse{Doubted: doubted})
	count, answers := &pulseCount{time.Now(), map[record.Key]bool{}}, make(chan *control.Pulses)
	for _, key := range doubted {
		count.missed[key] = true
	}
	for _, g := range gateways {
		go func() {
			running := new(control.Pulses)
			if reply, err := g.Ask(ctx, pulse); err != nil || reply.Decode(running) != nil {
				running = nil
			}
			answers <- running
		}()
	}
	answered := 0
	for range gateways {
		if running := <-answers; running != nil {
			answered++
			for _, key := range *running {
				delete(count.missed, key)
			}
		}
	}
	if last := m.pulses.Load(); 2*answered >= len(gateways) && (last == nil || last.at.Before(count.at)) {
		m.pulses.CompareAndSwap(last, count)
	}
}
