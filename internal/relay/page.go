package relay

import (
	"fmt"

	"example.com/hopscotch/internal/statuspage"
)

// page returns the volunteer's status page. Like the Status, it holds no address.
func (r *relay) page() statuspage.Page {
	status := r.reporter.read()
	people, hours, days := r.meter.updateHistory()
	p := statuspage.Page{
		Title: "Hopscotch relay",
		Text:  []string{fmt.Sprintf("State: %s, since %s. Why: %s.", status.State, status.Since.Local().Format("2 Jan 15:04"), status.Reason)},
		Footer: "People are counted by address, and only while connected: a household counts as one, and your portal's tests as none. " +
			"No address is kept. Days are by UTC; hours are forgotten when the relay stops.",
	}
	p.Mood, p.Headline = headline(status.State, people)
	if status.State == Serving && people == 0 {
		p.Text = append(p.Text, "That is usual: people connect only while they are using the internet. If nobody comes for days, "+
			"this address may be blocked in their country. A relay is never told so.")
	}

	monthly, rate := "with no monthly cap", "with no cap on speed"
	if r.Caps.MonthlyBytes > 0 {
		monthly = "of the " + statuspage.Bytes(r.Caps.MonthlyBytes) + " that --max-monthly allows"
	}
	if r.Caps.Rate > 0 {
		rate = "at up to " + statuspage.Bytes(r.Caps.Rate) + " a second"
	}
	r.meter.thisMonth()
	p.Figures = []statuspage.Figure{
		{Label: "People now", Value: fmt.Sprint(people), Note: fmt.Sprintf("most at once today: %d", days.last().People)},
		{Label: "Carried today", Value: statuspage.Bytes(days.last().Bytes), Note: rate},
		{Label: "Carried this month", Value: statuspage.Bytes(r.meter.monthBytes.Load()), Note: monthly},
	}
	p.Charts = append(hours.charts("hour", func(p period) string { return p.Start.Local().Format("Mon 15:04") }),
		days.charts("day", func(p period) string { return p.Start.Format("2 Jan") })...)
	return p
}

// headline says whether the relay is helping, or why it is idle.
func headline(state State, people int64) (statuspage.Mood, string) {
	switch {
	case state == Unreachable:
		return statuspage.Failing, "The internet cannot reach this relay"
	case people == 1:
		return statuspage.Working, "Helping 1 person"
	case people > 1:
		return statuspage.Working, fmt.Sprintf("Helping %d people", people)
	case state == Serving:
		return statuspage.Working, "In service, but nobody is connected"
	case state == Reserve:
		return statuspage.Working, "Idle: ready, in reserve"
	case state == Probation:
		return statuspage.Waiting, "Idle: on probation"
	}
	return statuspage.Waiting, "Idle: " + string(state)
}

// charts returns one chart of people and one of traffic.
func (s series) charts(each string, label func(period) string) []statuspage.Chart {
	people := statuspage.Chart{Title: "Most people at once, each " + each, Format: func(n int64) string { return fmt.Sprint(n) }}
	traffic := statuspage.Chart{Title: "Traffic, each " + each, Format: statuspage.Bytes}
	for _, p := range s {
		people.Bars = append(people.Bars, statuspage.Bar{Label: label(p), Value: p.People})
		traffic.Bars = append(traffic.Bars, statuspage.Bar{Label: label(p), Value: p.Bytes})
	}
	return []statuspage.Chart{people, traffic}
}
