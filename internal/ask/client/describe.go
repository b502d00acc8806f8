package client

import (
	"fmt"
	"strings"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
)

var reasonNames = [message.Reasons]string{
	message.ForBlock: "block", message.ForVacancy: "vacancy", message.ForRoom: "room", message.ForUnusable: "unusable", message.ForDoubt: "doubt",
}

// Describe returns the record of a decision to pay, by which a mistake can be traced. It has no address, key or date.
func (e Evidence) Describe(reason message.Reason) string {
	var b strings.Builder
	add := func(name string, value any) {
		if d, ok := value.(time.Duration); ok {
			value = d.Round(10 * time.Millisecond)
		}
		fmt.Fprintf(&b, " %s=%v", name, value)
	}
	ago := func(name string, t time.Time) {
		if !t.IsZero() {
			add(name, t.Sub(e.Now.Time))
		}
	}
	add("reason", reasonNames[reason])
	add("carrier", kinds.Kind(e.Relay.Saved.Contact.Carrier))
	add("attempts", len(e.Relay.Attempts))
	if n := len(e.Relay.Attempts); n > 0 {
		add("last_attempt", e.Relay.Attempts[n-1].How)
	}
	ago("fault_began", e.Relay.Lost)
	ago("relay_answered", e.Relay.Gained)
	ago("excused_until", e.Excused)
	ago("unfit_until", e.unfitUntil())
	add("unserved", e.Unserved.Poorly)
	add("trials", len(e.Line.Trials))
	add("controls", e.Line.Controls)
	add("late_controls", e.Line.Setbacks)
	add("round_trip", e.Line.RTT)
	add("portal", e.Fact.State())
	if e.Fact.State() == fact.Serving {
		ago("run_began", e.when(e.Fact.Since()))
		ago("carrying", e.when(e.Fact.Carrying()))
		ago("heard", e.when(e.Fact.Heard()))
		add("gap", e.Fact.Gap())
	}
	return b.String()[1:]
}
