package portal

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

const (
	// maxDeposits bounds the relays whose deposits are held. Each costs a puzzle.
	maxDeposits = 60_000
	// restPerDeposit follows each save, for each deposit in it. So a large portal writes no more than a small one, and a crash forgets a minute at most.
	restPerDeposit = time.Millisecond
)

// deposits are relays' counts of traffic. They outlast a relay's entry, since a disk takes days to replace.
type deposits struct {
	file    string
	disk    *host.Faults
	unsaved chan struct{}

	mu      sync.Mutex
	byRelay map[record.Key]uplink.Deposit
}

type savedDeposit struct {
	relay   record.Key
	deposit uplink.Deposit
}

func (d *savedDeposit) Code(c *wire.Codec) {
	d.relay.Code(c)
	d.deposit.Code(c)
}

type savedDeposits []savedDeposit

func (all *savedDeposits) Code(c *wire.Codec) {
	c.Version()
	wire.List(c, (*[]savedDeposit)(all), maxDeposits)
}

// loadDeposits begins with none if the file cannot be read. They are only a relay's last resort.
func loadDeposits(file string, disk *host.Faults) *deposits {
	d := &deposits{file: file, disk: disk, unsaved: make(chan struct{}, 1), byRelay: map[record.Key]uplink.Deposit{}}
	var saved savedDeposits
	if data, err := os.ReadFile(file); err == nil && wire.Unmarshal(data, &saved) == nil {
		for _, s := range saved {
			d.byRelay[s.relay] = s.deposit
		}
	}
	return d
}

// swap returns what a relay last left, and takes the new one unless that is empty.
func (d *deposits) swap(relay record.Key, given uplink.Deposit) uplink.Deposit {
	d.mu.Lock()
	defer d.mu.Unlock()
	held, known := d.byRelay[relay]
	if len(given) == 0 {
		return held
	}
	if !known && len(d.byRelay) >= maxDeposits {
		for anyRelay := range d.byRelay {
			delete(d.byRelay, anyRelay)
			break
		}
	}
	d.byRelay[relay] = given
	host.Wake(d.unsaved)
	return held
}

// keep saves them as they change, and once more when ctx ends. A write that fails is tried again.
func (d *deposits) keep(ctx context.Context) { host.KeepSaved(ctx, d.unsaved, d.save) }

// save returns how long to rest.
func (d *deposits) save() time.Duration {
	var all savedDeposits
	d.mu.Lock()
	for relay, deposit := range d.byRelay {
		all = append(all, savedDeposit{relay, deposit})
	}
	d.mu.Unlock()
	err := d.disk.Try(func() error { return host.WriteFile(d.file, wire.Marshal(&all), 0o600) })
	d.disk.Note(d.file, err)
	if err != nil {
		host.Wake(d.unsaved)
		return 5 * time.Second
	}
	return time.Duration(len(all)) * restPerDeposit
}

func (a *attachment) serveDeposit(stream net.Conn) {
	stream.SetDeadline(time.Now().Add(uplink.Timeout))
	var given uplink.Deposit
	if uplink.Receive(stream, &given, uplink.MaxHello) == nil {
		uplink.Send(stream, new(a.deposits.swap(a.relay.key, given)))
	}
}
