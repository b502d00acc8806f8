package council

import (
	"math"
	"strconv"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/seating"
)

func (m *server) publishMetrics() {
	r := m.Metrics
	r.Check("council", m.health)
	r.Warn("log", m.logWarning)
	r.Warn("stun", m.portals.CheckSTUNList)
	r.Warn("keys", m.rosters.KeysWarning)
	m.publishLedger()
	m.publishSeating()
	r.ExactFunc("council_clock_skew_seconds", "How far the wall clock is ahead of the network's time.", func() float64 { return m.Clock.Skew().Seconds() })
	r.ExactFunc("council_directories_ahead", "Epochs after this one that have a directory; -1 if this one has none.", m.onceCurrent(func() float64 {
		first := m.Epoch()
		epoch := first
		for m.Table(epoch) != nil {
			epoch++
		}
		return float64(epoch-first) - 1
	}))
	for name, down := range map[string]bool{"up": false, "down": true} {
		r.ExactFunc("council_nodes", "Admitted nodes.", func() (count float64) {
			m.View(func(s *state.State) {
				for _, is := range s.Nodes() {
					if is == down {
						count++
					}
				}
			})
			return count
		}, "state", name)
	}
}

// onceCurrent is for a figure whose low value raises an alarm. It is NaN while this member's state may be empty or old.
func (m *server) onceCurrent(read func() float64) func() float64 {
	return func() float64 {
		if !m.Ledger.Ready() {
			return math.NaN()
		}
		return read()
	}
}

// commitAge is BlockAge, but outlasts a restart: the state's time moves with the members' reports.
func (m *server) commitAge() (age time.Duration) {
	now := m.Clock.Now()
	m.View(func(s *state.State) { age = min(now.Sub(s.Now()), now.Sub(s.Network().Params().Genesis)) })
	return max(m.Machine.BlockAge(), age-reportTimeout)
}

func (m *server) publishLedger() {
	r := m.Metrics
	r.ExactFunc("council_commit_age_seconds", "Time since the last block with entries.", func() float64 { return m.commitAge().Seconds() })
	r.ExactFunc("council_height", "Blocks decided.", func() float64 { return float64(m.Ledger.Status().Height) })
	r.ExactFunc("council_members_linked", "Other members heard lately.", func() float64 { return float64(m.Ledger.Status().Linked) })
	r.GaugeFunc("council_entries_waiting", "Entries waiting for a block.", func() int64 { return int64(m.Ledger.Status().Waiting) })
}

func (m *server) publishSeating() {
	counts := func() (c seating.Counts) {
		m.View(func(s *state.State) { c = s.Seating().Counts() })
		return c
	}
	r := m.Metrics
	for st := range seating.Gone + 1 {
		r.GaugeFunc("council_relays", "Relays.", func() int64 { return int64(counts().Relays[st]) }, "state", st.String())
	}
	for way, name := range reach.WayNames {
		for _, st := range []seating.RelayState{seating.InReserve, seating.Serving} {
			r.GaugeFunc("council_carrier_relays", "Relays, by carrier.", func() (n int64) {
				m.View(func(s *state.State) { n = int64(s.Seating().CountOn(seating.Carrier(way), st)) })
				return n
			}, "carrier", name, "state", st.String())
		}
	}
	for rung := range ladder.Rungs {
		r.GaugeFunc("council_credit_homes", "Homes that a rung may open at once.", func() int64 { return int64(counts().Credit[rung]) }, "rung", strconv.Itoa(rung))
	}
	r.GaugeFunc("council_identities", "Identities remembered.", func() int64 { return int64(counts().Identities) })
	r.GaugeFunc("council_users", "Identities that have checked in lately.", func() int64 { return int64(counts().Users) })
	r.GaugeFunc("council_homes_waiting", "Homes waiting for a refill.", func() int64 { return int64(counts().Waiting) })
	r.ExactFunc("council_reserve_share", "Share of usable relays that no client knows, in whole hundredths.", m.onceCurrent(func() float64 {
		return math.Floor(100*counts().SecretShare()) / 100
	}))
}
