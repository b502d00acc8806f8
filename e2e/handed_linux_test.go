package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAHandedOutFileAsksFirstIsExaminedAndGivesWayToANewerOne(t *testing.T) {
	tier.Slow(t)
	const blocked = "203.0.113.99"
	p := thePublisher(t)
	need(t, "unzip")
	c, home := newCountry(t), t.TempDir()
	check(t, os.Symlink("/usr/bin/true", filepath.Join(home, "xdg-open")))
	link := c.open()
	c.addRelays(1)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	c.env = append(p.servers(), "HOME="+home, "PATH="+home+":"+os.Getenv("PATH"))
	handOut := func(link string) string {
		out := t.TempDir()
		c.tool("handout", p.release(t, "v1.0.0"), link, out)
		shell(t, `cd "$1"; unzip -q hopscotch-linux-*.zip`, out)
		return filepath.Join(out, "hopscotch")
	}
	stale, err := record.ParseLink(link)
	check(t, err)
	stale.Gateways[0].URL = strings.Replace(stale.Gateways[0].URL, countryGateway, blocked, 1)
	older, newer := handOut(stale.String()), handOut(link)
	c.env = append(c.env, "HOPSCOTCH_DIR="+filepath.Join(c.dir, r.name))
	c.censor("ip daddr " + blocked + " counter reject")

	r.process = c.daemon(c.inside, r.name, older)
	r.onPage("", stale.Network.String()[:32])
	time.Sleep(2 * time.Second)
	check(t, contains(c.shell(c.border, "nft list ruleset"), "packets 0 "))
	r.onPage("connect", "hopscotch doctor")
	check(t, contains(c.shell(c.inside, fmt.Sprintf("%s doctor --dir %s || true", older, filepath.Join(c.dir, r.name))), "FAILS"))

	first := r.process
	c.daemon(c.inside, "again", older)
	eventually(t, "the same file only shows the page", func() error { return contains(c.log("again"), "page is at") })
	r.onPage("", "hopscotch doctor")
	r.process = c.daemon(c.inside, "newer", newer)
	select {
	case <-first.exited:
	case <-time.After(patience):
		t.Fatal("the older file goes on")
	}
	r.onPage("", "вложена ссылка")
	r.onPage("connect", "Подключено")
	r.browses()
}
