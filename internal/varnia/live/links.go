package live

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// Machines measure the real links between them with UDP echoes, which pass
// through neither Hopscotch nor the border. Only a probe that is never answered
// counts as lost. A busy machine answers late, and must not be taken for a broken
// link, or overload would excuse what it caused. The first machine's echoes also
// tell each of the others how its clock differs.
const (
	probeEvery = 500 * time.Millisecond
	// A link has failed when this many probes in a row are lost.
	failedAfter = 6
	// Each machine probes those that run listed servers, and this many after itself.
	neighbours = 8
	// lastEchoes is how long before the run's end the probes stop counting.
	lastEchoes = 2 * time.Second
	// Of this many echoes, the quickest is logged as a measurement of the clock.
	echoesPerClock = 10
	// A full machine's echoes can all be slow for a while. If those agree with the last measurement, it waits for
	// one of at most quickEcho, among up to mostEchoes. The checker takes the worse of the two around each moment.
	quickEcho, mostEchoes = 100 * time.Millisecond, 120
)

// A probe is one byte of kind, a number that its echo repeats, and room for the
// time of the echo, in Unix nanoseconds.
const (
	probeKind = iota
	echoKind
	probeSize = 1 + 4 + 8
)

// A linkMonitor probes other machines, and answers their probes.
type linkMonitor struct {
	conn *net.UDPConn
	// first is the machine whose clock the others are measured by.
	first    netip.AddrPort
	measured func(history.Clock)

	mu     sync.Mutex
	sent   []time.Time               // by the probes' number
	echoed map[netip.AddrPort][]bool // by peer, and then as sent
	clocks []history.Clock           // not yet logged
	last   history.Clock             // that was
}

// watchLinks measures links until the crew stops, and then logs those that failed.
func (m *machine) watchLinks(c *crew) error {
	if m.Layout.Machines() == 1 {
		return nil
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(m.Layout.Proxy(m.Machine)))
	if err != nil {
		return err
	}
	_ = conn.SetReadBuffer(8 << 20) // The system gives what it can.
	monitor, peers := &linkMonitor{conn: conn, echoed: map[netip.AddrPort][]bool{}}, m.probed()
	monitor.first = m.Layout.Proxy(0)
	monitor.measured = func(e history.Clock) {
		e.Machine = m.Machine
		m.history.Log(e)
	}
	for _, peer := range peers {
		monitor.echoed[m.Layout.Proxy(peer)] = nil
	}
	c.Go(func() {
		monitor.run(c.ctx)
		monitor.logClock()
		// Outside these times other machines need not be running.
		from, until := m.at(0), m.ended.Add(-lastEchoes)
		for _, peer := range peers {
			for _, failure := range failures(monitor.sent, monitor.echoed[m.Layout.Proxy(peer)], from, until) {
				failure.Machines = [2]int{m.Machine, peer}
				m.history.Log(failure)
			}
		}
	})
	return nil
}

// probed lists the machines that this one probes.
func (m *machine) probed() []int {
	peers := []int{0} // It has the censor's news.
	for _, role := range []scenario.Role{scenario.Council, scenario.Gateway, scenario.Portal, scenario.Lifeline} {
		for _, member := range m.Members(role) {
			peers = append(peers, member.Machine)
		}
	}
	for i := range neighbours {
		peers = append(peers, (m.Machine+1+i)%m.Layout.Machines())
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer int) bool { return peer == m.Machine })
}

func (l *linkMonitor) run(ctx context.Context) {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer l.conn.Close()
	receiver.Go(l.receive)
	tick := time.NewTicker(probeEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			l.probe()
		}
	}
}

func (l *linkMonitor) probe() {
	l.mu.Lock()
	defer l.mu.Unlock()
	probe := make([]byte, probeSize)
	probe[0] = probeKind
	binary.BigEndian.PutUint32(probe[1:], uint32(len(l.sent)))
	l.sent = append(l.sent, time.Now())
	for peer := range l.echoed {
		l.echoed[peer] = append(l.echoed[peer], false)
		_, _ = l.conn.WriteToUDPAddrPort(probe, peer) // One that cannot be sent is lost.
	}
}

func (l *linkMonitor) receive() {
	packet := make([]byte, probeSize)
	for {
		n, from, err := l.conn.ReadFromUDPAddrPort(packet)
		switch {
		case err != nil:
			return
		case n != probeSize:
		case packet[0] == probeKind:
			packet[0] = echoKind
			binary.BigEndian.PutUint64(packet[5:], uint64(time.Now().UnixNano()))
			_, _ = l.conn.WriteToUDPAddrPort(packet, from)
		default:
			theirs := time.Unix(0, int64(binary.BigEndian.Uint64(packet[5:])))
			l.heard(from, binary.BigEndian.Uint32(packet[1:]), theirs, time.Now())
		}
	}
}

func (l *linkMonitor) heard(peer netip.AddrPort, number uint32, theirs, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	echoed := l.echoed[peer]
	if uint64(number) >= uint64(len(echoed)) {
		return
	}
	echoed[number] = true
	if peer != l.first {
		return
	}
	// Their clock was read at some moment between the probe's leaving and now.
	l.clocks = append(l.clocks, history.Clock{At: now, Least: l.sent[number].Sub(theirs), Most: now.Sub(theirs)})
	if len(l.clocks) >= mostEchoes || slices.ContainsFunc(l.clocks, l.isNews) {
		l.logClock()
	}
}

// isNews reports whether an echo was quick, or shows that a clock has jumped since the last measurement.
func (l *linkMonitor) isNews(e history.Clock) bool {
	return e.Most-e.Least <= quickEcho || e.Least > l.last.Most || e.Most < l.last.Least
}

// logClock logs the quickest of the echoes since it last did, unless they are too few.
func (l *linkMonitor) logClock() {
	if len(l.clocks) < echoesPerClock {
		return
	}
	l.last = slices.MinFunc(l.clocks, func(a, b history.Clock) int { return cmp.Compare(a.Most-a.Least, b.Most-b.Least) })
	l.measured(l.last)
	l.clocks = nil
}

// failures returns the long runs of lost probes among those sent between two
// times. Each lasts from the last probe that was echoed to the next.
func failures(sent []time.Time, echoed []bool, from, until time.Time) (all []history.LinkFailure) {
	good, lost := from, 0
	if len(sent) > 0 && sent[0].After(from) { // A machine that rejoined knows nothing of the time before.
		good = sent[0]
	}
	recovered := func(t time.Time) {
		if lost >= failedAfter {
			all = append(all, history.LinkFailure{From: good, Until: t})
		}
		good, lost = t, 0
	}
	for i, t := range sent {
		switch {
		case t.Before(from) || t.After(until):
		case echoed[i]:
			recovered(t)
		default:
			lost++
		}
	}
	recovered(until.Add(lastEchoes))
	return all
}
