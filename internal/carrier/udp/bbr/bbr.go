// Package bbr is congestion control for QUIC that does not treat every lost packet as
// congestion, since lines across a border lose many packets without any.
//
// It is a reduced BBR (Cardwell et al., ACM Queue 2016). It estimates the path's rate and
// its least round trip, paces at about that rate, and keeps less than twice their product
// in flight, or less while loss is heavy. Unlike BBR it measures the rate once for each
// round trip, so it keeps no record of single packets.
//
// It trusts the peer's acknowledgements as far as QUIC does, and up to maxWindow.
package bbr

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

type bytes = congestion.ByteCount

const (
	initialPackets = 32 // the first window, as in quic-go
	minPackets     = 4
	maxWindow      = 8 << 20 // bytes

	// startupGain doubles the rate each round trip. Startup ends after
	// startupRounds in which the rate has not grown by probeGain.
	startupGain   = 2 / math.Ln2
	startupRounds = 3
	// After that, one round in cycleRounds is probeGain faster than the known rate. The
	// next is slower, to drain any queue that this made.
	probeGain   = 1.25
	cycleRounds = 8
	// windowGain leaves room for late acknowledgements. It also bounds our part of a
	// shared queue, and so is less than BBR's own 2.
	windowGain = 1.7

	// The rate is the best of so many rounds.
	rateRounds = 10
	// The least round trip is measured again after rttLifetime, by leaving the
	// path almost empty for probeRTTTime.
	rttLifetime  = 10 * time.Second
	probeRTTTime = 200 * time.Millisecond

	// A round's loss is heavy beyond both of these. The limit on what is in flight
	// is then multiplied by backoff, and otherwise by regrowth.
	heavyLossShare, heavyLossPackets = 0.08, 6
	backoff, regrowth                = 0.85, 1.1

	// burst is how far the pacer may fall behind and still catch up, since timers are coarse.
	burst = 2 * time.Millisecond
	// No round trip counts as under leastRTT. The window would not hold a burst, and both ends would wake for every few packets.
	leastRTT = burst
)

// A Sender is the congestion controller of one connection.
type Sender struct {
	packet bytes
	gauge  *atomic.Int64
	rtt    congestion.RTTStatsProvider

	window   bytes
	limit    bytes   // on the window, because of heavy loss
	pace     float64 // bytes a second, or 0 before the first acknowledgement
	nextSend monotime.Time
	blocked  bool // the window has been full since the last packet was sent

	// A round lasts one round trip. Those in which the sender had too little to send are not counted.
	round       int
	roundBegan  monotime.Time
	acked, lost bytes               // in this round
	idleRounds  int                 // how many more will not be counted
	rates       [rateRounds]float64 // bytes a second

	minRTT       time.Duration
	minRTTAt     monotime.Time
	probeRTTEnds monotime.Time

	startupRate float64 // the rate when it last grew
	grewInRound int
	cruising    bool // startup has ended
}

// New returns a controller for a connection whose packets have this size.
// It keeps gauge at the number of bytes that are not yet acknowledged.
func New(packet congestion.ByteCount, gauge *atomic.Int64) *Sender {
	return &Sender{packet: packet, gauge: gauge, window: initialPackets * packet, limit: maxWindow}
}

func (s *Sender) rate() float64 { return slices.Max(s.rates[:]) }

// product returns a multiple of the path's rate times its round trip.
func (s *Sender) product(gain float64) bytes {
	return bytes(min(gain*s.rate()*s.minRTT.Seconds(), maxWindow))
}

// OnPacketSent is given inFlight with this packet counted in.
func (s *Sender) OnPacketSent(now monotime.Time, inFlight bytes, _ congestion.PacketNumber, size bytes, wantsAck bool) {
	s.gauge.Store(int64(inFlight))
	if !wantsAck {
		return
	}
	// If neither the pacer nor the window held this packet back, the sender had nothing to
	// send. This round and the next, which has its acknowledgements, say little of the path.
	wasIdle := now.Sub(s.nextSend) > 2*burst && !s.blocked
	if wasIdle || now.Before(s.probeRTTEnds) {
		s.idleRounds = 2
	}
	s.blocked = !s.CanSend(inFlight)
	s.nextSend = max(s.nextSend, now.Add(-burst))
	if s.pace > 0 {
		s.nextSend = s.nextSend.Add(time.Duration(float64(size) / s.pace * float64(time.Second)))
	}
}

