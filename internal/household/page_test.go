package household

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/phrase"
)

func TestThePageAsksForTheNetworkAndForgetsTheCard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := Open(filepath.Join(t.TempDir(), "devices"))
		h.networks = func() []Network { return on("wan 10.20.30.40/24", "lan 192.168.1.1/24") }
		page := NewPart(h)
		press := func(section, button int, text string) (name string) {
			t.Helper()
			name = page.Sections(phrase.English)[section].Buttons[button].Name
			if err := page.Press(name, text); err != nil {
				t.Fatal(err)
			}
			return name
		}
		showsCard := func() bool { return page.Sections(phrase.English)[0].Picture != nil }
		if press(0, 0, "phone"); showsCard() || len(must(h.List())) > 0 {
			t.Fatal("it did not ask")
		}
		chosen := press(0, 1, "")
		card := string(page.Sections(phrase.English)[0].File.Data)
		if page.Press(chosen, ""); !strings.Contains(card, "Endpoint = 192.168.1.1:") || string(page.Sections(phrase.English)[0].File.Data) != card {
			t.Errorf("the card was %q, or a second press replaced it", card)
		}
		if time.Sleep(cardShown + time.Second); showsCard() {
			t.Error("the card stays")
		}

		stale := page.Sections(phrase.English)[1].Buttons[1].Name
		press(1, 0, "")
		if page.Press(stale, ""); !showsCard() || len(must(h.List())) != 1 {
			t.Error("a button from before the renewal removed the device")
		}
		if press(1, 1, ""); showsCard() || len(must(h.List())) > 0 {
			t.Error("a removed device is still shown")
		}
	})
}
