package setup

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/server/founding/inventory"
)

const (
	aPortal   = "[portal.p]\nparty = 'ann'\naddress = '127.0.0.2'\n"
	aLifeline = "[lifeline.l]\nparty = 'ann'\naddress = '127.0.0.5'\nurl = 'https://127.0.0.5:8443/'\npin = true\n"
	aGateway  = "[gateway.g]\nparty = 'bob'\naddress = '127.0.0.6'\nurl = 'https://g.example/'\nfronts = ['shop.example@127.0.0.7:443']\n"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// machineOf returns one of some servers, with files in its etc.
func machineOf(t *testing.T, servers, name string, files map[string]string) *machine {
	m := &machine{root: t.TempDir(), inventory: must(inventory.Parse([]byte("founded = 2020-01-01\n" + servers)))}
	m.Server = must(m.inventory.Server(name))
	m.local = m.Address.Addr()
	for name, text := range files {
		must(0, install(m.etc(name), []byte(text)))
	}
	return m
}

func TestARepeatedJoinKeepsTheIngressSecret(t *testing.T) {
	m := machineOf(t, aPortal, "p", map[string]string{"portal.conf": "ingress 127.0.0.3:443\negress 127.0.0.4\n"})
	must(m.configure(secretAddresses{}))
	for _, slip := range []secretAddresses{{egress: []netip.Addr{netip.MustParseAddr("127.0.0.3")}}, {ingress: netip.MustParseAddrPort("127.0.0.4:443")}} {
		if _, err := m.configure(slip); err == nil {
			t.Errorf("%v was taken", slip)
		}
	}
}

func TestARepeatedJoinShutsOutAMonitorThatIsNoLongerListed(t *testing.T) {
	joined := must(machineOf(t, "monitors = ['127.0.0.9']\n"+aLifeline, "l", nil).configure(secretAddresses{}))
	const byHand = "monitor 127.0.0.9\nmonitor-listen 127.0.0.1:1234\n"
	for before, want := range map[string]int{string(joined.Bytes()): 0, byHand: 2} {
		after := must(machineOf(t, aLifeline, "l", map[string]string{"lifeline.conf": before}).configure(secretAddresses{}))
		if len(after.All("monitor"))+len(after.All("monitor-listen")) != want || !after.Changed() {
			t.Errorf("%sbecame\n%s", before, after.Bytes())
		}
	}
}

func TestAnEgressIsNoMonitor(t *testing.T) {
	m := machineOf(t, "monitors = ['127.0.0.4']\n"+aPortal, "p", map[string]string{"portal.conf": "ingress 127.0.0.3:443\negress 127.0.0.4\n"})
	_, err := m.configure(secretAddresses{})
	if err == nil {
		t.Error("every user may read the servers' metrics")
	}
}

func TestALinkWaivesOnlyTheSafeguardsThatNeedEveryServer(t *testing.T) {
	link, path := recordtest.New(recordtest.Roster(1, time.Now())).Link(), filepath.Join(t.TempDir(), "inventory.toml")
	for text, sound := range map[string]bool{aLifeline: true, aPortal + aLifeline: false, "without = ['separation']\n" + aPortal + aLifeline: true} {
		must(0, install(path, []byte("link = '"+link.String()+"'\n"+text)))
		if _, err := readInventory(path); (err == nil) != sound {
			t.Errorf("%sgave %v", text, err)
		}
	}
}

func TestJoinLeavesStandaloneItsMetricsPorts(t *testing.T) {
	if got := machineOf(t, aLifeline, "l", map[string]string{"standalone.conf": "ip 127.0.0.5\n"}).unusedMetrics(); got != "127.0.0.1:9706" {
		t.Error("it takes", got)
	}
}

func TestASiteLeavesAPortalItsPort(t *testing.T) {
	m := machineOf(t, aGateway, "g", map[string]string{"front.crt": "", "front.key": ""})
	must(0, m.installSite())
	must(0, install(m.etc("portal.conf"), []byte("enroller 127.0.0.2:443\n")))
	portal := must(cli.ReadConfig(m.etc("portal.conf")))
	if m.checkSites(portal) == nil {
		t.Error("a portal that joins later is not told")
	}
	both := machineOf(t, aGateway+aPortal, "g", map[string]string{"front.crt": "", "front.key": ""})
	for _, m := range []*machine{m, both} {
		must(0, m.installSite())
		if site := string(must(os.ReadFile(m.siteFile()))); !strings.Contains(site, "listen 127.0.0.6:443 ssl") || m.checkSites(portal) != nil {
			t.Error("the site is", site)
		}
	}
}

func TestLinksHaveExactlyTheInventorysFronts(t *testing.T) {
	signer, inv := record.Seed{1}.Signer(), machineOf(t, aGateway, "g", nil).inventory
	right := inv.Servers[0].Ways()[0]
	entry, moved, dropped, zoned := right, right, right, right
	entry.Key, moved.Addr, dropped.Front, zoned.Zone.Name = signer.Key(), "127.0.0.8:443", "blocked.example", "z.example"
	ofReserve := record.Gateway{URL: "https://reserve.example/"}
	for i, signed := range [][]record.Gateway{{right}, {right, ofReserve}, {moved}, {right, dropped}, {right, dropped, ofReserve}, {zoned}} {
		roster := recordtest.Roster(1, time.Now())
		roster.Gateways = []record.Gateway{entry}
		n := recordtest.New(roster).Network
		n.AddFronts(must(n.SignFronts(signer, signed, time.Now())))
		if err := checkFronts(inv, n); (err == nil) != (i < 2) {
			t.Errorf("fronts %d gave %v", i, err)
		}
	}
}

func TestASiteLeavesStandaloneAndARelayTheirPort(t *testing.T) {
	for file, conf := range map[string]string{"standalone.conf": "ip 127.0.0.5\n", "relay.conf": "listen 127.0.0.5:443\n"} {
		m := machineOf(t, aGateway, "g", map[string]string{"front.crt": "", "front.key": "", file: conf})
		if must(0, m.installSite()); everyAddress.Match(must(os.ReadFile(m.siteFile()))) {
			t.Errorf("beside %s the site takes every address", file)
		}
	}
}

func TestNginxIsRestartedOnlyToGiveUpEveryAddress(t *testing.T) {
	for _, c := range []struct {
		beside, bound string
		want          bool
	}{{aPortal, "00000000", true}, {aPortal, "0600007F", false}, {"", "00000000", false}} {
		m := machineOf(t, aGateway+c.beside, "g", map[string]string{"front.crt": "", "front.key": ""})
		must(0, m.installSite())
		must(0, install(filepath.Join(m.root, "proc/net/tcp"), []byte("   0: "+c.bound+":01BB 00000000:0000 0A\n")))
		if m.nginxMustRestart() != c.want {
			t.Errorf("%+v is misjudged", c)
		}
	}
}
