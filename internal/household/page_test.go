package household

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/phrase"
)

func TestThePageAsksForTheNetworkAndForgetsTheCard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := Open(filepath.Join(t.TempDir(), "devices"))
		h.networks.look = func() []Network { return on("wan 10.20.30.40/24", "lan 192.168.1.1/24") }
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
		if page.Press(addButton, "phone"); showsCard() || len(must(h.List())) > 0 {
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
	})
}

// A reader presses what a page offers.
type reader struct {
	*Part
	t *testing.T
}

func newReader(t *testing.T, names ...string) reader {
	h := openAtHome(filepath.Join(t.TempDir(), "devices"))
	for _, name := range names {
		must(h.Add(name, ""))
	}
	return reader{NewPart(h), t}
}

// button returns the name of the first that has a label.
func (r reader) button(label string) string {
	r.t.Helper()
	for _, s := range r.Sections(phrase.English) {
		for _, b := range s.Buttons {
			if b.Label == label {
				return b.Name
			}
		}
	}
	r.t.Fatalf("no button says %q", label)
	return ""
}

func (r reader) press(labels ...string) {
	r.t.Helper()
	for _, label := range labels {
		r.Press(r.button(label), "Dad")
	}
}

func TestNoSingleButtonEndsAKey(t *testing.T) {
	r := newReader(t, "Mum", "Son")
	before := must(r.house.List())
	r.press("Remove", "Remove")
	removal := r.button("Yes, remove it")
	r.press("No, keep it")
	r.Press(removal, "")
	r.press("New code", "New code")
	r.Press(removal, "") // from a page that is out of date
	if after := must(r.house.List()); !slices.Equal(after, before) {
		t.Fatalf("with no answer, %v became %v", before, after)
	}

	r.press("Remove")
	if asked := r.Sections(phrase.English)[2].Text[0]; !strings.Contains(asked, "Mum") {
		t.Errorf("it asks %q", asked)
	}
	r.Press(removal, "")
	r.Press(removal, "")
	if after := must(r.house.List()); !slices.Equal(after, before[1:]) {
		t.Fatalf("one answer left %v", after)
	}
	r.press("Remove")
	stale := []string{r.button("Remove"), r.button("Yes, remove it")}
	r.press("New code", "Yes, end its old code")
	for _, button := range stale {
		if r.Press(button, ""); len(must(r.house.List())) != 1 {
			t.Fatal("a button from before the renewal removed the device")
		}
	}
	if r.Sections(phrase.English)[0].Picture == nil || must(r.house.List())[0].ID == before[1].ID {
		t.Error("there is no new code")
	}
	if r.press("Remove", "Yes, remove it"); r.Sections(phrase.English) != nil {
		t.Error("a removed device is still shown")
	}
}

func TestACodeOnShowIsNotReplacedByAnother(t *testing.T) {
	r := newReader(t, "Mum")
	r.press("Add a device")
	card := r.Sections(phrase.English)[0].ID
	r.press("New code")
	if s := r.Sections(phrase.English); len(s) != 3 || s[0].ID != card || !strings.Contains(s[1].Error, "press Done first") {
		t.Errorf("the page is %+v", s)
	}
}

func TestAnErrorIsShownBesideItsButtonUntilTheNext(t *testing.T) {
	r := newReader(t, "Dad")
	r.press("Add a device")
	if s := r.Sections(phrase.English)[0]; s.Field == nil || !strings.Contains(s.Error, "has that name already") {
		t.Errorf("the first section is %+v", s)
	}
	if r.press("Remove"); r.Sections(phrase.English)[0].Error != "" {
		t.Error("the error stays")
	}
}
