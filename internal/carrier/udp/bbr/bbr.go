// Package bbr is congestion control for QUIC that does not take every lost
// packet for congestion, since lines across a border lose many without any.
//
// It follows BBR (Cardwell et al., ACM Queue 2016): it estimates the path's
// bottleneck rate and its least round trip, paces at about that rate, and keeps
// in flight less than twice their product. Like later versions of BBR it also
// keeps less in flight while loss is heavy. It takes about half of a long
// queue from CUBIC, and most of a short one, as Linux's BBR does.
//
// It trusts the peer's acknowledgements as far as QUIC does, and up to maxWindow.
package bbr

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

type (
	bytes = congestion.ByteCount
	rate  = float64 // bytes a second
)

const (
	// Windows, in packets. The first is quic-go's own.
	initialPackets = 32
	minPackets     = 4
	maxWindow      = 8 << 20 // bytes

	// startupGain doubles the rate each round trip. Startup ends after
	// startupRounds in which the rate has not grown by startupGrowth.
	startupGain   = 2 / math.Ln2
	startupGrowth = 1.25
	startupRounds = 3

	// probeGain is how much faster than the known rate it sometimes tries.
	probeGain = 1.25

	// windowGain leaves room for late acknowledgements. It also bounds what we
	// hold of a shared queue, and so is less than BBR's own 2.
	windowGain = 1.7

	// The rate is the best of so many round trips.
	rateRounds = 10

	// The least round trip is measured anew after rttLifetime, by all but
	// emptying the path for probeRTTTime.
	rttLifetime  = 10 * time.Second
	probeRTTTime = 200 * time.Millisecond

	// A round trip's loss is heavy beyond both of these. The limit on what is in
	// flight then falls by backoff, and otherwise rises by regrowth.
	heavyLossShare   = 0.05
	heavyLossPackets = 6
	backoff          = 0.85
	regrowth         = 1.1

	// burst is how far the pacer may fall behind and still catch up, since
	// timers are coarse.
	burst = 2 * time.Millisecond
)

// cruiseGains are the pacing gains of successive round trips: one that looks
// for more room, one that drains the queue which that made, and six at the rate.
var cruiseGains = [...]float64{probeGain, 2 - probeGain, 1, 1, 1, 1, 1, 1}

type mode int

const (
	startup mode = iota
	drain
	cruise
	probeRTT
)

// A Sender is the congestion controller of one connection.
type Sender struct {
	packet bytes
	gauge  *atomic.Int64
	rtt    congestion.RTTStatsProvider
	sampler

	mode     mode
	window   bytes
	limit    bytes // on the window, because of heavy loss
	pace     rate
	nextSend monotime.Time
	blocked  bool // the window has been full since the last packet was sent

	round     int
	roundEnds bytes // once a packet sent after so many were delivered is acknowledged
	acked     bytes // in this round
	lost      bytes
	rates     [rateRounds]rate

	minRTT   time.Duration
	minRTTAt monotime.Time

	full        bool // startup has found the path's rate
	fullRate    rate
	stillRounds int
	phase       int // in cruiseGains
	phaseBegan  monotime.Time
	probeEnds   monotime.Time // zero until the path is empty enough
}

// New returns a controller for a connection whose packets have this size.
// It keeps gauge at the number of bytes that are not yet acknowledged.
func New(packet congestion.ByteCount, gauge *atomic.Int64) *Sender {
	return &Sender{packet: packet, gauge: gauge, sampler: newSampler(), window: initialPackets * packet, limit: maxWindow}
}

func (s *Sender) rate() rate { return slices.Max(s.rates[:]) }

// product returns a multiple of the path's rate times its round trip.
func (s *Sender) product(gain float64) bytes {
	return bytes(min(gain*s.rate()*s.minRTT.Seconds(), maxWindow))
}

func (s *Sender) gain() float64 {
	switch s.mode {
	case startup:
		return startupGain
	case drain:
		return 1 / startupGain
	case cruise:
		return cruiseGains[s.phase]
	}
	return 1
}

// OnPacketSent is given inFlight with this packet counted in.
func (s *Sender) OnPacketSent(now monotime.Time, inFlight bytes, number congestion.PacketNumber, size bytes, wantsAck bool) {
	s.gauge.Store(int64(inFlight))
	if !wantsAck {
		return
	}
	// If neither the pacer nor the window held this packet back, the sender had
	// nothing to send, and the next samples say little of the path.
	idle := now.Sub(s.nextSend) > 2*burst && !s.blocked
	s.sent(now, number, size, inFlight, idle || s.mode == probeRTT)
	s.blocked = !s.CanSend(inFlight)
	s.nextSend = max(s.nextSend, now.Add(-burst))
	if s.pace > 0 {
		s.nextSend = s.nextSend.Add(time.Duration(float64(size) / s.pace * float64(time.Second)))
	}
}

// OnCongestionEventEx takes all that one acknowledgement, or one timeout, has shown.
func (s *Sender) OnCongestionEventEx(inFlight bytes, now monotime.Time, acked []congestion.AckedPacketInfo, lost []congestion.LostPacketInfo) {
	prior := inFlight
	for _, p := range lost {
		s.forget(p.PacketNumber)
		s.lost += p.BytesLost
		inFlight -= p.BytesLost
	}
	var delivered bytes
	rttExpired := s.minRTT > 0 && now.Sub(s.minRTTAt) > rttLifetime
	for _, p := range acked {
		inFlight -= p.BytesAcked
		delivered += p.BytesAcked
		if sample, ok := s.acknowledged(now, p.PacketNumber, p.BytesAcked); ok {
			s.acked += p.BytesAcked
			s.learn(now, sample)
		}
	}
	s.gauge.Store(int64(inFlight))
	if s.minRTT == 0 {
		return
	}
	s.advance(now, prior, inFlight, rttExpired)
	s.adjust(delivered)
}

