package model

import (
	"math"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A Threat is a network and a censor's budget. Times are in days.
// Its strategies are off by default. Their flags in cmd/varnia/predict.go say what each gains the censor.
type Threat struct {
	Days       float64
	From       float64 // the day from which the peak and the mean are taken
	Relays     float64
	Clients    float64
	Churn      float64 // share of relays replaced a day
	AskRate    float64 // asks by one client a day
	Turnover   float64 // share of clients replaced a day
	Identities float64 // held at the start
	PerDay     float64 // puzzles bought a day
	BuyingDays float64 // for this long
	Silent     float64 // days before it starts to block; may be infinite
	Grind      bool    // it buys on every rung, and not only on the first
	Squat      bool    // it buys in bursts, to have homes to itself
	Ride       bool
	Follow     bool
	KnockFor   time.Duration // for which it can silence relays; 0 if it cannot
}

// ThreatOf returns the threat in a scenario, leaving out its events.
func ThreatOf(sc *scenario.Scenario) Threat {
	c := &sc.Censor
	t := Threat{
		Days:       days(sc.Duration.Duration),
		From:       days(sc.MeasureFrom.Duration),
		Relays:     float64(sc.Population.Relays),
		Clients:    float64(sc.Population.Clients),
		Churn:      sc.Churn.Relays,
		AskRate:    sc.Demand.Rate * day.Seconds() / float64(max(1, sc.Population.Clients)),
		Turnover:   sc.Churn.Clients,
		Identities: float64(c.Identities),
		PerDay:     float64(c.IdentitiesPerDay),
		BuyingDays: days(c.BuyingEnds.Duration),
		Silent:     days(c.Wake.Duration + c.BlockDelay.After),
		Grind:      c.Uses(scenario.Grind) || c.Uses(scenario.Shadow),
		Squat:      c.Uses(scenario.Squat),
		Ride:       c.Uses(scenario.Ride),
		Follow:     c.Uses(scenario.Follow) || c.FrontShare > 0,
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
		known := t.known(set, t.From+(t.Days-t.From)*float64(i)/samples)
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
	if t.Follow && t.Identities+t.PerDay > 0 { // following needs no puzzles, so they bound nothing
		return 1
	}
	// A blocked home is retired before its members have asked once each, and from then on
	// its relay is not replaced.
	retired := t.Silent + 1/t.AskRate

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

// bought bounds the new homes whose relays the censor knows on day d.
//
// It first enters those that other people's vouchers and the overdraft open, on the
// cheapest rung first. If it blocks them, the same people open as many on the next rung.
// With the puzzles that remain it fills homes by itself, and it keeps for good any in
// which its identities are nearly all the members.
func (t Threat) bought(set seating.Settings, d, retired float64) (homes float64) {
	buying := min(d, t.BuyingDays)
	perHome := max(float64(set.MinHome), t.Clients/t.homes(set))
	people, puzzles := t.Turnover*t.Clients, t.PerDay
	if people == 0 {
		retired = math.Inf(1) // nobody will pay to leave them
	}
	left := t.accrued(buying, retired) * t.survival(d-max(buying, retired)) // of a home a day
	rungs := 1
	if t.Grind {
		rungs = ladder.Rungs
	}
	for rung := range rungs {
		overdraft, effort := set.Overdraft(rung, int(t.Relays)), float64(ladder.Effort(rung))
		entered := min(puzzles/effort, people/perHome+float64(overdraft.Rate)/days(overdraft.Per))
		puzzles -= entered * effort
		homes += entered*left + min(float64(overdraft.Burst), puzzles*buying/effort)*t.survival(d-retired)
	}
	if puzzles <= people && !t.Squat {
		return homes + puzzles/perHome*left
	}
	// Its identities count as load, so each home that it fills is larger than the last.
	return homes + t.homes(set)*math.Log1p(puzzles*buying/(perHome*t.homes(set)))
}

// standing is the most that can be left on day d of what a budget has allowed.
// The burst may be saved until last.
func (t Threat) standing(b seating.Budget, d float64) float64 {
	return float64(b.Burst) + float64(b.Rate)/days(b.Per)*t.accrued(d, 0)
}

// accrued is what is left on day d of one relay a day.
func (t Threat) accrued(d, from float64) float64 {
	if !(d > from) || t.Churn == 0 {
		return d
	}
	left := t.survival(d - from)
	return from*left + (1-left)/t.Churn
}
