package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

func (w *world) report(opt Options) *report.Report {
	m, s := &w.meter, &w.meter.series
	for _, a := range m.open {
		if a != nil {
			m.close(a, math.Inf(1))
		}
	}
	k := seating.K
	if opt.Design != "" {
		k = ringK
	}
	r := &report.Report{
		Name: w.sc.Name, Mode: string(scenario.Model), Seed: w.sc.Seed,
		Settings: map[string]string{
			"design":       cmp.Or(string(opt.Design), "hopscotch"),
			"k":            fmt.Sprint(k),
			"epoch":        w.params.Epoch.String(),
			"lease":        w.params.Lease.String(),
			"puzzle price": fmt.Sprintf("%v on a phone", puzzleTime),
		},
		Promises:         map[string]*report.Promise{},
		Known:            w.share(s.known),
		Blocked:          w.share(s.blocked),
		KnownInService:   w.share(s.knownInService),
		BlockedInService: w.share(s.blockedInService),
		Served:           report.Served{Worst: slices.Min(m.measured(s.served)), Final: s.served[len(s.served)-1]},
		Busiest:          []report.Load{{Role: "relay", Clients: int(slices.Max(s.loadMax))}},
		Figures:          w.figures(),
		Notes:            append(w.standingNotes(opt), m.notes...),
		Plots:            w.plots(),
	}
	r.Known.Peak = max(r.Known.Peak, m.peak)
	if opt.Design == Hopscotch {
		// These are copies, or a sweep's reports would keep every run's world in memory.
		p3, p5 := m.p3, m.p5
		r.Promises["P3"], r.Promises["P5"] = &p3, &p5
		w.addPrediction(r)
	}
	for _, g := range m.groups {
		asks := report.Asks{Name: g.name, Waits: report.WaitsOf(g.waits), Newcomers: report.WaitsOf(g.newcomers)}
		asks.Count = g.count
		r.Asks = append(r.Asks, asks)
	}
	for _, o := range w.sc.Timeline() {
		r.Marks = append(r.Marks, report.Mark{From: o.At, Until: o.At + o.Event.Lasts.Duration, Label: string(o.Event.Do)})
	}
	return r
}

func (w *world) share(series []float64) report.Share {
	share := report.ShareOf(w.meter.measured(series))
	for t := day; t <= w.meter.end; t += day {
		share.Daily = append(share.Daily, series[t/w.meter.step])
	}
	return share
}

func (w *world) figures() map[string]report.Number {
	m, o := &w.meter, &w.overlay
	asks := 0
	for _, g := range m.groups {
		asks += g.count + len(g.newcomers)
	}
	slices.Sort(m.stranded)
	withinHour, _ := slices.BinarySearch(m.stranded, time.Hour.Seconds())
	f := map[string]report.Number{
		"asks_over_a_minute":          report.Number(report.Ratio(m.slow, asks)),
		"stranded_seconds_p50":        report.Percentile(m.stranded, 50),
		"stranded_seconds_p99":        report.Percentile(m.stranded, 99),
		"stranded_served_within_hour": report.Number(1 - report.Ratio(len(m.stranded)-withinHour, len(m.stranded))),
		"users_per_relay_p99_worst":   report.Number(slices.Max(m.series.loadP99)),
		"reserve_least":               report.Number(slices.Min(m.series.reserve)),
		"rehops":                      report.Number(m.moves),
		"mistaken_rehops":             report.Number(m.mistaken),
		"moves_without_a_spare":       report.Number(report.Ratio(m.unready, m.moves)),
		"asks_with_several_vouchers":  report.Number(m.repeated),
		"sound_relays_retired":        report.Number(w.soundRetired()),
		"rare_carrier_known_mean":     report.Number(report.ShareOf(m.series.rareKnown).Mean),
		"censor_identities":           report.Number(len(w.censor.sybils)),
		"regions_with_hostile_node":   report.Number(o.touched / o.epochs),
		"regions_hostile_majority":    report.Number(o.eclipsed / o.epochs),
	}
	if m.watched > 0 {
		f["asks_held"] = report.Number(report.Ratio(m.held, m.watched))
	}
	for rung, n := range m.byRung {
		f[fmt.Sprint("vouchers_on_rung_", rung)] = report.Number(n)
	}
	w.addPhoneFigures(f)
	w.addPortFigures(f)
	if m.partTimers > 0 {
		f["part_timers_used_on_first_day"] = report.Number(report.Ratio(m.carriedAtOnce, m.partTimers))
	}
	if m.landings[0] > 0 {
		clean := 0
		for _, h := range w.homes {
			clean += int(h.newcomers) * oneIf(h.sybils == 0)
		}
		slices.Sort(m.joining)
		f["newcomer_seconds_p50"] = report.Percentile(m.joining, 50)
		f["newcomer_seconds_p95"] = report.Percentile(m.joining, 95)
		f["newcomer_seconds_p99"] = report.Percentile(m.joining, 99)
		f["newcomer_puzzles_working"] = report.Number(report.Ratio(m.working[0], m.landings[0]))
		f["newcomers_clear_of_sybils"] = report.Number(report.Ratio(clean, m.landings[0]))
	}
	return f
}