func (s *Sender) learn(now monotime.Time, sample sample) {
	// QUIC numbers a handshake's packets apart from the rest, but does not tell us
	// which are which. So only it can time a round trip, and a sample that is
	// quicker than any has confused two packets.
	rtt := max(s.rtt.LatestRTT(), time.Microsecond)
	if s.minRTT == 0 || rtt <= s.minRTT || now.Sub(s.minRTTAt) > rttLifetime {
		s.minRTT, s.minRTTAt = rtt, now
	}
	if sample.interval < s.rtt.MinRTT() {
		return
	}
	if sample.deliveredBefore >= s.roundEnds {
		s.endRound(sample.idle)
	}
	if !sample.idle || sample.rate > s.rate() {
		best := &s.rates[s.round%rateRounds]
		*best = max(*best, sample.rate)
	}
}

func (s *Sender) endRound(idle bool) {
	heavyLoss := s.lost > heavyLossPackets*s.packet && float64(s.lost) > heavyLossShare*float64(s.lost+s.acked)
	if heavyLoss {
		// Leave room to probe. Otherwise loss that is not of our making would lower
		// the measured rate, and with it this floor, round after round.
		s.limit = max(bytes(backoff*float64(min(s.limit, s.window))), s.product(probeGain))
	} else {
		s.limit = min(bytes(regrowth*float64(s.limit))+s.packet, maxWindow)
	}
	s.roundEnds, s.acked, s.lost = s.delivered, 0, 0
	if idle {
		return // and the best rate does not age
	}
	if s.rate() >= s.fullRate*startupGrowth {
		s.fullRate, s.stillRounds = s.rate(), 0
	} else if s.stillRounds++; s.stillRounds >= startupRounds {
		s.full = true
	}
	s.round++
	s.rates[s.round%rateRounds] = 0
}

// advance moves from one mode, or one phase of cruising, to the next.
func (s *Sender) advance(now monotime.Time, prior, inFlight bytes, rttExpired bool) {
	switch {
	case rttExpired && s.mode != probeRTT:
		s.mode, s.probeEnds = probeRTT, 0
	case s.mode == probeRTT && s.probeEnds == 0:
		if inFlight <= s.GetCongestionWindow() {
			s.probeEnds = now.Add(max(probeRTTTime, s.minRTT))
		}
	case s.mode == probeRTT && now.After(s.probeEnds):
		s.mode, s.minRTTAt = startup, now
		if s.full {
			s.beginCruise(now)
		}
	case s.mode == startup && s.full:
		s.mode = drain
	case s.mode == drain && inFlight <= max(s.product(1), minPackets*s.packet):
		s.beginCruise(now)
	case s.mode == cruise && s.phaseIsOver(now, prior):
		s.phase, s.phaseBegan = (s.phase+1)%len(cruiseGains), now
	}
}

// beginCruise starts at a steady phase, drawn so that flows do not probe in step.
func (s *Sender) beginCruise(now monotime.Time) {
	s.mode, s.phase, s.phaseBegan = cruise, 2+rand.IntN(len(cruiseGains)-2), now
}

func (s *Sender) phaseIsOver(now monotime.Time, inFlight bytes) bool {
	lasted := now.Sub(s.phaseBegan) > s.minRTT
	switch gain := s.gain(); {
	case gain > 1:
		return lasted && (s.lost > 0 || inFlight >= s.product(gain))
	case gain < 1:
		return lasted || inFlight <= s.product(1)
	}
	return lasted
}

// adjust sets the pace and the window from the model.
func (s *Sender) adjust(delivered bytes) {
	if s.full {
		s.pace = max(s.gain()*s.rate(), float64(s.packet))
		s.window = min(s.window+delivered, s.product(windowGain)+minPackets*s.packet)
	} else {
		firstPace := float64(initialPackets*s.packet) / s.minRTT.Seconds()
		s.pace = startupGain * max(s.rate(), firstPace)
		if s.window < s.product(startupGain) || s.delivered < initialPackets*s.packet {
			s.window += delivered
		}
	}
	s.window = min(s.window, maxWindow)
}

func (s *Sender) GetCongestionWindow() bytes {
	window := min(s.window, s.limit)
	if s.mode == probeRTT {
		window = 0 // or our own queue would count as part of the path
	}
	return max(window, minPackets*s.packet)
}

func (s *Sender) CanSend(inFlight bytes) bool            { return inFlight < s.GetCongestionWindow() }
func (s *Sender) HasPacingBudget(now monotime.Time) bool { return !now.Before(s.nextSend) }
func (s *Sender) TimeUntilSend(bytes) monotime.Time      { return s.nextSend }
func (s *Sender) InSlowStart() bool                      { return s.mode == startup }
func (s *Sender) InRecovery() bool                       { return false }
func (s *Sender) SetMaxDatagramSize(size bytes)          { s.packet = size }

func (s *Sender) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) { s.rtt = rtt }

// OnCongestionEventEx tells all that these do.

func (s *Sender) MaybeExitSlowStart()                                                {}
func (s *Sender) OnPacketAcked(congestion.PacketNumber, bytes, bytes, monotime.Time) {}
func (s *Sender) OnCongestionEvent(congestion.PacketNumber, bytes, bytes)            {}
func (s *Sender) OnRetransmissionTimeout(bool)                                       {}

var _ congestion.CongestionControlEx = (*Sender)(nil)
