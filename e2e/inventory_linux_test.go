package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// printedCommand returns the arguments of the command that "join" says to run.
func printedCommand(t *testing.T, output, command string) []string {
	t.Helper()
	found := regexp.MustCompile(`(?m)^    hopscotchd (` + command + ` .*)`).FindStringSubmatch(output)
	if found == nil {
		t.Fatalf("no command %s in:\n%s", command, output)
	}
	return strings.Fields(found[1])
}

// refuses runs a short command abroad, which must fail with the given words.
func (c *country) refuses(words string, args ...string) {
	c.t.Helper()
	said, err := exec.Command("nsenter", c.on(0, append([]string{binary(c.t, args[0])}, args...)...)...).CombinedOutput()
	if err == nil || contains(said, words) != nil {
		c.t.Errorf("%v should fail with %q: %v: %s", args, words, err, said)
	}
}

// This is the shipped example, with the country's addresses. Each machine has a directory for its root.
func TestANetworkFoundedFromTheExampleInventoryLetsPeopleIn(t *testing.T) {
	tier.Timed(t)
	need(t, "nginx")
	c := newCountry(t)
	text := strings.NewReplacer(`"192.0.2.2"`, `"203.0.113.2"`, `"192.0.2.2`, `"203.0.113.4`, `"192.0.2.`, `"203.0.113.`, `"10.`, `"11.10`, "198.51.100.1", "192.0.2.1",
		"shop.example", "shop.abroad", "news.example", "news.abroad", "blog.example", "blog.abroad", "wiki.example", "blog.abroad",
		"stun.example.com", "203.0.113.61", "stun.example.net", "203.0.113.62", "stun.example.org", "203.0.113.63", "stun.one.example", "203.0.113.64", "stun.two.example", "203.0.113.65",
		"maps.example", "news.abroad", "mail.example", "shop.abroad", "docs.example", "blog.abroad",
	).Replace(string(read(t, "../deploy/inventory.toml"))) + "[settings]\npuzzle-kib = 64\nclient-effort = 8\nnode-effort = 8\n"
	inventory := c.write("inventory.toml", text)
	root := func(machine string, path ...string) string {
		return filepath.Join(c.dir, "root-"+machine, filepath.Join(path...))
	}
	command := func(name, machine string) []string {
		return []string{name, inventory, machine, "--root", root(machine)}
	}
	put := func(from, to string) {
		check(t, os.MkdirAll(filepath.Dir(to), 0o755))
		check(t, os.WriteFile(to, read(t, from), 0o644))
	}
	certificate := c.certificate("front", "shop.abroad", "news.abroad", "blog.abroad")
	c.env = append(c.env, "SSL_CERT_FILE="+certificate+".crt")
	c.resolver(0, foreignResolver, trueNames)

	machines := strings.Fields("c1 c2 c3 c4 g1 g2 p1 p2 l1 n1 n2 n3 n4 n5 n6 n7 n8")
	for _, machine := range machines {
		if machine == "p2" {
			c.refuses("prepare p1 first, and copy", command("prepare", machine)...)
			put(root("p1", "var/lib/hopscotch/operator.key"), root("p2", "var/lib/hopscotch/operator.key"))
		}
		lines := c.tool(command("prepare", machine)...)
		if c.tool(command("prepare", machine)...) != lines {
			t.Errorf("preparing %s again gave another key", machine)
		}
		text += lines + "\n"
	}
	c.refuses("keys are missing", command("join", "c1")...)
	asNotepadSaves, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
	check(t, err)
	c.write("inventory.toml", asNotepadSaves)
	name, _, _ := strings.Cut(c.tool("check", inventory), ",")
	c.refuses("not this machine's key", "join", inventory, "c1", "--root", root("c2"))
	c.refuses("needs --ingress", command("join", "p1")...)

	var sites string
	var monitors []string
	for i, machine := range machines {
		role := map[byte]string{'c': "council", 'g': "gateway", 'p': "portal", 'l': "lifeline", 'n': "node"}[machine[0]]
		join, fronted := command("join", machine), role == "gateway" || role == "lifeline"
		// These flags stand in for each machine's having its own loopback and default address.
		flags := []string{"--metrics", fmt.Sprint(countryServers, ":", 9700+i)}
		switch {
		case fronted:
			c.refuses("put the certificate", join...)
			put(certificate+".crt", root(machine, "etc/hopscotch/front.crt"))
			put(certificate+".key", root(machine, "etc/hopscotch/front.key"))
		case role == "portal":
			join = append(join, "--ingress", fmt.Sprintf("203.0.113.%d:443", 100+i), "--egress", fmt.Sprint("203.0.113.", 200+i))
			flags = append(flags, "--allow", "203.0.113.0/24")
		case role == "node":
			flags = append(flags, "--bind", "11.10"+machine[1:]+".0.1")
		}
		check(t, contains([]byte(c.tool(join...)), name))

		conf := root(machine, "etc/hopscotch", role+".conf")
		edited := append(read(t, conf), "log-level info # the operator's own\n"...)
		check(t, os.WriteFile(conf, edited, 0o640))
		said := c.tool(command("join", machine)...)
		if !slices.Equal(read(t, conf), edited) {
			t.Errorf("joining again changed the flags of %s to:\n%s", machine, read(t, conf))
		}
		if fronted {
			file, _ := filepath.Glob(root(machine, "etc/nginx/conf.d/*"))
			own := fmt.Sprint("127.0.0.1:", 8100+i)
			flags = append(flags, "--listen", own)
			// Every role is on this machine, so the site has been kept to its server's address.
			site := regexp.MustCompile(`listen [\d.]+:443`).ReplaceAllString(string(read(t, file[0])), "listen 443")
			sites += strings.NewReplacer("127.0.0.1:8080", own, "127.0.0.1:8081", own, "hopscotch_gateway", machine, "=hopscotch:", "="+machine+":", "=hopscotch ", "="+machine+" ",
				"listen 443", fmt.Sprintf("listen %s:443 ssl http2; listen %s:443 ssl http2; listen %s:443", shopAddr, newsAddr, blogAddr)).Replace(site)
		}
		c.daemon(0, machine, slices.Concat([]string{binary(t, role)}, printedCommand(t, said, role), flags)...)
		monitors = append(monitors, flags[1])
	}
	c.refuses("no gateway answered", "links", inventory)
	c.daemon(0, "cdn", "nginx", "-e", "stderr", "-p", c.dir, "-c", c.write("nginx.conf", fmt.Sprintf(frontConfig, shopAddr+":443", sites)))
	c.awaitListener(0, blogAddr+":443")
	for _, monitor := range monitors {
		eventually(t, monitor+" is healthy", func() error {
			return contains(c.shell(0, "curl -si --noproxy '*' http://"+monitor+"/healthz || true"), "200 OK")
		})
	}
	keys, _ := filepath.Glob(root("*", "var/lib/hopscotch/*/key"))
	for _, key := range append(keys, root("p1", "var/lib/hopscotch/operator.key")) {
		if info, _ := os.Stat(key); info.Mode().Perm() != 0o600 || strings.Contains(text, string(read(t, key)[:32])) {
			t.Errorf("%s is not secret", key)
		}
	}

	var users string
	users, c.volunteers = printedLinks(t, []byte(c.tool("links", inventory)))
	link, err := record.ParseLink(users)
	check(t, err)
	zoned, unplaced := func(g record.Gateway) bool { return g.Zone.Name != "" }, func(g record.Gateway) bool { return !g.IP.IsValid() }
	if len(link.Gateways) != 6 || !slices.ContainsFunc(link.Gateways, zoned) || slices.ContainsFunc(link.Gateways, unplaced) {
		t.Errorf("the link lacks a front, a zone or an address: %+v", link.Gateways)
	}
	c.awaitListener(0, "203.0.113.11:53")

	// Only a front that no roster lists is left, and only by its address.
	c.resolver(c.border, ownResolver, poisonedNames)
	c.censor("ip daddr { 1.1.1.1, 8.8.8.8, 9.9.9.9, " + shopAddr + ", " + newsAddr + " } drop")
	c.addRelays(3)
	watched := c.monitor(inventory, len(machines))
	c.newcomer(users).getsInAndMoves()
	watched()

	c.write("inventory.toml", strings.Replace(text, "client-effort = 8", "client-effort = 9", 1))
	c.refuses("has joined the network", command("join", "c1")...)
}
