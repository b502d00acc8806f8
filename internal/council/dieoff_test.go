package council

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// BenchmarkDieOff has 16 portals report at once that a fifth of Varnia's 40,000 relays are
// gone, to members that are 40 ms apart. Each successor is timed from then until its portal has
// its grant, and until a threshold of members have its registration. Relays take no time.
func BenchmarkDieOff(b *testing.B) {
	const portals, relays = 16, 40_000
	identities, signers := varnia(0), map[record.Key]record.Signer{}
	for i := range relays {
		signers[keyOf("relay", i)] = seedOf("relay", i).Signer()
	}
	for _, size := range []int{1, 4, 7} {
		b.Run(fmt.Sprint("members=", size), func(b *testing.B) {
			w := newWorldOf(b, size, portals, varniaParams())
			w.carry = func(c net.Conn) net.Conn { return delayed(c, 20*time.Millisecond) }
			w.found(100, relays, identities)
			d := &dieOff{world: w, signers: signers, votes: map[record.Grant][]record.Vote{}, copies: map[record.Hash]int{}}
			ctx, stop := context.WithCancel(b.Context())
			var inStep, running sync.WaitGroup
			for portal := range portals {
				d.outboxes = append(d.outboxes, map[uint16]chan []byte{})
				for _, m := range w.members[:size] {
					d.outboxes[portal][m.ID] = make(chan []byte, relays)
				}
			}
			for portal := range portals {
				for _, m := range w.members[:size] {
					inStep.Add(1)
					running.Go(func() { d.poll(ctx, portal, m, sync.OnceFunc(inStep.Done)) })
					running.Go(func() { d.report(ctx, portal, m) })
				}
			}
			inStep.Wait()
			time.Sleep(3 * time.Second)

			d.mu.Lock()
			d.began = time.Now()
			d.mu.Unlock()
			for portal := range portals {
				var events control.Events
				for i := portal; i < relays; i += 5 * portals {
					events = append(events, control.Event{Change: control.Gone, Relay: keyOf("relay", i), Asked: true})
				}
				for batch := range slices.Chunk(events, control.MaxEvents) {
					q := &control.Report{Events: control.Sign(w.network.EraID(), seedOf("portal", portal).Signer(), time.Now(), &batch)}
					for _, m := range w.members[:size] {
						running.Go(func() { w.askOnce(m, w.signed(seedOf("portal", portal), q)) })
					}
				}
			}
			time.Sleep(20 * time.Second)
			stop()
			running.Wait()
			if len(d.granted) == 0 || len(d.copied) != len(d.granted) {
				b.Fatalf("%d successors had grants, and %d were registered", len(d.granted), len(d.copied))
			}
			b.ReportMetric(float64(len(d.granted)), "successors")
			for name, times := range map[string][]time.Duration{"grant": d.granted, "copy": d.copied} {
				b.ReportMetric(times[len(times)/2].Seconds(), name+"-p50-s")
				b.ReportMetric(times[len(times)*99/100].Seconds(), name+"-p99-s")
			}
		})
	}
}

// A dieOff plays the portals' part in BenchmarkDieOff.
type dieOff struct {
	*world
	signers  map[record.Key]record.Signer
	outboxes []map[uint16]chan []byte // of registrations, by portal and member

	mu              sync.Mutex
	began           time.Time
	votes           map[record.Grant][]record.Vote
	copies          map[record.Hash]int // members that have each registration, by its digest
	granted, copied []time.Duration
}

// poll calls inStep once it has every epoch's grants.
func (d *dieOff) poll(ctx context.Context, portal int, m *testMember, inStep func()) {
	for q := d.firstPoll(); ctx.Err() == nil; {
		var changes control.Changes
		if reply, err := d.askOnce(m, d.signed(seedOf("portal", portal), q)); err != nil || reply.Decode(&changes) != nil {
			host.Sleep(ctx, time.Second/4)
			continue
		}
		for _, grants := range changes.Grants {
			d.register(portal, grants.Endorsed)
		}
		if advance(q, &changes) {
			inStep()
		}
	}
}

func (d *dieOff) register(portal int, endorsed []control.Endorsed) {
	var ready []record.Registration
	d.mu.Lock()
	for _, e := range endorsed {
		if g := e.Grant; !d.began.IsZero() && g.Seat > 0 && g.Epoch == 0 && !slices.Contains(d.votes[g], e.Endorsement) {
			if d.votes[g] = append(d.votes[g], e.Endorsement); len(d.votes[g]) == int(d.network.Roster().Threshold) {
				d.granted = append(d.granted, time.Since(d.began))
				ready = append(ready, record.Registration{Grant: g, Endorsements: slices.Clone(d.votes[g]), Expires: time.Now().Add(time.Minute), Sealed: new(record.Sealed)})
			}
		}
	}
	d.mu.Unlock()
	for _, r := range ready {
		slices.SortFunc(r.Endorsements, func(a, b record.Vote) int { return int(a.Member) - int(b.Member) })
		raw := r.Sign(d.network.ID(), d.signers[r.Grant.Relay])
		if r.Grant.Relay[0] == 0 { // a sample, since members do not say whether they kept one
			must(record.VerifyRegistration(d.network, raw))
		}
		for _, outbox := range d.outboxes[portal] {
			outbox <- raw
		}
	}
}

func (d *dieOff) report(ctx context.Context, portal int, m *testMember) {
	var sending sync.WaitGroup
	defer sending.Wait()
	outbox, last := d.outboxes[portal][m.ID], time.Time{}
	for host.Sleep(ctx, 15*time.Millisecond) {
		q := new(control.Report)
		for range min(len(outbox), control.MaxRegistrations) {
			q.Registrations = append(q.Registrations, <-outbox)
		}
		if len(q.Registrations) == 0 && time.Since(last) < time.Second {
			continue
		}
		last = time.Now()
		sending.Go(func() {
			for wait := time.Second / 4; ; wait *= 2 {
				if reply, err := d.askOnce(m, d.signed(seedOf("portal", portal), q)); err == nil && reply.Status == message.OK {
					break
				}
				if len(q.Registrations) == 0 || wait > 4*time.Second || !host.Sleep(ctx, wait) {
					return
				}
			}
			d.mu.Lock()
			defer d.mu.Unlock()
			for _, raw := range q.Registrations {
				name := record.Digest(raw)
				if d.copies[name]++; d.copies[name] == int(d.network.Roster().Threshold) {
					d.copied = append(d.copied, time.Since(d.began))
				}
			}
		})
	}
}
