package seating

import (
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// Whole is 100%. Fractions are integers out of Whole, so that every machine computes alike.
const Whole = 10_000

// Settings are a network's published limits. All council members must use the
// same ones, so the council always uses Defaults. Only tests and the model change them.
type Settings struct {
	Genesis int64         // when epoch 0 begins
	Epoch   time.Duration // length of an epoch
	Lease   time.Duration // of a registration
	Ahead   uint64        // seats are granted this many epochs ahead

	Reserve   int           // fraction of relays kept out of service in calm times
	Probation time.Duration // unbroken uptime before a relay is proven; until then it is drawn only if no proven one fits
	Absence   uint64        // epochs for which a gone relay can return to its home
	Orphan    uint64        // epochs of a portal's silence that lose its relays

	// The most relays that one portal may enrol from a prefix, and from a wide prefix.
	// From one address it may enrol one.
	PerPrefix, PerWidePrefix int

	Grace   time.Duration // wait before a refill that nobody has asked for
	Refills Budget        // successors for one home

	// A relay that went silent less than Doubt ago may only have been knocked
	// offline. A home with two such relays, or whose portal is silent, is refilled only from DoubtfulRefills,
	// which the whole network shares, and which is a fraction of its relays.
	// So is one that uses up a second relay's monthly cap while the first is remembered.
	Doubt           time.Duration
	DoubtfulRefills Budget
	// PortalRefills is for the successors of one portal's relays that were given up, as a fraction of its relays.
	PortalRefills Budget

	Width   int           // most open homes with room on a cheap rung
	MinHome int           // fewest users that a relay is meant to carry
	Warmup  time.Duration // time that a newly seated relay needs to register

	Idle       uint64 // epochs without a check-in after which an identity is no load
	Forget     uint64 // and after which it is forgotten
	Spent      uint64 // epochs for which one without a home is remembered; must outlast any voucher
	Identities int    // most identities remembered
}

// A Budget allows Burst at once, and Rate more in each period of length Per.
type Budget struct {
	Burst, Rate int64
	Per         time.Duration
}

// Defaults returns the shipped settings for a network with the given calendar.
// Periods are multiples of the epoch; the comments give them for one of 6 h.
func Defaults(genesis int64, epoch time.Duration, ahead uint64) Settings {
	return Settings{
		Genesis: genesis,
		Epoch:   epoch,
		Ahead:   ahead,
		Lease:   epoch / 36, // 10 minutes

		Reserve:   2500,
		Probation: epoch,
		Absence:   max(28, ahead+2), // a week
		Orphan:    4,                // a day

		PerPrefix:     8,
		PerWidePrefix: 64,

		Grace:   max(epoch/720, 5*time.Second), // 30 s
		Refills: Budget{Burst: 4, Rate: 1, Per: 4 * epoch},

		Doubt:           epoch / 6,
		DoubtfulRefills: Budget{Burst: 25, Rate: 5, Per: epoch},
		PortalRefills:   Budget{Burst: 5000, Rate: 5000, Per: 4 * epoch}, // half, in a day

		Width:   64,
		MinHome: 32,
		Warmup:  5 * time.Second,

		Idle:   84,  // three weeks
		Forget: 360, // three months
		Spent:  114, // just over four weeks

		// Newcomers may fill three quarters: a million a day until they are forgotten, and thirty million others.
		Identities: 160_000_000,
	}
}

// room is the number of identities at which a rung is refused. The first may use three quarters of the limit,
// the next seven eighths, and so on, so a flood of cheap vouchers always leaves some for costlier ones.
func (set Settings) room(rung int) int { return set.Identities - set.Identities>>(rung+2) }

// comfortable is the number of proven relays in reserve, in a network of so many, above
// which there is no need to economise. The rest of the reserve is expected to be on probation.
func (set Settings) comfortable(relays int) int { return relays * set.Reserve * 4 / 5 / Whole }

// width is the number of homes with room that a rung keeps open, in a network of so many
// relays. A censor's vouchers land among them at random, so many are wasted on homes that it
// is already in. With one home open at a time, it could spend just one on each.
// Crowds come with cheap vouchers, so the costly rungs are narrower.
func (set Settings) width(rung, relays int) int {
	width := min(set.Width, relays/160)
	if rung >= ladder.FirstCostly {
		width /= 4
	}
	return max(1, width)
}

// Overdraft returns the homes that a rung may open beyond those that its vouchers have
// paid for: three times its width, and then its width in four days, for open homes
// whose relays leave by chance. A small network gets a minimum.
func (set Settings) Overdraft(rung, relays int) Budget {
	width := int64(set.width(rung, relays))
	return Budget{Burst: max(16, 3*width), Rate: max(16, width), Per: 16 * set.Epoch}
}

func (set Settings) epochAt(now int64) uint64 {
	return uint64((now - set.Genesis) / set.Epoch.Milliseconds())
}

// Of turns a budget given as a fraction into a number of relays. A small network gets a
// minimum, without which it could not move at all.
func (b Budget) Of(relays int) Budget {
	b.Burst = max(8, b.Burst*int64(relays)/Whole)
	b.Rate = max(2, b.Rate*int64(relays)/Whole)
	return b
}
