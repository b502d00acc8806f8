package record

import (
	"cmp"
	"errors"
	"math"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/wire"
)

// Params are the settings that a whole network shares.
type Params struct {
	// The first four are fixed for the life of the network.
	Genesis time.Time     `json:"genesis"`  // when epoch 0 begins
	Epoch   time.Duration `json:"epoch_ns"` // how long a region stays in one place
	Lease   time.Duration `json:"lease_ns"` // how long a registration lasts
	Ahead   uint32        `json:"ahead"`    // epochs that directories and grants are issued in advance

	PuzzleKiB    uint32 `json:"puzzle_kib"`    // memory of one Argon2id hash
	ClientEffort uint32 `json:"client_effort"` // the least for a voucher, in hashes for each search
	NodeEffort   uint32 `json:"node_effort"`   // the same for admitting a node
	VoucherLife  uint32 `json:"voucher_life"`  // in epochs

	MinNodes       uint32 `json:"min_nodes"`        // the first directories wait for this many
	NodeProbation  uint32 `json:"node_probation"`   // epochs of uptime before a node is listed
	NodesPerPrefix uint32 `json:"nodes_per_prefix"` // the most that one prefix may run
	Prefix4        uint8  `json:"prefix4"`          // bits of an IPv4 address that make its prefix
	Prefix6        uint8  `json:"prefix6"`          // the same for IPv6
	// SharedHosts tells relays apart by port as well as by IP address. A censor
	// blocks whole addresses, so this is for test networks only.
	// It lets those run many relays on one machine. Gain not measured; journal 141.
	SharedHosts bool `json:"shared_hosts"`

	MinRevision uint32 `json:"min_revision"` // clients and relays of an older Revision are told to update
}

// DefaultParams returns the shipped settings, for a network that begins at genesis.
func DefaultParams(genesis time.Time) Params {
	return Params{
		Genesis: time.UnixMilli(genesis.UnixMilli()),
		Epoch:   6 * time.Hour,
		Lease:   10 * time.Minute,
		Ahead:   13, // 72 hours, even from the last moment of an epoch

		PuzzleKiB:    puzzle.Shipped.MemoryKiB,
		ClientEffort: puzzle.Shipped.Effort,
		NodeEffort:   10 * puzzle.Shipped.Effort,
		VoucherLife:  112,

		MinNodes:       Replicas,
		NodeProbation:  4,
		NodesPerPrefix: 4,
		Prefix4:        24,
		Prefix6:        48,

		MinRevision: FoundingRevision,
	}
}

func (p *Params) Code(c *wire.Codec) {
	c.Time(&p.Genesis)
	c.Duration(&p.Epoch)
	c.Duration(&p.Lease)
	for _, v := range []*uint32{
		&p.Ahead, &p.PuzzleKiB, &p.ClientEffort, &p.NodeEffort, &p.VoucherLife,
		&p.MinNodes, &p.NodeProbation, &p.NodesPerPrefix,
	} {
		c.U32(v)
	}
	c.U8(&p.Prefix4)
	c.U8(&p.Prefix6)
	c.Bool(&p.SharedHosts)
	c.U32(&p.MinRevision)
}

// Validate reports the first setting that cannot work.
func (p Params) Validate() error {
	switch {
	case p.Lease < time.Second || p.Lease > p.Epoch:
		return errors.New("the lease must be at least 1s, and no longer than the epoch")
	case p.Epoch > 30*24*time.Hour:
		return errors.New("the epoch must be at most 30 days")
	case p.Ahead < 2 || p.Ahead > 64:
		return errors.New("directories must be issued 2 to 64 epochs ahead")
	case p.VoucherLife < 2 || p.VoucherLife > 1<<16:
		return errors.New("vouchers must last from 2 to 65536 epochs")
	case p.MinNodes == 0 || p.NodesPerPrefix == 0:
		return errors.New("the least number of nodes, and the limit per prefix, must be at least 1")
	case p.Prefix4 > 32 || p.Prefix6 > 128:
		return errors.New("a prefix has at most 32 bits in IPv4 and 128 in IPv6")
	}
	return cmp.Or(
		puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: p.ClientEffort}.Validate(),
		puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: p.NodeEffort}.Validate())
}

// EpochAt returns the epoch that t falls in. Before genesis that is 0.
func (p Params) EpochAt(t time.Time) uint32 {
	return uint32(min(max(t.Sub(p.Genesis)/p.Epoch, 0), math.MaxUint32))
}

// Start returns the first moment of an epoch.
func (p Params) Start(epoch uint32) time.Time {
	// In milliseconds, so that no epoch a peer names can overflow.
	ms := min(uint64(epoch)*uint64(p.Epoch.Milliseconds()), 1<<60)
	return time.UnixMilli(p.Genesis.UnixMilli() + int64(ms))
}

// End returns the first moment after an epoch.
func (p Params) End(epoch uint32) time.Time { return p.Start(epoch).Add(p.Epoch) }

// Slack is the error that is tolerated in an honest server's clock.
func (p Params) Slack() time.Duration { return min(max(p.Lease/10, time.Second), 30*time.Second) }

// OpensAt returns the moment from which replicas take registrations for an epoch.
func (p Params) OpensAt(epoch uint32) time.Time { return p.Start(epoch).Add(-p.Lease - p.Slack()) }

// Current reports whether a replica whose clock says now should answer lookups for an epoch.
func (p Params) Current(epoch uint32, now time.Time) bool {
	return !now.Before(p.Start(epoch).Add(-p.Slack())) && now.Before(p.End(epoch).Add(p.Slack()))
}

// Prefix returns the block of addresses, by default a /24 or /48, against which addr is counted.
func (p Params) Prefix(addr netip.Addr) netip.Prefix {
	addr, bits := addr.Unmap().WithZone(""), p.Prefix6
	if addr.Is4() {
		bits = p.Prefix4
	}
	return netip.PrefixFrom(addr, int(bits)).Masked()
}

// HostPrefix returns the addresses of addr's machine: in IPv6, one has a /64 to itself.
func HostPrefix(addr netip.Addr) netip.Prefix { return Params{Prefix4: 32, Prefix6: 64}.Prefix(addr) }

// WidePrefix returns the /16 or IPv6 /32 that addr is in: about the largest block
// that one party can easily obtain.
func WidePrefix(addr netip.Addr) netip.Prefix {
	return Params{Prefix4: 16, Prefix6: 32}.Prefix(addr)
}
