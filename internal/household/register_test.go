package household

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func on(names ...string) (networks []Network) {
	for _, name := range names {
		link, prefix, _ := strings.Cut(name, " ")
		networks = append(networks, Network{Interface: link, Prefix: netip.MustParsePrefix(prefix)})
	}
	return networks
}

func openAtHome(file string) *House {
	h := Open(file)
	h.networks.look = func() []Network { return on("wlan0 192.168.1.5/24") }
	return h
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestANameIsFoundHoweverItIsTypedAgain(t *testing.T) {
	for _, c := range []struct{ typed, kept, again string }{
		{"  Mum's   phone\r\n", "Mum's phone", "MUM’S PHONE"},
		{"\ufeffTV\u00a0box", "TV box", `"tv box"`},
		{"\u200fگوشی\u200cی علی ۲\u200e", "گوشی\u200cی علی ۲", "گوشي ي علي 2"},
		{"Сере\u0308жа", "Серёжа", "«сережа»"},
		{"妈妈的ｉＰｈｏｎｅ\u3000１２", "妈妈的ｉＰｈｏｎｅ １２", "妈妈的 iPhone 12"},
		{"👩\u200d👧 ❤\ufe0f", "👩\u200d👧 ❤\ufe0f", "👩👧❤"},
		{"a\x1b[2J\u202eb\x00", "a[2Jb", "a[2jb"},
		{"<b>%s ../x", "<b>%s ../x", "<B>%S ../X"},
		{"phone\n[Peer]\nAllowedIPs = ::/0", "phone [Peer] AllowedIPs = ::/0", "phone[peer]allowedips=::/0"},
	} {
		file := filepath.Join(t.TempDir(), "devices")
		if card := must(openAtHome(file).Add(c.typed, "")); card.Name != c.kept || strings.Count(card.Config, "\n") != strings.Count(cardFormat, "\n") {
			t.Errorf("%q gave %+v", c.typed, card)
		}
		h := openAtHome(file)
		if _, err := h.Add(c.again, ""); err != errTaken {
			t.Errorf("%q beside %q: %v", c.again, c.kept, err)
		}
		if err := h.Remove(c.again); err != nil {
			t.Errorf("%q for %q: %v", c.again, c.kept, err)
		}
	}
	for typed, want := range map[string]error{"": errNoName, " \u200c\u200f\t": errNoName, `""`: errNoName, "\u3164": errNoName, strings.Repeat("я", 41): errLongName, "\xcc\xe0\xec\xe0": errEncoding} {
		if _, err := cleanName(typed); err != want {
			t.Errorf("%q: %v", typed, err)
		}
	}
}

func TestNoNetworkIsGuessedThatCouldBeTheProviders(t *testing.T) {
	router, atHome := on("wan 10.20.30.40/24", "br-lan 192.168.1.1/24"), []entry{{At: netip.MustParseAddr("192.168.1.1")}}
	for i, c := range []struct {
		networks []Network
		typed    string
		earlier  []entry
		want     string // empty if it must ask
	}{
		{on("wlan0 192.168.1.5/24"), "", nil, "wlan0"},
		{on("eth0 10.20.30.40/16"), "", nil, ""},
		{on("eth0 10.20.30.40/16"), "10.20.30.40", nil, "eth0"},
		{on("cafe 192.168.0.9/24"), "", atHome, ""},
		{router, "", nil, ""},
		{router, "", atHome, "br-lan"},
		{router, " 192.168.1.1\r", nil, "br-lan"},
		{router, "192.168.1.0/24", nil, "br-lan"},
		{router, "１９２。１６８。１。１", nil, "br-lan"},
		{router, "BR-LAN", nil, "br-lan"},
		{router, "192.168.1.77", atHome, ""},
		{router, "0.0.0.0", atHome, ""},
		{router, "203.0.113.1", atHome, ""},
	} {
		got, err := choose(c.networks, c.typed, c.earlier)
		if _, asks := errors.AsType[*WhichNetwork](err); got.Interface != c.want || asks != (c.want == "") {
			t.Errorf("case %d gave %v: %v", i, got, err)
		}
	}
	if _, err := choose(nil, "", nil); err != errNoNetwork {
		t.Error(err)
	}
}

func TestDevicesOutlastAWriteThatIsCutAnywhere(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "devices")
	h := openAtHome(file)
	must(h.Add("first", ""))
	before, listed := must(os.ReadFile(file)), must(h.List())
	must(h.Add("second", ""))
	after := must(os.ReadFile(file))
	for cut := 0; cut < len(after)-1; cut += 7 {
		os.WriteFile(file, before, 0o600)
		os.WriteFile(filepath.Join(dir, ".devices.123"), after[:cut], 0o600)
		if got, err := openAtHome(file).List(); err != nil || !slices.Equal(got, listed) {
			t.Fatalf("beside %d bytes it has %v: %v", cut, got, err)
		}

		// A disk that has broken its promise is not taken for an empty one.
		os.WriteFile(file, after[:cut], 0o600)
		h = openAtHome(file)
		_, unlisted := h.List()
		_, unadded := h.Add("third", "")
		if unlisted == nil || unadded == nil || h.Remove("first") == nil || !bytes.Equal(must(os.ReadFile(file)), after[:cut]) {
			t.Fatalf("it used or replaced a file of %d bytes", cut)
		}
	}
	os.WriteFile(file, before, 0o600)
	if err := openAtHome(file).Remove("first"); err != nil || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("with no device there is still %v: %v", must(os.ReadDir(dir)), err)
	}
}

func TestAFullHouseTakesNoMore(t *testing.T) {
	h := openAtHome(filepath.Join(t.TempDir(), "devices"))
	for i := range MaxDevices {
		must(h.Add(fmt.Sprint(i), ""))
	}
	if _, err := h.Add("another", ""); err != errFull {
		t.Error(err)
	}
	if must(h.Renew("3", "")); len(must(openAtHome(h.file).List())) != MaxDevices {
		t.Error("a renewal changed the number")
	}
}
