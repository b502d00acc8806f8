package check

import (
	"fmt"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// void records why the run proves nothing.
func (j *judge) void(format string, args ...any) {
	j.report.Void = append(j.report.Void, fmt.Sprintf(format, args...))
}

func (j *judge) note(format string, args ...any) {
	j.report.Notes = append(j.report.Notes, fmt.Sprintf(format, args...))
}

// checkValidity voids a run that proves too little.
func (j *judge) checkValidity() {
	said := map[string]bool{}
	for _, n := range j.Notes {
		switch {
		case said[n.Text]:
		case n.Void:
			j.void("%s", n.Text)
		default:
			j.report.Notes = append(j.report.Notes, n.Text)
		}
		said[n.Text] = true
	}
	for _, name := range sortedKeys(leastChecks) {
		if n := j.report.Promises[name].Checked; n < leastChecks[name] {
			j.void("%s was checked %d times, and needs %d", name, n, leastChecks[name])
		}
	}
	j.checkFloods()
	j.checkSettled()
	j.checkClocks()
	j.checkLinks()
	for _, e := range j.BadStarts {
		j.report.BadStarts = append(j.report.BadStarts, report.BadStart{Warmup: e.Warmup.Seconds(), Late: e.Late})
	}

	var lags []float64
	background := 0
	for _, a := range j.Asks {
		lags = append(lags, a.Start.Sub(a.Due).Seconds())
		if a.Crowd == 0 && !a.Online {
			background++
		}
	}
	lag := percentile(lags, 99)
	j.report.Figures["generator_lag_p99_s"] = lag
	if float64(lag) > maxLag.Seconds() {
		j.void("the load generator fell behind: 1%% of asks began %v s late or more", lag)
	}
	// Chance alone cannot halve a Poisson count this large.
	if due := j.scenario.Demand.Rate * j.scenario.Duration.Seconds(); due >= 100 && float64(background) < due/2 {
		j.void("%d background asks were logged, of about %.0f that were due", background, due)
	}
}

// checkFloods sums up each flood over its senders, and voids a run in which one fell behind.
func (j *judge) checkFloods() {
	type flood struct {
		role scenario.Role
		at   time.Duration
	}
	var order []flood
	sums := map[flood]*history.Flooded{}
	for _, e := range j.Floods {
		f := flood{e.Role, e.At}
		if sums[f] == nil {
			sums[f], order = new(history.Flooded), append(order, f)
		}
		sum := sums[f]
		sum.Planned += e.Planned
		sum.Sent += e.Sent
		sum.Skipped += e.Skipped
		sum.Served += e.Served
		sum.Refused += e.Refused
		sum.Hinted += e.Hinted
		sum.Unanswered += e.Unanswered
	}
	for _, f := range order {
		sum := sums[f]
		sum.Skipped = max(sum.Skipped, sum.Planned-sum.Sent) // A sender that died logged nothing.
		j.note("The flood on the %s role at %v sent %d messages on time, and skipped or delayed %d. "+
			"Of the well-formed, %d were served, %d refused for good, %d refused with a hint and %d not answered.",
			f.role, f.at, sum.Sent, sum.Skipped, sum.Served, sum.Refused, sum.Hinted, sum.Unanswered)
		if sum.Skipped > sum.Sent/20 {
			j.void("the flood on the %s role fell behind: it skipped or delayed over 5%% of its messages", f.role)
		}
	}
}

// checkSettled voids a run that began before its relays were ready. The rules
// take it that they were, and would blame the system for a short warm-up.
func (j *judge) checkSettled() {
	late, err := Unsettled(j.History)
	if err != nil {
		j.void("%v", err)
	} else if len(late) > 0 {
		j.void("at time zero %d relays, such as %v, were neither registered nor in reserve: give a longer --warmup", len(late), late[0])
	}
}

// Unsettled returns the honest founding relays that were not ready at time zero.
// One that serves must have saved a registration of that epoch for each of its
// homes. Any other must have been told that it is in reserve, as may one whose homes were
// empty: the council drops those if it hears their portal late. The history need not go any further than time zero.
func Unsettled(h *history.History) (late []member, err error) {
	net, err := parseNetwork(h.Run.Network)
	if err != nil {
		return nil, fmt.Errorf("the run's roster %w", err)
	}
	zero := h.Run.Start
	homes, registered, reserve := map[member]int{}, map[member]map[place]bool{}, map[member]bool{}
	peopled := map[member]bool{}
	for _, e := range h.Homes {
		homes[e.Relay]++
		peopled[e.Relay] = peopled[e.Relay] || e.Clients > 0
	}
	for _, e := range h.Statuses {
		reserve[e.Relay] = reserve[e.Relay] || e.Reserve && !e.At.After(zero)
	}
	for _, e := range h.Writes {
		if !e.Saved || e.End.After(zero) {
			continue
		}
		if g, err := parseRegistration(h.Bytes(e.Record)); err == nil && g.epoch == net.epochAt(zero) {
			if registered[e.Relay] == nil {
				registered[e.Relay] = map[place]bool{}
			}
			registered[e.Relay][g.place] = true
		}
	}
	for _, e := range h.Joined {
		founder := e.Who.Role == scenario.Relay && !e.Hostile && e.At.Before(zero)
		ready := len(registered[e.Who]) >= max(homes[e.Who], 1) || !peopled[e.Who] && reserve[e.Who]
		if founder && !ready {
			late = append(late, e.Who)
		}
	}
	return late, nil
}
