package model

import (
	"slices"

	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/report"
)

// hardNAT reports whether a client cannot punch a hole. A newcomer who takes its place is on the same network.
func (w *world) hardNAT(client int) bool { return among(client, w.sc.Population.ClientHardNAT) }

// needPorts returns those of the founders, who are the clients and then the Sybils, that say they need an open port.
func (w *world) needPorts(founders []seating.Key) (keys []seating.Key) {
	claimed := slices.Contains(w.censor.claims, seating.NoPunch)
	for i, key := range founders {
		if sybil := i >= w.sc.Population.Clients; sybil && claimed || !sybil && w.hardNAT(i) {
			keys = append(keys, key)
		}
	}
	return keys
}

// samplePorts records how the open ports fare, and the people who need them.
func (w *world) samplePorts() {
	if w.sc.Population.RelayNAT == 0 {
		return
	}
	var ports, known, people, served int
	for _, id := range w.live {
		if r := &w.relays[id]; !r.behindNAT && !r.hostile {
			ports, known = ports+1, known+oneIf(r.known)
		}
	}
	for i := range w.clients {
		if c := &w.clients[i]; c.hardNAT {
			people, served = people+1, served+oneIf(w.passes(c, w.workingRelay(&w.homes[c.home])) != 0)
		}
	}
	s := &w.meter.series
	s.portsKnown = append(s.portsKnown, report.Ratio(known, ports))
	s.hardServed = append(s.hardServed, 1-report.Ratio(people-served, people))
}

func (w *world) addPortFigures(f map[string]report.Number) {
	if m := &w.meter; len(m.series.portsKnown) > 0 {
		known, served := report.ShareOf(m.measured(m.series.portsKnown)), m.measured(m.series.hardServed)
		f["open_ports_known_peak"], f["open_ports_known_mean"] = report.Number(known.Peak), report.Number(known.Mean)
		f["hard_nat_served_worst"], f["hard_nat_served_final"] = report.Number(slices.Min(served)), report.Number(served[len(served)-1])
	}
}
