package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"time"
)

// Duration is a time.Duration written as a number and one unit.
type Duration struct{ time.Duration }

var durationSyntax = regexp.MustCompile(`^([-+]?[0-9]+(?:\.[0-9]+)?)(ms|s|m|h|d)$`)

var units = map[string]time.Duration{
	"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour,
}

// longest keeps sums of a few durations far from overflow.
const longest = 20 * 365 * 24 * time.Hour

// UnmarshalTOML implements toml.Unmarshaler.
func (d *Duration) UnmarshalTOML(v any) error {
	text, _ := v.(string)
	m := durationSyntax.FindStringSubmatch(text)
	if m == nil {
		return fmt.Errorf(`%#v is not a duration: write a number and one of ms, s, m, h, d in quotes, like "90s"`, v)
	}
	n, err := strconv.ParseFloat(m[1], 64)
	n *= float64(units[m[2]])
	if err != nil || math.Abs(n) > float64(longest) {
		return fmt.Errorf("%q is too long: the limit is 20 years", text)
	}
	d.Duration = time.Duration(math.Round(n))
	return nil
}

// BlockDelay is how soon the censor blocks an address that it has learned.
type BlockDelay struct {
	Wave  bool // only in a blocking wave
	After time.Duration
}

// UnmarshalTOML implements toml.Unmarshaler.
func (b *BlockDelay) UnmarshalTOML(v any) error {
	if text, _ := v.(string); text == "wave" {
		b.Wave = true
		return nil
	}
	var d Duration
	if err := d.UnmarshalTOML(v); err != nil {
		return fmt.Errorf(`%w, or "wave"`, err)
	}
	b.After = d.Duration
	return nil
}

// RTT is a log-normal distribution of round trips.
type RTT struct{ Median, P99 time.Duration }

// UnmarshalTOML implements toml.Unmarshaler.
func (r *RTT) UnmarshalTOML(v any) error {
	pair, _ := v.([]any)
	if len(pair) != 2 {
		return errors.New(`write a round trip as [median, p99], like ["150ms", "400ms"]`)
	}
	var median, p99 Duration
	if err := errors.Join(median.UnmarshalTOML(pair[0]), p99.UnmarshalTOML(pair[1])); err != nil {
		return err
	}
	*r = RTT{Median: median.Duration, P99: p99.Duration}
	if r.Median < 0 || r.P99 < r.Median || (r.Median == 0 && r.P99 > 0) {
		return errors.New("a round trip needs 0 < median <= p99, or both zero")
	}
	return nil
}

// Draw returns one round trip.
func (r RTT) Draw(rng *rand.Rand) time.Duration {
	if r.P99 == r.Median {
		return r.Median
	}
	const z99 = 2.3263478740 // the standard normal's 99th percentile
	sigma := math.Log(float64(r.P99)/float64(r.Median)) / z99
	return time.Duration(float64(r.Median) * math.Exp(sigma*rng.NormFloat64()))
}
