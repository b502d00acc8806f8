// Package progress tells a person what their client is doing, in plain words: as
// lines of text, and in a file that "hopscotch status" reads.
//
// It trusts the client's directory. What it shows and stores names no relay
// and no destination.
package progress

import (
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/internal/phrase"
)

// Words says what a client is doing at the time now, and what the person should be warned of.
func Words(s client.Status, now time.Time) (string, []string) {
	return describe(phrase.English, s, now), warnings(phrase.English, s)
}

// describe says what a client is doing at the time now.
func describe(l phrase.Language, s client.Status, now time.Time) string {
	switch s.Phase {
	case client.Idle, client.Starting:
		return l.Say("Contacting the network.")
	case client.Solving:
		if s.PuzzleLeft > 0 {
			return l.Say("Solving the puzzle: %d%%, about %s left.", int(100*s.PuzzleDone), roughly(l, s.PuzzleLeft))
		}
		return l.Say("Solving the puzzle: %d%%.", int(100*s.PuzzleDone))
	case client.Joining:
		return l.Say("Asking for a relay.")
	case client.Connecting:
		return l.Say("Connecting to your relay.")
	case client.Checking:
		if s.Reason != "" {
			return l.Sentence(s.Reason) + l.Say("Checking whether this machine is online.")
		}
		return l.Say("Your relay does not answer. Finding out why.")
	case client.Moving:
		return l.Sentence(s.Reason) + l.Say("Moving to another relay.")
	case client.Waiting:
		return l.Sentence(s.Reason) + l.Say("Next try in %s.", roughly(l, s.RetryAt.Sub(now)))
	case client.Connected:
		if s.Dormant {
			return l.Say("Ready. Nothing is using the proxy, so the connection is closed until something does.")
		}
		if s.SitesSilent {
			return l.Say("Your relay works, but sites do not answer. If they are not down, the fault is the network's, and costs you no voucher.")
		}
		if s.Line == client.LineFrozen {
			return l.Say("Connected, but slowly.")
		}
		return l.Say("Connected.")
	case Stopped:
		return l.Say("Not connected.")
	}
	return string(s.Phase)
}

// warnings lists what is wrong with the machine, its network or the link, though the client carries on.
func warnings(l phrase.Language, s client.Status) (list []string) {
	if s.TooOld {
		list = append(list, l.Say("This version of Hopscotch is too old for the network. Please update it. Until then it uses your present relay "+
			"if it can, but cannot get another. Your identity and vouchers are kept."))
	}
	if s.Obstacle != "" {
		list = append(list, l.Say(`A gateway cannot be reached: %s. "hopscotch doctor" says more.`, l.Repeat(s.Obstacle)))
	}
	if s.OfferDNS {
		list = append(list, RiskOfDNS(l)+" "+l.Say(`If you accept that risk, run "hopscotch connect" again with --over-dns.`))
	} else if s.OverDNS {
		list = append(list, l.Say("Asking through DNS, as you allowed. Your internet provider can tell that you use Hopscotch."))
	}
	if s.OfferWithoutTLS {
		list = append(list, RiskWithoutTLS(l)+" "+l.Say(`If you accept that risk, run "hopscotch connect" again with --without-tls.`))
	} else if s.WithoutTLS {
		list = append(list, l.Say("Connecting without TLS, as you allowed. Your internet provider can tell that you use Hopscotch."))
	}
	if s.ClockError > 0 {
		list = append(list, l.Say("Your clock is wrong: it is %s fast. Hopscotch works anyway, but web sites may not.", roughly(l, s.ClockError)))
	} else if s.ClockError < 0 {
		list = append(list, l.Say("Your clock is wrong: it is %s slow. Hopscotch works anyway, but web sites may not.", roughly(l, -s.ClockError)))
	}
	if s.SaveError != "" {
		list = append(list, l.Say("Cannot save your identity, so a restart may cost a new puzzle. Is the disk full? (%s)", s.SaveError))
	}
	if s.LifelineSilent {
		list = append(list, l.Say("The lifeline does not answer either, so nothing loads just now."))
	} else if s.Lifeline {
		list = append(list, l.Say("You are on the lifeline until you have a relay again. It is slow, and you may use only so much of it."))
	} else if s.NoLifeline != "" {
		list = append(list, l.Say("The lifeline cannot carry you meanwhile: %s.", l.Repeat(s.NoLifeline)))
	}
	switch s.Line {
	case client.LineFrozen:
		list = append(list, l.Say("Each connection to your relay goes silent after a few kilobytes, though a new one works. "+
			"Some networks do that on purpose. Hopscotch keeps reconnecting, so pages load slowly. Another network may do better."))
	case client.LineFiltered:
		list = append(list, l.Say("Several fresh relays in a row could not be reached from here. This network may be blocking them all. "+
			"Hopscotch keeps trying, but asks for another only every few minutes. Another network may do better."))
	}
	switch s.Invitation {
	case client.InvitationUsed:
		list = append(list, l.Say("This invitation has already been used. If not by you, someone else has seen it: tell your friend. Without another, a new relay costs a puzzle."))
	case client.InvitationInvalid:
		list = append(list, l.Say("This invitation has expired, or is not genuine. Without another, a new relay costs a puzzle."))
	}
	if s.Link == client.LinkUnlisted {
		list = append(list, l.Say("Your link may be old or forged: it names a server that is not known to be in this network now. "+
			"Hopscotch will not connect through that server, but it may have seen your IP address. Do not pass the link on; get another from someone you trust."))
	}
	return list
}

// RiskWithoutTLS is what a person must know before they agree to dial their relay without TLS.
func RiskWithoutTLS(l phrase.Language) string {
	return l.Say("TLS does not get through to your relay. Hopscotch could try without it, but your internet provider could then " +
		"tell that you use it, and block that relay for everyone. Waiting, or another network, would be safer.")
}

// RiskOfDNS is what a person must know before they agree to ask through DNS.
func RiskOfDNS(l phrase.Language) string {
	return l.Say("No gateway can be reached. Hopscotch could ask for a relay through DNS instead, but your internet provider could then " +
		"tell for certain that you use it. A newer link would be safer.")
}

func roughly(l phrase.Language, d time.Duration) string {
	switch {
	case d >= 2*time.Hour:
		return l.Say("%.0f hours", d.Hours())
	case d >= 100*time.Second:
		return l.Say("%.0f min", d.Minutes())
	}
	return l.Say("%.0f s", max(d.Seconds(), 1))
}
