package relay

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

// maxPremature is far more than a home's wrong clocks send. Only someone who has the relay's secret can push them out, and so knows the relay already.
const maxPremature = 1 << 13

// premature is a [carrier.Premature] on the relay's disk. The file has random IDs, and no times.
type premature struct {
	path    string // empty for none
	changed chan struct{}

	mu  sync.Mutex
	ids []carrier.FlightID // oldest first
}

func loadPremature(dir string) (*premature, error) {
	p := &premature{changed: make(chan struct{}, 1)}
	if dir == "" {
		return p, nil
	}
	p.path = filepath.Join(dir, "data", "premature")
	data, err := host.ReadIfWritten(p.path)
	for size := len(carrier.FlightID{}); len(data) >= size; data = data[size:] {
		p.ids = append(p.ids, carrier.FlightID(data))
	}
	return p, err
}

func (p *premature) All() []carrier.FlightID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.ids)
}

func (p *premature) Add(id carrier.FlightID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ids = append(p.ids[max(len(p.ids)+1-maxPremature, 0):], id)
	host.Wake(p.changed)
}

// keep saves them as they come, at most once a second, and when ctx ends.
func (p *premature) keep(ctx context.Context, disk *host.Faults) {
	for p.path != "" && ctx.Err() == nil {
		select {
		case <-p.changed:
			if p.save(disk) != nil {
				host.Wake(p.changed)
			}
			host.Sleep(ctx, time.Second)
		case <-ctx.Done():
		}
	}
	if p.path != "" && len(p.changed) > 0 {
		p.save(disk) // The disk's faults are reported.
	}
}

func (p *premature) save(disk *host.Faults) error {
	var data []byte
	for _, id := range p.All() {
		data = append(data, id[:]...)
	}
	err := disk.Try(func() error { return host.WriteFile(p.path, data, 0o600) })
	disk.Note(p.path, err)
	return err
}
