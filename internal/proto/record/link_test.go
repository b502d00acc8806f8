package record_test

import (
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAWrongLetterNeverGivesAnotherLink(t *testing.T) {
	link := recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000))).Link()
	text := link.String()
	if got, err := record.ParseLink(text + "\n"); err != nil || !reflect.DeepEqual(got, link) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range text {
		for _, slip := range []string{"", "A", "z", "0", "-", text[i:i+1] + "x"} {
			damaged := text[:i] + slip + text[i+1:]
			if got, err := record.ParseLink(damaged); err == nil && !reflect.DeepEqual(got, link) {
				t.Fatalf("%s was taken for %+v", damaged, got)
			}
		}
	}
}

func TestInvitationsAndPrivateLinksHaveChecksumsToo(t *testing.T) {
	link := recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000))).NewestLink()
	invitation := &record.Invitation{Link: link, Seed: record.NewSeed(), Voucher: record.Voucher{Effort: 1, Signatures: []record.Vote{{Member: 1}}}}
	private := &record.PrivateLink{Link: link, Secret: record.NewSeed(), Key: record.HomeKey{1}}
	for kind, want := range map[fmt.Stringer]record.UserLink{invitation: {Link: link, Invitation: invitation}, private: {Link: link, Private: private}} {
		text := kind.String()
		if got, err := record.ParseUserLink(" " + text + "\n"); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
		for i := range text {
			for _, damaged := range []string{text[:i], text[:i] + text[i+1:], text[:i] + "A" + text[i+1:]} {
				if got, err := record.ParseUserLink(damaged); err == nil && !reflect.DeepEqual(got, want) {
					t.Fatalf("%s was taken for %+v", damaged, got)
				}
			}
		}
	}
}

// pastings are what happens to a link on its way to a person.
var pastings = map[string]func(string) string{
	"a capital":          func(s string) string { return "H" + s[1:] },
	"a space inside":     func(s string) string { return s[:40] + " " + s[40:] },
	"wrapped and quoted": func(s string) string { return "> " + s[:60] + "\r\n> " + s[60:] + "\r\n> thanks" },
	"a final dot":        func(s string) string { return s + "." },
	"a final slash":      func(s string) string { return s + "/" },
	"a label":            func(s string) string { return s + "#home" },
	"quotes":             func(s string) string { return "«" + s + "»" },
	"brackets":           func(s string) string { return "<" + s + ">" },
	"italics":            func(s string) string { return "_" + s + "_" },
	"markdown":           func(s string) string { return "[" + s + "](" + s + ")" },
	"words around":       func(s string) string { return "Use this hopscotch:// link: " + s + " and tell me" },
	"Persian around":     func(s string) string { return "لینک\u200f \u2066" + s + "\u2069را بزن" },
	"invisible marks": func(s string) string {
		return "\ufeff\u200e" + s[:4] + "\u00ad" + s[4:40] + "\u200b" + s[40:] + "\u200f"
	},
	"a volunteer's beside": func(s string) string { return "hopscotch-relay://aeaaaaaa " + s },
}

// revision2Links returns a link of each kind, as that revision wrote them.
func revision2Links(t *testing.T) []string {
	file, err := os.ReadFile("testdata/revision2-links.txt")
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(string(file))
}

func TestALinkOpensAsPeoplePasteIt(t *testing.T) {
	for i, old := range revision2Links(t) {
		want, err := record.ParseUserLink(old)
		if err != nil || want.Gateways[0].Front != "front.example" || (want.Invitation != nil) != (i == 1) || (want.Private != nil) != (i == 2) {
			t.Fatalf("%s opened as %+v, %v", old, want, err)
		}
		text := []fmt.Stringer{want.Link, want.Invitation, want.Private}[i].String()
		forms := map[string]string{"upper case": strings.ToUpper(text), "lower case": strings.ToLower(text),
			"no underscores": strings.ReplaceAll(text, "_", ""), "hyphenated": text[:50] + "-\n" + text[50:]}
		for name, paste := range pastings {
			forms[name], forms["old, "+name] = paste(text), paste(old)
		}
		for name, form := range forms {
			if got, err := record.ParseUserLink(form); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: %q opened as %+v, %v", name, form, got, err)
			}
		}
	}
}

func TestTwoLinksAreNotChosenBetween(t *testing.T) {
	if got, err := record.ParseUserLink(strings.Join(revision2Links(t), " or ")); err == nil {
		t.Errorf("it took %+v", got)
	}
}
