package bbr

import (
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// maxTracked is more packets than maxWindow holds. QUIC gives up a few without
// saying so. Should those ever add up to this, all records are dropped.
const maxTracked = 1 << 14

// A sampler measures the rate of delivery over each packet's round trip, as in
// draft-cheng-iccrg-delivery-rate-estimation.
type sampler struct {
	packets map[congestion.PacketNumber]sentPacket

	progress
	idleUntil bytes // packets count as idle until so many bytes are delivered
}

// progress is how far delivery had come at some moment.
type progress struct {
	delivered   bytes
	deliveredAt monotime.Time
	lastSentAt  monotime.Time // of the last packet delivered
}

type sentPacket struct {
	at     monotime.Time
	before progress
	idle   bool
}

type sample struct {
	rate            rate
	interval        time.Duration
	deliveredBefore bytes // when the packet was sent
	idle            bool  // the sender was not trying to fill the path
}

func newSampler() sampler {
	return sampler{packets: map[congestion.PacketNumber]sentPacket{}}
}

func (s *sampler) sent(now monotime.Time, number congestion.PacketNumber, size, inFlight bytes, idle bool) {
	if inFlight <= size {
		s.deliveredAt, s.lastSentAt = now, now
	}
	if idle {
		s.idleUntil = s.delivered + inFlight
	}
	if len(s.packets) >= maxTracked {
		clear(s.packets)
	}
	s.packets[number] = sentPacket{at: now, before: s.progress, idle: s.delivered < s.idleUntil}
}

func (s *sampler) forget(number congestion.PacketNumber) { delete(s.packets, number) }

// acknowledged gives no sample for a packet sent before the controller took over.
func (s *sampler) acknowledged(now monotime.Time, number congestion.PacketNumber, size bytes) (sample, bool) {
	p, ok := s.packets[number]
	if !ok {
		s.delivered += size
		return sample{}, false
	}
	s.forget(number)
	s.progress = progress{delivered: s.delivered + size, deliveredAt: now, lastSentAt: p.at}
	// Acknowledgements can bunch, but data cannot arrive faster than it was sent.
	interval := max(now.Sub(p.before.deliveredAt), p.at.Sub(p.before.lastSentAt), time.Microsecond)
	return sample{
		rate:            float64(s.delivered-p.before.delivered) / interval.Seconds(),
		interval:        interval,
		deliveredBefore: p.before.delivered,
		idle:            p.idle,
	}, true
}
