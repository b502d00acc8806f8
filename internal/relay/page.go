package relay

import (
	"cmp"
	"fmt"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// page returns the volunteer's status page. Like the Status, it holds no address.
func (r *relay) page(l phrase.Language) statuspage.Page {
	status := r.reporter.read()
	people, days := r.meter.history.update(r.date(), r.meter.total.Value)
	today := days[keptDays-1]
	p := statuspage.Page{
		Language: &l,
		Title:    l.Say("Hopscotch relay"),
		Text:     []string{l.Say("State: %s, since %s. Why: %s.", stateName(l, status.State), status.Since.Local().Format("2006-01-02 15:04"), l.Repeat(status.Reason))},
		Footer:   l.Say("People are counted by address, and only while connected: a household counts as one, and your portal's tests as none. No address is kept."),
	}
	p.Mood, p.Headline = headline(l, status.State, people)
	if status.State == Unreachable && l.Tag != phrase.English.Tag { // The reason has a number in it, and so stays in English.
		p.Text = append(p.Text, l.Say("Allow that port in your firewall, and forward it to this machine in your router. If the outside address or port differs, give it with --advertise."))
	}
	if status.State == Serving && people == 0 {
		p.Text = append(p.Text, l.Say("That is usual: people connect only while they are using the internet. If they cannot reach this "+
			"relay and move to others, this page will say so."))
	}

	monthly := l.Say("with no monthly cap")
	if r.Caps.MonthlyBytes > 0 {
		monthly = l.Say("of the %s that --max-monthly allows", statuspage.Bytes(r.Caps.MonthlyBytes))
	}
	p.Figures = []statuspage.Figure{
		{Label: l.Say("People now"), Value: fmt.Sprint(people), Note: l.Say("most at once today: %d", today.People)},
		{Label: l.Say("Carried today"), Value: statuspage.Bytes(today.Bytes), Note: l.Say("by UTC, with padding and headers. Your line carries it twice: in, and out again")},
		{Label: l.Say("Carried this month"), Value: statuspage.Bytes(r.meter.carried()), Note: monthly},
	}
	helped := statuspage.Chart{Title: l.Say("Most people at once, each day"), Format: func(n int64) string { return fmt.Sprint(n) }}
	traffic := statuspage.Chart{Title: l.Say("Traffic, each day"), Format: statuspage.Bytes}
	for _, d := range days {
		helped.Bars = append(helped.Bars, statuspage.Bar{Label: d.Date, Value: d.People})
		traffic.Bars = append(traffic.Bars, statuspage.Bar{Label: d.Date, Value: d.Bytes})
	}
	p.Charts = []statuspage.Chart{helped, traffic}
	return p
}

// headline says whether the relay is helping, or why it is idle.
func headline(l phrase.Language, state State, people int64) (statuspage.Mood, string) {
	switch {
	case state == Unreachable:
		return statuspage.Failing, l.Say("The internet cannot reach this relay")
	case state == Unlisted:
		return statuspage.Failing, l.Say("People may not find this relay")
	case state == Blocked && people == 0:
		return statuspage.Failing, l.Say("This address is probably blocked")
	case people == 1:
		return statuspage.Working, l.Say("Helping 1 person")
	case people > 1:
		return statuspage.Working, l.Say("Helping %d people", people)
	case state == Serving:
		return statuspage.Working, l.Say("In service, but nobody is connected")
	case state == Reserve:
		return statuspage.Working, l.Say("Idle: ready, in reserve")
	}
	return statuspage.Waiting, l.Say("Idle: %s", stateName(l, state))
}

func stateName(l phrase.Language, state State) string {
	return cmp.Or(map[State]string{
		Connecting: l.Say("connecting"), Unreachable: l.Say("unreachable"), Probation: l.Say("probation"), Reserve: l.Say("reserve"), Serving: l.Say("serving"),
		Unlisted: l.Say("unlisted"), Blocked: l.Say("blocked"), Resting: l.Say("resting"), Stopped: l.Say("stopped"),
	}[state], string(state))
}
