package record

import (
	"encoding/binary"

	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/wire"
)

// Each council member has a key for each home and period. Relays seal to it, and
// the home's identities are given it if they have paid their dues for that period.
//
// The keys of a run of periods form a hash chain that is used backwards, as in key
// regression (Fu, Kamara and Kohno, 2006). A period's key gives those before it in
// the run, and none after it, so one or two stand for all that an identity may have.
const (
	chainLength = 32 // periods
	// MaxHomeKeys is how many an identity needs from one member.
	MaxHomeKeys = 2
)

// A HomeKey is one council member's key for a home, in one period of
// tariff.KeyPeriod epochs and in the earlier ones of its chain.
type HomeKey struct {
	Member uint16
	Period uint32
	Seed   Seed
}

func (k *HomeKey) Code(c *wire.Codec) {
	c.U16(&k.Member)
	c.U32(&k.Period)
	k.Seed.Code(c)
}

// HomeKey returns the key for an epoch's period, of the council member with seed s.
func (s Seed) HomeKey(network Hash, member uint16, home uint64, epoch uint32) HomeKey {
	chain := epoch / tariff.KeyPeriod / chainLength
	last := HomeKey{
		Member: member,
		Period: chain*chainLength + chainLength - 1,
		Seed:   s.Derive("home key", network[:], binary.BigEndian.AppendUint64(nil, home), binary.BigEndian.AppendUint32(nil, chain)),
	}
	return last.at(epoch)
}

// HomeKeys returns the fewest of that member's keys that cover the epochs from first to last.
func (s Seed) HomeKeys(network Hash, member uint16, home uint64, first, last uint32) (keys []HomeKey) {
	const span = tariff.KeyPeriod * chainLength
	for chain := first / span; chain <= last/span; chain++ {
		keys = append(keys, s.HomeKey(network, member, home, min(last, chain*span+span-1)))
	}
	return keys
}

// Covers reports whether k opens what is sealed for an epoch.
func (k HomeKey) Covers(epoch uint32) bool {
	period := epoch / tariff.KeyPeriod
	return period <= k.Period && period/chainLength == k.Period/chainLength
}

// at returns the key for an epoch that k covers.
func (k HomeKey) at(epoch uint32) HomeKey {
	for ; k.Period > epoch/tariff.KeyPeriod; k.Period-- {
		k.Seed = Seed(Sum("earlier home key", k.Seed[:]))
	}
	return k
}
