package progress

import (
	"fmt"
	"strings"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/statuspage"
)

// isCutOff is false while a client that has woken makes its handshake.
func isCutOff(s client.Status, now time.Time) bool {
	return !s.CutOffAt.IsZero() && (s.Phase != client.Connecting || now.Sub(s.CutOffAt) >= timing.LifelineAfter)
}

// outlook says what a person without a relay can expect.
func outlook(l phrase.Language, s client.Status, now time.Time) []string {
	lines := expectedWait(l, s, now)
	if s.LifelineMB > 0 && !s.LifelineSilent {
		lines = append(lines, l.Say("You have about %d MB left on the lifeline. Video and downloads use that up in minutes.", s.LifelineMB))
	}
	return lines
}

// expectedWait says how long an outage has lasted, and how long it may. It promises no more than package timing does.
func expectedWait(l phrase.Language, s client.Status, now time.Time) []string {
	if !isCutOff(s, now) {
		if s.Phase == client.Waiting {
			return []string{l.Say("Hopscotch keeps trying by itself.")}
		}
		return nil
	}
	lasted := now.Sub(s.CutOffAt)
	lines := []string{l.Say("You have had no relay for %s.", roughly(l, lasted))}
	switch {
	case s.Phase == client.Solving || s.TooOld: // The headline or a warning says what to expect.
		return lines
	case s.Private && strings.Contains(s.Reason, "revoked"): // So the network has answered.
		return append(lines, l.Say("Hopscotch keeps trying by itself. If this lasts, ask your friend whether their relay is on, and whether it has a new link."))
	case s.Private || lasted >= timing.DoubtBound+timing.Minute:
		return append(lines, l.Say("There is no telling how long this will last. Hopscotch keeps trying by itself. Check that this computer is online, or try another network."))
	case lasted >= timing.Minute:
		lines = append(lines, l.Say("While the cause is unclear this can take about %s in all, and longer if this computer is offline or the servers are down. Hopscotch keeps trying by itself.",
			roughly(l, timing.DoubtBound)))
	default:
		lines = append(lines, l.Say("This is usually over within a minute."))
	}
	if s.Spares == 0 && s.PuzzleNext > 0 {
		lines = append(lines, l.Say("You have no spare voucher, so if your relay is blocked, a puzzle adds about %s.", roughly(l, s.PuzzleNext)))
	}
	return lines
}

// reserves lists what the person has to fall back on, and what a block would cost them.
func reserves(l phrase.Language, s client.Status) (list []statuspage.Figure) {
	list = append(list, statuspage.Figure{Label: l.Say("Spare vouchers"), Value: fmt.Sprint(s.Spares), Note: explainSpares(l, s)})
	if s.PuzzleNext > 0 {
		list = append(list, statuspage.Figure{
			Label: l.Say("Your next puzzle"), Value: l.Say("about %s", roughly(l, s.PuzzleNext)),
			Note: l.Say("You wait this long if your relay is blocked while you have no spare voucher. It grows if you are blocked again soon."),
		})
	}
	return append(list, statuspage.Figure{
		Label: l.Say("Puzzles today"), Value: l.Say("%.0f min", s.PuzzleToday.Minutes()),
		Note: l.Say("Of the %.0f that --puzzle-cap allows. Puzzles make it costly for a censor to find relays.", s.PuzzleCap.Minutes()),
	})
}

// explainSpares says what spare vouchers are for, and what it means to have none.
func explainSpares(l phrase.Language, s client.Status) string {
	switch {
	case s.Private:
		return l.Say("A private relay needs none.")
	case s.TooOld:
		return l.Say("This version is too old to earn or spend them.")
	case s.Spares > 0:
		return l.Say("Each can replace a blocked relay with no wait for a puzzle.")
	}
	return l.Say("That is normal at first, and after one is spent. Leave Hopscotch connected, and it earns one by solving a puzzle in the background.")
}
