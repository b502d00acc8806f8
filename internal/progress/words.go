// Package progress tells a person what their client is doing, in plain words: as
// lines of text, and in a file that "hopscotch status" reads.
//
// It trusts the client's directory. What it shows and stores names no relay
// and no destination.
package progress

import (
	"fmt"
	"strings"
	"time"

	"example.com/hopscotch/client"
)

// Words says what a client is doing at the time now, and what the person should be warned of.
func Words(s client.Status, now time.Time) (string, []string) { return describe(s, now), warnings(s) }

// describe says what a client is doing at the time now.
func describe(s client.Status, now time.Time) string {
	switch s.Phase {
	case client.Idle, client.Starting:
		return "Contacting the network."
	case client.Solving:
		text := fmt.Sprintf("Solving the puzzle: %d%%", int(100*s.PuzzleDone))
		if s.PuzzleLeft > 0 {
			text += ", about " + roughly(s.PuzzleLeft) + " left"
		}
		return text + "."
	case client.Joining:
		return "Asking for a relay."
	case client.Connecting:
		return "Connecting to your relay."
	case client.Checking:
		if s.Reason != "" {
			return sentence(s.Reason) + "Checking whether this machine is online."
		}
		return "Your relay does not answer. Finding out why."
	case client.Moving:
		return sentence(s.Reason) + "Moving to another relay."
	case client.Waiting:
		return sentence(s.Reason) + "Next try in " + roughly(s.RetryAt.Sub(now)) + "."
	case client.Connected:
		if s.Dormant {
			return "Ready. Nothing is using the proxy, so the connection is closed until something does."
		}
		if s.Line == client.LineFrozen {
			return "Connected, but slowly."
		}
		return "Connected."
	}
	return string(s.Phase)
}

// warnings lists what is wrong with the machine, its network or the link, though the client carries on.
func warnings(s client.Status) (list []string) {
	if s.TooOld {
		list = append(list, "This version of Hopscotch is too old for the network. Please update it. Until then it uses your present relay "+
			"if it can, but cannot get another. Your identity and vouchers are kept.")
	}
	if s.Obstacle != "" {
		list = append(list, "A gateway cannot be reached: "+s.Obstacle+`. "hopscotch doctor" says more.`)
	}
	if s.OfferDNS {
		list = append(list, "No gateway can be reached. Hopscotch could ask for a relay through DNS instead, but your internet provider could then "+
			`tell for certain that you use it. If you accept that risk, run "hopscotch connect" again with --over-dns. A newer link would be safer.`)
	} else if s.OverDNS {
		list = append(list, "Asking through DNS, as you allowed. Your internet provider can tell that you use Hopscotch.")
	}
	if s.ClockError != 0 {
		way := "fast"
		if s.ClockError < 0 {
			way = "slow"
		}
		list = append(list, fmt.Sprintf(
			"Your clock is wrong: it is %s %s. Hopscotch works anyway, but web sites may not.", roughly(s.ClockError.Abs()), way))
	}
	if s.SaveError != "" {
		list = append(list, "Cannot save your identity, so a restart may cost a new puzzle. Is the disk full? ("+s.SaveError+")")
	}
	if s.Lifeline {
		list = append(list, "You are on the lifeline until you have a relay again. It is slow, and you may use only so much of it.")
	} else if s.NoLifeline != "" {
		list = append(list, "The lifeline cannot carry you meanwhile: "+s.NoLifeline+".")
	}
	switch s.Line {
	case client.LineFrozen:
		list = append(list, "Each connection to your relay goes silent after a few kilobytes, though a new one works. "+
			"Some networks do that on purpose. Hopscotch keeps reconnecting, so pages load slowly. Another network may do better.")
	case client.LineFiltered:
		list = append(list, "Several fresh relays in a row could not be reached from here. This network may be blocking them all. "+
			"Hopscotch keeps trying, but asks for another only every few minutes. Another network may do better.")
	}
	switch s.Invitation {
	case client.InvitationUsed:
		list = append(list, "This invitation has already been used. If not by you, someone else has seen it: tell your friend. Without another, a new relay costs a puzzle.")
	case client.InvitationInvalid:
		list = append(list, "This invitation has expired, or is not genuine. Without another, a new relay costs a puzzle.")
	}
	switch s.Link {
	case client.LinkUnsigned:
		list = append(list, "Your link may be forged: it names a server that this network has not signed for. "+
			"Hopscotch will not connect through that server, but it may have seen your IP address. Do not pass the link on; get another from someone you trust.")
	case client.LinkStale:
		list = append(list, "Your link is out of date: it names a server that the network has removed. Get a newer one before you pass it on.")
	}
	return list
}

// explainSpares says what spare vouchers are for, and what it means to have none.
func explainSpares(s client.Status) string {
	switch {
	case s.Private:
		return "A private relay needs none."
	case s.TooOld:
		return "This version is too old to earn or spend them."
	case s.Spares > 0:
		return "Each can replace a blocked relay with no wait for a puzzle, or invite a friend."
	}
	return "That is normal at first, and after one is spent: Hopscotch earns them in the background, within hours of being connected. " +
		"Until then, replacing a blocked relay waits for a puzzle."
}

func sentence(reason string) string {
	if reason == "" {
		return ""
	}
	return strings.ToUpper(reason[:1]) + reason[1:] + ". "
}

func roughly(d time.Duration) string {
	switch {
	case d >= 2*time.Hour:
		return fmt.Sprintf("%.0f hours", d.Hours())
	case d >= 100*time.Second:
		return fmt.Sprintf("%.0f min", d.Minutes())
	}
	return fmt.Sprintf("%.0f s", max(d.Seconds(), 1))
}
