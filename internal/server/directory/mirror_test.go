package directory

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
)

// All gateways prune at about the same moment, so one stalled disk under them could silence them all.
func TestAMirrorAnswersWhileItsDiskIsBusy(t *testing.T) {
	network, err := record.NewNetwork(record.Roster{
		Params: record.DefaultParams(time.UnixMilli(1e12)), Threshold: 1,
		Members:  []record.Member{{ID: 1, Peer: record.Seed{1}.Peer("10.0.0.1:1")}},
		Gateways: []record.Gateway{{URL: "https://example.com/"}}, Portals: []record.Portal{{}},
	})
	if err != nil {
		t.Fatal(err)
	}
	m := Open(Config{Dir: t.TempDir(), Network: network, Clock: new(host.Host).NewClock()})
	later := network.Params().Ahead + 4
	m.tables[0], m.tables[later] = new(placement.Table), new(placement.Table)
	removed := 0
	m.prune(func(string) error {
		removed++
		if !m.mu.TryRLock() {
			t.Fatal("requests wait while a file is removed")
		}
		m.mu.RUnlock()
		return nil
	})
	if removed != 1 || m.Table(0) != nil || m.Table(later) == nil {
		t.Errorf("it removed %d files, and holds %v", removed, m.tables)
	}
}