// OnCongestionEventEx takes all that one acknowledgement, or one timeout, has shown.
func (s *Sender) OnCongestionEventEx(inFlight bytes, now monotime.Time, acked []congestion.AckedPacketInfo, lost []congestion.LostPacketInfo) {
	rtt := max(s.rtt.LatestRTT(), leastRTT)
	if s.minRTT > 0 && now.Sub(s.minRTTAt) > rttLifetime {
		s.minRTT, s.probeRTTEnds = 0, now.Add(rtt+probeRTTTime) // The path takes rtt to empty.
	}
	if s.minRTT == 0 || rtt <= s.minRTT {
		s.minRTT, s.minRTTAt = rtt, now
	}
	if now.Sub(s.roundBegan) > rtt {
		s.endRound(now)
	}
	for _, p := range lost {
		s.lost, inFlight = s.lost+p.BytesLost, inFlight-p.BytesLost
	}
	for _, p := range acked {
		s.acked, inFlight = s.acked+p.BytesAcked, inFlight-p.BytesAcked
	}
	s.gauge.Store(int64(inFlight))
	best := &s.rates[s.round%rateRounds]
	*best = max(*best, float64(s.acked)/rtt.Seconds())
	s.setPaceAndWindow(now)
}

func (s *Sender) endRound(now monotime.Time) {
	heavyLoss := s.lost > heavyLossPackets*s.packet && float64(s.lost) > heavyLossShare*float64(s.lost+s.acked)
	if heavyLoss {
		// With a queue too, the path is full. The sender then often waits for its peer's window, so no round would count.
		s.cruising = s.cruising || s.rtt.LatestRTT() > s.minRTT*3/2
		// Leave room to probe. Otherwise random loss would lower the measured
		// rate, and with it this floor, round after round.
		s.limit = max(bytes(backoff*float64(s.GetCongestionWindow())), s.product(probeGain))
	} else {
		s.limit = min(bytes(regrowth*float64(s.limit))+s.packet, maxWindow)
	}
	s.roundBegan, s.acked, s.lost = now, 0, 0
	if s.idleRounds > 0 {
		s.idleRounds--
		return
	}
	if s.rate() >= s.startupRate*probeGain {
		s.startupRate, s.grewInRound = s.rate(), s.round
	}
	s.cruising = s.cruising || s.round-s.grewInRound >= startupRounds
	s.round++
	s.rates[s.round%rateRounds] = 0
}

func (s *Sender) setPaceAndWindow(now monotime.Time) {
	if s.cruising {
		gains := [cycleRounds]float64{probeGain, 2 - probeGain, 1, 1, 1, 1, 1, 1}
		s.pace = max(gains[s.round%cycleRounds]*s.rate(), float64(s.packet))
		s.window = s.product(windowGain) + minPackets*s.packet
	} else {
		s.pace = startupGain * max(s.rate(), float64(initialPackets*s.packet)/s.minRTT.Seconds())
		s.window = max(s.product(startupGain), initialPackets*s.packet)
	}
	if now.Before(s.probeRTTEnds) {
		s.window = 0 // or our own queue would count as part of the path
	}
}

func (s *Sender) GetCongestionWindow() bytes             { return max(min(s.window, s.limit), minPackets*s.packet) }
func (s *Sender) CanSend(inFlight bytes) bool            { return inFlight < s.GetCongestionWindow() }
func (s *Sender) HasPacingBudget(now monotime.Time) bool { return !now.Before(s.nextSend) }
func (s *Sender) TimeUntilSend(bytes) monotime.Time      { return s.nextSend }
func (s *Sender) InSlowStart() bool                      { return !s.cruising }
func (s *Sender) InRecovery() bool                       { return false }
func (s *Sender) SetMaxDatagramSize(size bytes)          { s.packet = size }

func (s *Sender) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) { s.rtt = rtt }

// QUIC's interface requires these too, but OnCongestionEventEx has the same information.

func (s *Sender) MaybeExitSlowStart()                                                {}
func (s *Sender) OnPacketAcked(congestion.PacketNumber, bytes, bytes, monotime.Time) {}
func (s *Sender) OnCongestionEvent(congestion.PacketNumber, bytes, bytes)            {}
func (s *Sender) OnRetransmissionTimeout(bool)                                       {}

var _ congestion.CongestionControlEx = (*Sender)(nil)
