package update

import (
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

// These are the buttons.
const (
	installButton = "update-install"
	directButton  = "update-directly"
	cancelButton  = "update-cancel"
	restartButton = "update-restart"
)

// Sections returns the page's part about updates, which is empty while there is nothing to do.
func (w *Watcher) Sections(l phrase.Language) []statuspage.Section {
	s, box := w.snapshot(), statuspage.Section{ID: "update", Mood: statuspage.Waiting, Heading: l.Say("Update")}
	say := func(text string) { box.Text = append(box.Text, text) }
	offer := func(name, label string) { box.Buttons = []statuspage.Button{{Name: name, Label: label}} }
	switch {
	case s.installed != "" && w.Restart != nil:
		say(l.Say("Version %s is installed. Restart Hopscotch to use it. That ends downloads and calls, and closes the protected browser. This page then has a new address.", s.installed))
		offer(restartButton, l.Say("Restart now"))
	case s.installed != "":
		say(l.Say("Version %s is installed. It is used from the next time that you start Hopscotch.", s.installed))
	case s.cancel != nil:
		say(l.Say("Downloading the update: %d%%. You can go on using Hopscotch.", s.percent))
		offer(cancelButton, l.Say("Stop the download"))
	case s.newest != nil:
		say(l.Say("Version %s is available, and you have %s. It is signed by the same publisher, and comes through Hopscotch's own network.", s.newest.version, w.Program.Version))
		offer(installButton, l.Say("Install the update"))
		if s.obstacle != nil {
			say(l.Say("It cannot be installed from here: %s.", l.Repeat(s.obstacle.Error())))
			box.Buttons = nil
		}
	case w.TooOld():
		say(l.Say("Hopscotch can fetch a newer version through its own network, even without a relay."))
		offer(installButton, l.Say("Install the update"))
	case s.setback == "":
		return nil
	}
	if s.setback != "" && s.cancel == nil {
		say(l.Say("Version %s failed, or was stopped by force, before it had shown that it works. So the one before it is in use.", s.setback))
	}
	if s.err != nil {
		box.Mood = statuspage.Failing
		say(l.Say("The update failed, and this version still works: %s.", l.Repeat(metrics.HideSecrets(metrics.Scrub(s.err.Error())))))
	}
	if s.err != nil && s.heldBack {
		say(l.Say("It can be fetched without your relay. The network's gateways then see your address, and which system you use."))
		box.Buttons = append(box.Buttons, statuspage.Button{Name: directButton, Label: l.Say("Fetch it directly")})
	}
	return []statuspage.Section{box}
}

// Press does what a button of Sections asks, and ignores any other.
func (w *Watcher) Press(button, _ string) error {
	s := w.snapshot()
	switch {
	case (button == installButton || button == directButton) && s.cancel == nil && s.installed == "":
		w.change(func(s *state) { s.directly = button == directButton })
		host.Wake(w.wanted)
	case button == cancelButton && s.cancel != nil:
		s.cancel()
	case button == restartButton && s.installed != "" && w.Restart != nil:
		w.Restart()
	}
	return nil
}
