package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/tariff"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A Threat is a network and a censor's budget. Times are in days.
type Threat struct {
	Days       float64
	Relays     float64
	Clients    float64
	Churn      float64 // share of relays replaced a day
	AskRate    float64 // asks by one client a day
	Turnover   float64 // share of clients replaced a day
	Identities float64 // held at the start
	PerDay     float64 // puzzles bought a day
	BuyingDays float64 // for this long
	Silent     float64 // days before it starts to block; may be infinite
	SavesUntil float64 // the day before which it redeems nothing that it buys
	Grind      bool    // it spends on whichever rung does most harm, and not only on the first
	PaysDues   bool
	Ride       bool
	Follow     bool
	KnockFor   time.Duration // for which it can silence relays; 0 if it cannot
}

// ThreatOf returns the threat in a scenario, leaving out its events.
func ThreatOf(sc *scenario.Scenario) Threat {
	c := &sc.Censor
	t := Threat{
		Days:       days(sc.Duration.Duration),
		Relays:     float64(sc.Population.Relays),
		Clients:    float64(sc.Population.Clients),
		Churn:      sc.Churn.Relays,
		AskRate:    sc.Demand.Rate * day.Seconds() / float64(max(1, sc.Population.Clients)),
		Turnover:   sc.Churn.Clients,
		Identities: float64(c.Identities),
		PerDay:     float64(c.IdentitiesPerDay),
		BuyingDays: days(c.BuyingEnds.Duration),
		Silent:     days(c.Wake.Duration + c.BlockDelay.After),
		SavesUntil: days(c.SavesUntil.Duration),
		Grind:      c.Uses(scenario.Grind) || c.Uses(scenario.Shadow),
		PaysDues:   c.Uses(scenario.PayDues),
		Ride:       c.Uses(scenario.Ride),
		Follow:     c.Uses(scenario.Follow),
	}
	if t.BuyingDays == 0 {
		t.BuyingDays = math.Inf(1)
	}
	if sc.Churn.Lifetime == scenario.TwoClass { // what counts is how long a known relay may live
		t.Churn /= stableFactor * (1 - stableShare + stableShare/stableFactor)
	}
	if c.BlockDelay.Wave {
		t.Silent = math.Inf(1)
	}
	if c.Uses(scenario.KnockOut) {
		t.KnockFor = c.KnockFor.Duration
	}
	return t
}

// A Prediction bounds the share of live relays that a censor can expect to know.
// A single run may exceed it by chance, by about the square root of the count.
type Prediction struct {
	Peak, Mean, Final float64
	// CutOff is the share of users whom the identities held at the start can cut off.
	CutOff float64
}

// Predict evaluates the closed-form bound, which docs/threat-model.md derives.
func Predict(set seating.Settings, t Threat) Prediction {
	p := Prediction{CutOff: t.poisoned(set, t.Identities) / t.homes(set), Final: t.known(set, t.Days)}
	for i := range samples + 1 {
		known := t.known(set, t.Days*float64(i)/samples)
		p.Peak, p.Mean = max(p.Peak, known), p.Mean+known/(samples+1)
	}
	return p
}

func (t Threat) homes(set seating.Settings) float64 {
	return t.Relays * float64(seating.Whole-set.Reserve) / seating.Whole
}

// poisoned is the number of homes that n identities spread at random get into.
func (t Threat) poisoned(set seating.Settings, n float64) float64 {
	return -t.homes(set) * math.Expm1(-n/t.homes(set))
}

// known is the bound on day d.
func (t Threat) known(set seating.Settings, d float64) float64 {
	if t.Follow && t.Identities+t.PerDay > 0 { // it needs no puzzles, so they bound nothing
		return 1
	}
	// A blocked home is retired once a few members have left, or all of them if it
	// is refilled at once; from then on its relay is not replaced.
	users := max(1, t.Clients/t.homes(set))
	retired := t.Silent + 2*float64(set.RetireAfter)/(users*t.AskRate)

	founders, riders := t.Identities, 0.0
	if t.Ride {
		founders, riders = t.Identities*2/5, t.Identities*3/5
	}
	homes := t.poisoned(set, founders) * t.survival(d-retired)
	// Riders wait for a crowd, which takes a few asks' time to pass.
	homes += riders * t.survival(d-retired-1/t.AskRate)
	homes += t.bought(set, d, retired)

	known := homes
	if t.KnockFor > 0 {
		doubtful := set.DoubtfulRefills.Of(int(t.Relays))
		each := 2.0 // its relay, and one successor
		if t.KnockFor > set.Doubt {
			each = 1 + t.standing(set.Refills, d)
		}
		known = homes*each + t.standing(doubtful, d)
	}
	return min(1, known/t.Relays)
}

