package testbed_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// waveBytes is what 30,000 moves of 128 bytes put in the ledger each second.
const waveBytes = 30_000 * 128

// padded is a portal's report of no events, which is long all the same.
type padded struct{ control.Events }

const paddedSize = waveBytes / 40

func (p *padded) Code(c *wire.Codec) {
	p.Events.Code(c)
	c.Fixed(make([]byte, paddedSize))
}

// fillLedger has the blocks grow as in such a wave, until the server that it returns is stopped.
func fillLedger(w *testbed.World) *testbed.Server {
	n := w.Network()
	check(w, recovery.AddBackupRosters(filepath.Join(w.Members[0].Dir(), "data"), n))
	filler := w.NewServers("filler", 1, func(ctx context.Context, p testbed.Process) error {
		client, member := rpc.NewClient(n, rpc.PoolConfig{Dial: p.Host.Dial}), n.Roster().Members[0].Peer
		defer client.Close()
		var reports sync.WaitGroup
		defer reports.Wait()
		for i := 0; host.Sleep(ctx, time.Second*paddedSize/waveBytes); i++ {
			portal := w.Portals[i%len(w.Portals)].Seed.Signer()
			var report message.Request = &control.Report{Events: control.Sign(n.EraID(), portal, time.Now(), new(padded))}
			reports.Go(func() { client.Ask(ctx, member, control.Sign(n.Recipient(member.Key), portal, time.Now(), report)) })
		}
		return nil
	})[0]
	filler.Start()
	return filler
}

func logSize(w *testbed.World, s *testbed.Server) (size int) {
	eachLogFile(w, s, func(_ string, data []byte) { size += len(data) })
	return size
}

// One gateway is down for the first part, and so comes back many parcels behind. At the end only the portals have the blocks.
func TestWitnessesKeepUpWithAWaveAndGiveItBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
		began := time.Now()
		join(w)
		calm := time.Since(began)

		w.Gateways[1].Kill()
		filler, filling := fillLedger(w), time.Now()
		time.Sleep(4 * time.Second)
		w.Gateways[1].Start()
		time.Sleep(3 * time.Second)
		w.Gateways[0].Kill()
		began = time.Now()
		newcomer := join(w)
		inWave := time.Since(began)
		loseCouncil(w)
		filler.Stop()

		want := int(time.Since(filling).Seconds() * waveBytes * 0.9)
		t.Logf("a newcomer took %v in calm, and %v in the wave, of which a portal keeps %d bytes", calm, inWave, logSize(w, w.Portals[0]))
		if slices.ContainsFunc(w.Portals, func(s *testbed.Server) bool { return logSize(w, s) < want }) {
			t.Fatalf("a portal keeps under %d bytes", want)
		}
		if inWave > calm+2*time.Second { // It may first try the gateway that is down.
			t.Errorf("a newcomer took %v in the wave, and %v in calm", inWave, calm)
		}
		for _, g := range w.Gateways {
			eachLogFile(w, g, func(path string, _ []byte) { os.Remove(path) })
		}
		w.Gateways[0].Start()
		restoreAll(w, backup, nothingLost)
		expectSuccessor(w, newcomer)
	})
}
