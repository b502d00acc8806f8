package bbr

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

const packetSize = 1250

// A path is one sender's simulated line, in simulated time.
type path struct {
	bitRate   float64
	roundTrip time.Duration
	queue     time.Duration
	loss      float64

	sender   *Sender
	rtt      rttStats
	random   *rand.Rand
	now      monotime.Time
	free     monotime.Time // when the bottleneck will have sent all that waits
	number   congestion.PacketNumber
	inFlight []flying
}

type rttStats struct {
	congestion.RTTStatsProvider
	latest, least time.Duration
}

func (r *rttStats) LatestRTT() time.Duration { return r.latest }
func (r *rttStats) MinRTT() time.Duration    { return r.least }

type flying struct {
	sent   monotime.Time
	number congestion.PacketNumber
	known  monotime.Time // when the sender learns its fate
	lost   bool
}

type outcome struct {
	used, overflowed float64 // shares of the line, and of the packets sent
	wait             time.Duration
}

func (p *path) start() {
	p.sender, p.random, p.now = New(packetSize, new(atomic.Int64)), rand.New(rand.NewPCG(1, 2)), monotime.Time(time.Hour)
	p.rtt = rttStats{latest: p.roundTrip, least: p.roundTrip}
	p.sender.SetRTTStatsProvider(&p.rtt)
}

// run offers at most so many bits a second, for a while.
func (p *path) run(d time.Duration, offered float64) outcome {
	const tick = time.Millisecond
	if p.sender == nil {
		p.start()
	}
	var sent, delivered, overflowed, waiting float64
	var waited time.Duration
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(tick) {
		for len(p.inFlight) > 0 && !p.inFlight[0].known.After(p.now) {
			f, before := p.inFlight[0], p.bytesInFlight()
			p.inFlight = p.inFlight[1:]
			if f.lost {
				p.sender.OnCongestionEventEx(before, p.now, nil, []congestion.LostPacketInfo{{PacketNumber: f.number, BytesLost: packetSize}})
				continue
			}
			delivered++
			p.rtt.latest = p.now.Sub(f.sent)
			p.sender.OnCongestionEventEx(before, p.now, []congestion.AckedPacketInfo{{PacketNumber: f.number, BytesAcked: packetSize}}, nil)
		}
		waiting = min(waiting+offered*tick.Seconds()/8/packetSize, 1000)
		for ; waiting >= 1 && p.sender.CanSend(p.bytesInFlight()) && p.sender.HasPacingBudget(p.now); waiting-- {
			sent++
			p.number++
			p.free = max(p.free, p.now)
			full := p.free.Sub(p.now) > p.queue
			if full {
				overflowed++
			} else {
				p.free = p.free.Add(time.Duration(8 * packetSize / p.bitRate * float64(time.Second)))
			}
			waited += p.free.Sub(p.now)
			p.inFlight = append(p.inFlight, flying{p.now, p.number, p.free.Add(p.roundTrip), full || p.random.Float64() < p.loss})
			p.sender.OnPacketSent(p.now, p.bytesInFlight(), p.number, packetSize, true)
		}
	}
	return outcome{delivered * 8 * packetSize / d.Seconds() / p.bitRate, overflowed / sent, waited / time.Duration(sent)}
}

func (p *path) bytesInFlight() bytes { return bytes(len(p.inFlight)) * packetSize }

const (
	unlimited = 1e12
	ms        = time.Millisecond
)

func TestFillsThePathButNotItsQueue(t *testing.T) {
	for name, p := range map[string]*path{
		"clean":        {bitRate: 50e6, roundTrip: 150 * ms, queue: 150 * ms},
		"1% loss":      {bitRate: 50e6, roundTrip: 150 * ms, queue: 150 * ms, loss: 0.01},
		"5% loss":      {bitRate: 10e6, roundTrip: 150 * ms, queue: 150 * ms, loss: 0.05},
		"and fast":     {bitRate: 50e6, roundTrip: 150 * ms, queue: 150 * ms, loss: 0.05},
		"8% loss":      {bitRate: 50e6, roundTrip: 150 * ms, queue: 150 * ms, loss: 0.08},
		"a short wait": {bitRate: 10e6, roundTrip: 150 * ms, queue: 10 * ms},
		"a long wait":  {bitRate: 2e6, roundTrip: 150 * ms, queue: 5000 * ms},
		"thin":         {bitRate: 200e3, roundTrip: 600 * ms, queue: 2000 * ms},
		"near":         {bitRate: 100e6, roundTrip: 5 * ms, queue: 20 * ms},
	} {
		p.run(8*time.Second, unlimited)
		if o := p.run(time.Minute, unlimited); o.used < 0.8 || o.overflowed > 0.03 || o.wait > 2*p.roundTrip {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestFollowsThePath(t *testing.T) {
	p := &path{bitRate: 20e6, roundTrip: 100 * ms, queue: 100 * ms}
	for _, bitRate := range []float64{20e6, 2e6, 20e6} {
		p.bitRate = bitRate
		p.run(15*time.Second, unlimited)
		if o := p.run(20*time.Second, unlimited); o.used < 0.8 || o.overflowed > 0.03 {
			t.Errorf("at %v bit/s: %+v", bitRate, o)
		}
	}
}

func TestALateHandshakePacketIsNotTakenForAShortPath(t *testing.T) {
	p := &path{bitRate: 20e6, roundTrip: 150 * ms, queue: 150 * ms}
	p.run(2*ms, unlimited)
	sameNumber := []congestion.AckedPacketInfo{{PacketNumber: 1, BytesAcked: packetSize}}
	p.sender.OnCongestionEventEx(p.bytesInFlight(), p.now, sameNumber, nil)
	if o := p.run(8*time.Second, unlimited); o.used < 0.8 {
		t.Errorf("%+v", o)
	}
}

// A tunnel mostly trickles, and must not take that for all the path can do.
func TestATrickleDoesNotSlowTheNextDownload(t *testing.T) {
	p := &path{bitRate: 20e6, roundTrip: 150 * ms, queue: 150 * ms}
	for range 2 {
		p.run(45*time.Second, 20e3)
		if o := p.run(4*time.Second, unlimited); o.used < 0.65 {
			t.Errorf("%+v", o)
		}
		p.run(5*time.Second, 0.1e6)
	}
}

// A listener that is short of memory would otherwise take a flow that has finished sending for a heavy one.
func TestTheGaugeFallsWithAnAcknowledgement(t *testing.T) {
	var p path
	p.start()
	p.sender.OnPacketSent(p.now, packetSize, 1, packetSize, true)
	acked := []congestion.AckedPacketInfo{{PacketNumber: 1, BytesAcked: packetSize}}
	p.sender.OnCongestionEventEx(packetSize, p.now.Add(time.Second), acked, nil)
	if left := p.sender.gauge.Load(); left != 0 {
		t.Errorf("the gauge shows %d bytes in flight", left)
	}
}