// addPhoneFigures counts the days on which a phone did nothing too.
func (w *world) addPhoneFigures(f map[string]report.Number) {
	m := &w.meter
	for i := range w.clients {
		w.closeDay(&w.clients[i].phone)
	}
	slices.Sort(m.phoneDays)
	busy := len(m.phoneDays)
	all := max(1, busy, int(float64(m.clients)*math.Ceil(days(m.end-m.from))))
	var total, p99, most float64
	for _, seconds := range m.phoneDays {
		total, most = total+seconds, seconds
	}
	if i := busy - 1 - all/100; i >= 0 {
		p99 = m.phoneDays[i]
	}
	f["phone_seconds_a_day_mean"] = report.Number(total / float64(all))
	f["phone_seconds_a_day_p99"] = report.Number(p99)
	f["phone_seconds_a_day_most"] = report.Number(most)
}

func (w *world) plots() []report.Plot {
	s := &w.meter.series
	line := func(name string, values []float64) report.Series {
		return report.Series{Name: name, Step: w.meter.step, Values: values}
	}
	return []report.Plot{
		{Title: "Relays known to the censor", Percent: true, Series: []report.Series{
			line("of all", s.known), line("of those in service", s.knownInService), line("blocked", s.blocked),
		}},
		{Title: "Clients with a working relay", Percent: true, Series: []report.Series{line("served", s.served)}},
		{Title: "The reserve", Percent: true, Series: []report.Series{line("of live relays", s.reserve)}},
		{Title: "Users on a relay in service", Series: []report.Series{line("median", s.loadP50), line("p99", s.loadP99)}},
		{Title: "Newcomers whose first puzzle works", Percent: true, Series: []report.Series{line("on landing", s.newcomers)}},
	}
}

func (w *world) addPrediction(r *report.Report) {
	threat := ThreatOf(w.sc)
	bound := Predict(w.set, threat)
	r.Figures["known_peak_predicted"] = report.Number(bound.Peak)
	r.Figures["known_mean_predicted"] = report.Number(bound.Mean)
	line := report.Series{Name: "predicted bound", Step: w.meter.step, Dashed: true}
	for i := range w.meter.series.known {
		line.Values = append(line.Values, threat.known(w.set, days(time.Duration(i)*w.meter.step)))
	}
	r.Plots[0].Series = append(r.Plots[0].Series, line)
}

// standingNotes names what the model assumes, and each key that it cannot honour.
func (w *world) standingNotes(opt Options) []string {
	sc, c := w.sc, &w.sc.Censor
	notes := []string{
		fmt.Sprintf("Waits are sums of assumed steps: %d round trips to connect, %d for a request, %v to give up on a relay, %v for the council, %v for a puzzle.",
			connectTrips, requestTrips, dialTimeout, commitTime, puzzleTime),
		fmt.Sprintf("Assumed: a council of %d, %d gateways that are too costly to block, and %d portals that notice a silent relay in %v.",
			councilMembers, gateways, len(w.servers.portals), detection),
		"Only P3 and P5 are checked. A hostile node is taken to learn nothing from what it stores; live runs check that.",
		"Each Sybil learns every relay of its home the moment it is seated, which covers harvest, race and time_shift.",
	}
	add := func(applies bool, text string) {
		if applies {
			notes = append(notes, text)
		}
	}
	add(opt.Design != Hopscotch, "This is a baseline, not Hopscotch: it has no reserve and no moves, and no promise is checked.")
	add(opt.Tune != nil, "The shipped settings were changed for this run.")
	add(w.meter.groups[0].stride > 1, fmt.Sprintf("Background percentiles are of one ask in %d; the figures count every ask.", w.meter.groups[0].stride))
	add(opt.Design == Hopscotch && len(sc.Events) > 0, "The prediction leaves out the scenario's events.")
	add(sc.Churn.Flapping > 0, "Of a flapping relay's outages, only those that someone runs into and a few long ones in each epoch are played out.")
	add(c.Uses(scenario.JamVouchers), "Ignored jam_vouchers: a modelled council checks puzzles at no cost.")
	add(c.Uses(scenario.FloodNodes), "Ignored flood_nodes: a model admits no nodes but those of censor.nodes and churn.")
	add(c.Uses(scenario.Grind), "grind chooses when and on which rung to redeem. Keys give no choice: a home is drawn after the voucher is spent.")
	add(c.Uses(scenario.Cluster) || c.Uses(scenario.Rejoin), "cluster and rejoin have no effect: places and seats are drawn at random.")
	add(c.Uses(scenario.Scan), "Ignored scan: a model has no sockets, and takes it that P8 holds. A live run checks that.")
	add(c.Uses(scenario.Probe), "Ignored probe: a model has no sockets.")
	add(c.Uses(scenario.FillPortal), "Ignored fill_portal: a modelled portal or relay is never full of sessions. It needs a live run.")
	add(c.Uses(scenario.JamRelays), "Ignored jam_relays: a model has no sockets. If jamming silenced a relay, knock_out would show what follows.")
	add(len(c.Behaviours) > 1 || c.Behaviours[0] != scenario.Record, "A hostile node with any behaviour but record is taken never to answer.")
	add(c.Relays > 0, "A hostile relay passes its portal's probes, serves no client whatever its relay_behaviours, and takes a new address when half its users have left.")
	add(sc.Demand.Online > 0, "Ignored demand.online: it needs a live run.")
	add(c.Gateways > 0 || c.Council > 0, "Ignored censor.gateways and censor.council: they need a live run.")
	add(sc.Machines > 0, "Ignored machines: a model runs on one core.")
	add(sc.Demand.Relaunch.Duration > 0, "Ignored demand.relaunch: a modelled client loses nothing by it.")
	notes = append(notes, "Of the network's keys, only client_rtt is used; server_rtt, loss and client_kbit need a live run.")
	return notes
}