// survival is the share of relays that are still there after d days.
func (t Threat) survival(d float64) float64 {
	if !(d > 0) { // also if it is not a number, as when nobody asks
		return 1
	}
	return math.Exp(-t.Churn * d)
}

// bought bounds the relays of new homes that the censor knows on day d. It keeps
// up with a home's successors until the home is retired or its Sybil lapses.
func (t Threat) bought(set seating.Settings, d, retired float64) (homes float64) {
	last := min(d, t.BuyingDays)
	if t.PerDay == 0 || last <= t.SavesUntil {
		return 0
	}
	newcomers := t.Turnover * t.Clients
	if honest := t.Clients / t.homes(set) * newcomers / (newcomers + t.PerDay); honest < float64(set.RetireAfter) {
		retired = math.Inf(1) // too few of their members will pay to leave them
	}
	epoch := days(set.Epoch)
	stay := (tariff.Entry + tariff.PerPuzzle + tariff.KeyPeriod) * epoch
	// What it has saved is spent by the time that it wakes.
	saved := t.PerDay * min(t.SavesUntil, float64(record.DefaultParams(time.Time{}).VoucherLife)*epoch)
	spree := max(1, min(t.Silent, t.Days)-t.SavesUntil)

	const steps = 200
	step := (last - t.SavesUntil) / steps
	for i := range steps {
		at, puzzles := t.SavesUntil+(float64(i)+0.5)*step, t.PerDay
		if at < t.SavesUntil+spree {
			puzzles += saved / spree
		}
		kept := min(at+stay, max(at, retired))
		homes += step * t.entered(set, puzzles, at >= t.Silent) * t.survival(d-kept)
	}
	if t.PaysDues && d < retired {
		// A day's puzzles keep so many Sybils for a day, and the newest are the cheapest to keep to the end.
		sybilDays := t.PerDay * tariff.PerPuzzle * epoch
		homes += min(sybilDays*math.Log(tariff.MaxAhead/tariff.PerPuzzle), (last-t.SavesUntil)*t.PerDay)
	}
	// The cohorts that stand ready, and the overdrafts, are had once.
	ready := 3 * min(float64(set.Width), max(1, t.Relays/160))
	if t.Grind {
		ready *= 5
	}
	ready = min(ready, saved+(last-t.SavesUntil)*t.PerDay)
	return homes + ready*t.survival(d-min(t.SavesUntil+stay, max(t.SavesUntil, retired)))
}

// entered bounds the new homes that so many puzzles a day get into in a day. A rung
// opens one for each homeful of vouchers, be they honest or the censor's own. If it
// blocks what it learns, honest people go on to the next rung, and open homes there.
func (t Threat) entered(set seating.Settings, puzzles float64, blocks bool) (homes float64) {
	full := max(float64(set.MinHome), t.Clients/t.homes(set))
	overdraft := max(2, min(float64(set.Width), t.Relays/160)/8) / days(set.Epoch)
	people := t.Turnover * t.Clients
	if !t.Grind {
		return min(puzzles, t.opened(set, tariff.Newcomers, people+puzzles, full)+overdraft)
	}
	for rung := range tariff.Rungs {
		size := full
		if rung >= tariff.FirstDear {
			size = float64(set.SmallHome)
		}
		opened, effort := t.opened(set, rung, people, size)+overdraft, float64(tariff.Effort(rung))
		entered := min(opened, puzzles/effort)
		homes, puzzles = homes+entered, puzzles-entered*effort
		if !blocks {
			people = 0
		}
	}
	// With the rest it fills homes by itself.
	return homes + t.opened(set, tariff.Newcomers, puzzles, full)
}

// opened is the number of homes that a day's vouchers pay for on a rung.
func (t Threat) opened(set seating.Settings, rung int, vouchers, size float64) float64 {
	b := set.Rations[rung].Of(int(t.Relays))
	ration := float64(b.Rate)/days(b.Per) + float64(b.Burst)/max(1, min(t.Days, t.BuyingDays))
	within := min(vouchers/size, ration)
	return within + (vouchers-within*size)/float64(2*set.MaxHome)
}

// standing is the most that can be left on day d of what a budget has allowed.
// The burst may be saved until last.
func (t Threat) standing(b seating.Budget, d float64) float64 {
	accrued := d
	if t.Churn > 0 {
		accrued = (1 - t.survival(d)) / t.Churn
	}
	return float64(b.Burst) + float64(b.Rate)/days(b.Per)*accrued
}
