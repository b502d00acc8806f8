package household

import (
	"fmt"
	"time"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// failure keeps what has failed apart from the details, so that it can be translated.
func failure(what string, details any) error { return fmt.Errorf("%s: %v", what, details) }

// isolated keeps an address or an amount in order within Persian text.
func isolated(l phrase.Language, text string) string {
	if l.RightToLeft {
		return "\u2066" + text + "\u2069"
	}
	return text
}

// ownDirection keeps a name in order within text of the other direction.
func ownDirection(name string) string { return "\u2068" + name + "\u2069" }

// File returns the settings as a file. WireGuard's apps take a name of at most 15 letters, and then ".conf".
func (c Card) File() []byte { return []byte(c.Config + "\n") }

// Advice says what to do with a Card.
func (c Card) Advice(l phrase.Language) []string {
	return []string{
		l.Say("On the device, join this computer's wifi, open WireGuard's app, press + and scan this code. It is for that device alone, and is shown only once."),
		l.Say("Switch WireGuard off on the device BEFORE it leaves home. Otherwise it goes on trying to connect, and a provider can easily recognise that."),
		l.Say("Have your router always give this computer the address %s. If the computer has a firewall, let UDP port %d in from your own network only.", isolated(l, c.Endpoint.Addr().String()), c.Endpoint.Port()),
	}
}

// AdviceOnNetworks goes with a [WhichNetwork].
func AdviceOnNetworks(l phrase.Language) string {
	return l.Say("Which of these is your own home's network? The phone's wifi settings show an address that begins in the same way. Never choose a provider's line, or a public network: WireGuard would be seen there.")
}

// Describe returns paragraphs about a device.
func (d Device) Describe(l phrase.Language, now time.Time) (text []string) {
	switch ago := now.Sub(d.LastSeen); {
	case d.Removing:
		return []string{l.Sentence(notYetRemoved)}
	case d.Unconfirmed:
		return []string{l.Say("It is not let in, since this list has come from a backup or a copy, and you may have removed the device since. Confirm it only if it is still yours.")}
	case d.LastSeen.IsZero():
		text = append(text, l.Say("Not seen since Hopscotch connected."))
	case ago < time.Minute:
		text = append(text, l.Say("Seen in the last minute."))
	case ago < 2*time.Hour:
		text = append(text, l.Say("Last seen %.0f min ago.", ago.Minutes()))
	default:
		text = append(text, l.Say("Last seen %.0f hours ago.", ago.Hours()))
	}
	if !d.LastSeen.IsZero() {
		text = append(text, l.Say("Received: %s. Sent: %s. Open connections: %d.", isolated(l, statuspage.Bytes(d.Received)), isolated(l, statuspage.Bytes(d.Sent)), d.Connections))
	}
	if d.Paused {
		text = append(text, l.Say("It has used its share of the lifeline, and waits until there is a relay again."))
	}
	if d.Stranded {
		text = append(text, l.Say("It cannot connect, since this computer no longer has the address %s. Have your router give that back, or give the device a new code.", isolated(l, d.Endpoint.Addr().String())))
	}
	return text
}
