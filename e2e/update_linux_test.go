package e2e

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/releases"
	"example.com/hopscotch/internal/statuspage"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/update"
	"example.com/hopscotch/internal/varnia/trial"
)

var updateSize = flag.Int("update-size", 0, "fill the update to about this many bytes, and time the slow ways too")

// A publisher has a key from ssh-keygen, and programs that trust it: v1.0.0 and v2.0.0 of this revision, and v3.0.0 of the next.
type publisher struct{ dir, fingerprint string }

var makePublisher = sync.OnceValues(func() (publisher, error) {
	p := publisher{dir: filepath.Join(binDir, "releases")}
	out, err := exec.Command("bash", "-ec", `mkdir "$0"; ssh-keygen -q -t ed25519 -N '' -f "$0/key"; ssh-keygen -l -f "$0/key" | cut -d' ' -f2`, p.dir).Output()
	p.fingerprint = strings.TrimSpace(string(out))
	return p, err
})

var compiledVersions sync.Map

func thePublisher(t *testing.T) publisher {
	tier.Slow(t)
	need(t, "ssh-keygen")
	need(t, "zip")
	p, err := makePublisher()
	check(t, err)
	return p
}

// servers is the environment in which they take the publisher's releases, and soon.
func (p publisher) servers() []string {
	return []string{"HOPSCOTCH_RELEASE_KEY=" + p.fingerprint, "HOPSCOTCH_RELEASE_EVERY=1s"}
}

func (p publisher) program(t *testing.T, version string) string {
	compile, _ := compiledVersions.LoadOrStore(version, sync.OnceValue(func() error {
		builds, err := trial.Builds()
		if err != nil {
			return err
		}
		var b trial.Build
		if version == "v3.0.0" {
			b = *builds["future"]
		}
		b.LinkFlags = fmt.Sprintf("-X %scmd/internal/cli.release=%s -X %[1]sinternal/update.trusted=%[3]s", module, version, p.fingerprint)
		return b.Compile(context.Background(), filepath.Join(p.dir, version), "hopscotch")
	}))
	check(t, compile.(func() error)())
	return filepath.Join(p.dir, version, "hopscotch")
}

// install returns a copy of a program, in a folder of its own.
func (p publisher) install(t *testing.T, version string) string {
	path := filepath.Join(t.TempDir(), "hopscotch")
	shell(t, `cp "$1" "$2"`, p.program(t, version), path) // A file that this process had open for writing might not run.
	return path
}

// seal returns a release's .update file, signed with a key.
func (p publisher) seal(t *testing.T, version, key string) string {
	out, program := t.TempDir(), p.install(t, version)
	if *updateSize > 0 {
		filler := make([]byte, max(0, *updateSize-len(read(t, program))*2/5))
		rand.Read(filler)
		check(t, os.WriteFile(program, append(read(t, program), filler...), 0o700))
	}
	shell(t, `RELEASE_KEY=$1 ../deploy/seal "$2" "$3" "$4" windows/amd64=/bin/true`, key, out, version, "linux/"+runtime.GOARCH+"="+program)
	return filepath.Join(out, "hopscotch-"+version[1:]+".update")
}

func (p publisher) release(t *testing.T, version string) string {
	return p.seal(t, version, filepath.Join(p.dir, "key"))
}

// awaitCopies waits until the servers in some directories have a version.
func (p publisher) awaitCopies(t *testing.T, version string, dirs ...string) {
	for _, dir := range dirs {
		eventually(t, filepath.Base(dir)+" has copied the release", func() error {
			return contains([]byte(releases.ShelfIn(dir).Release(update.Keys{p.fingerprint}).Version()), version)
		})
	}
	time.Sleep(2 * time.Second) // They read their shelves that often.
}

func isVersion(t *testing.T, program, version string) {
	t.Helper()
	said, err := exec.Command(program, "version").Output()
	check(t, errors.Join(err, contains(said, "hopscotch "+version+" ")))
}

func dirsOf(members []*member) (dirs []string) {
	for _, m := range members {
		dirs = append(dirs, m.Dir)
	}
	return dirs
}

// inCountry runs a command behind the border, and returns all that it says.
func (c *country) inCountry(command ...string) []byte {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, "nsenter", c.on(c.inside, command...)...)
	cmd.Env = append(os.Environ(), c.env...)
	said, _ := cmd.CombinedOutput()
	return said
}

// updates times "hopscotch update" for a fresh copy of the first version.
func (r *resident) updates(p publisher, how string) {
	r.t.Helper()
	program, began := p.install(r.t, "v1.0.0"), time.Now()
	check(r.t, contains(r.inCountry(program, "update", "--dir", filepath.Join(r.dir, r.name)), "Installed v2.0.0"))
	r.t.Logf("the update took %v %s", time.Since(began).Round(100*time.Millisecond), how)
	isVersion(r.t, program, "v2.0.0")
}

// onPage presses a button, if one is named, and waits until the page says something.
func (r *resident) onPage(button, want string) {
	r.t.Helper()
	curl := func(args ...string) []byte {
		url := statuspage.URL(filepath.Join(r.dir, r.name))
		return r.inCountry(append([]string{"curl", "--silent", "--noproxy", "*", "--header", "Accept-Language: ru", url}, args...)...)
	}
	if button != "" {
		curl("--data", "do="+button)
	}
	eventually(r.t, "the page says "+want, func() error { return contains(curl(), want) })
}

func TestAHandedOutFileConnectsAndUpdatesWhileTheDownloadSiteIsBlocked(t *testing.T) {
	const site = "203.0.113.80"
	p := thePublisher(t)
	need(t, "unzip")
	c, home := newCountry(t), t.TempDir()
	check(t, os.Symlink("/usr/bin/true", filepath.Join(home, "xdg-open")))
	c.env = append(p.servers(), "HOME="+home, "PATH="+home+":"+os.Getenv("PATH"))
	first, second := p.release(t, "v1.0.0"), p.release(t, "v2.0.0")
	link := c.openBehindCDN(shopAddr, varnish)
	c.addRelays(1)
	ln, err := net.Listen("tcp", site+":80")
	check(t, err)
	defer ln.Close()
	go http.Serve(ln, http.FileServer(http.Dir(filepath.Dir(second))))
	download := func() error {
		return contains(c.inCountry("curl", "--silent", "--noproxy", "*", "--max-time", "2", "http://"+site+"/SHA256SUMS"), ".index")
	}
	eventually(t, "the site is up", download)
	c.censor("ip daddr " + site + " drop")
	if download() == nil {
		t.Fatal("the site is not blocked")
	}

	// The person only opens the file, and the first time presses Connect.
	c.tool("handout", first, link, home)
	shell(t, `cd "$1"; unzip -q hopscotch-linux-*.zip; test -s hopscotch-windows-amd64.exe`, home)
	program := filepath.Join(home, "hopscotch")
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	c.env = append(c.env, "HOPSCOTCH_DIR="+filepath.Join(c.dir, r.name))
	open := func() {
		r.stop()
		r.process = c.daemon(c.inside, r.name, program)
		r.awaitPass()
	}
	r.process = c.daemon(c.inside, r.name, program)
	r.onPage("", "вложена ссылка")
	r.onPage("connect", "Подключено")
	r.awaitPass()
	identity := r.saved().Identity.Seed

	t.Logf("the release has %d bytes", len(read(t, second)))
	c.tool("approve", "--yes", "--network", c.file(), "--dir", filepath.Join(c.dir, "council"), c.write("amendment", c.tool("amend", "--network", c.file(), "--release", second)))
	c.tool("publish", "--dir", filepath.Join(c.dir, "gateway"), second)
	p.awaitCopies(t, "v2.0.0", filepath.Join(c.dir, "portal"), filepath.Join(c.dir, "lifeline1"))
	open() // It looks soon after it starts, and then twice a day.
	r.onPage("", "Доступна версия v2.0.0")
	check(t, contains(c.inCountry(program, "status"), "Version v2.0.0 is available"))
	isVersion(t, program, "v1.0.0")

	// With the fronts blocked too, only its relay is left.
	lift := c.censor("ip daddr " + shopAddr + " drop")
	r.updates(p, "by a relay")
	r.onPage("update-install", "Версия v2.0.0 установлена")
	r.onPage("update-restart", "Подключено")
	eventually(t, "the new version runs in the old one's place", func() error {
		running, _ := exec.Command(fmt.Sprintf("/proc/%d/exe", childOf(r.Process.Pid)), "version").Output()
		return contains(running, "v2.0.0")
	})
	r.browses()
	lift()
	kept, err := update.LinkIn(program)
	if kept != link || r.saved().Identity.Seed != identity {
		t.Errorf("the update lost the link or the identity: %v", err)
	}

	// With no relay, and no client running.
	c.censor("ip daddr 11.0.0.0/8 drop", "ip saddr 11.0.0.0/8 drop")
	r.stop()
	hide := func(server string) {
		shelf := string(releases.ShelfIn(filepath.Join(c.dir, server)))
		eventually(t, "a file has the shelf's place", func() error { return errors.Join(os.RemoveAll(shelf), os.WriteFile(shelf, nil, 0o600)) })
	}
	hide("lifeline1")
	r.updates(p, "by a gateway")
	if *updateSize > 0 {
		thaw := c.freeze()
		r.updates(p, "by a gateway, on a line that freezes")
		thaw()
	}
	check(t, os.Remove(string(releases.ShelfIn(filepath.Join(c.dir, "lifeline1")))))
	p.awaitCopies(t, "v2.0.0", filepath.Join(c.dir, "lifeline1"))
	hide("gateway")
	r.updates(p, "by the lifeline")
	if *updateSize > 0 {
		hide("lifeline1")
		time.Sleep(3 * time.Second)
		open()
		r.updates(p, "by the lifeline's tunnel")
	}
}

func TestAClientThatIsTooOldForARelayUpdatesByAGatewayAndGetsOne(t *testing.T) {
	p := thePublisher(t)
	n := newNetwork(t, "--epoch", "20s")
	n.program, n.env = future(t), p.servers()
	program, release := p.install(t, "v1.0.0"), p.release(t, "v3.0.0")
	n.start()
	n.passAmendment(n.all("council")[1:], func(r *record.Roster) {
		r.Params.MinRevision = record.Revision + 1
		r.NameRelease("v3.0.0", sha256.Sum256(read(t, strings.TrimSuffix(release, "update")+"index")))
	})
	gateways := n.all("gateway")
	save(t, "publish", "--release-key", p.fingerprint, "--dir", gateways[0].Dir, release)
	p.awaitCopies(t, "v3.0.0", dirsOf(n.all("gateway", "portal", "lifeline"))...)

	user := n.newMember("client", "socks")
	user.Args, user.program = append(user.Args, n.link(), "--socks", user.Addrs["socks"]), program
	n.run(user)
	n.says(user, "too old to be given a relay")
	eventually(t, "it has learnt of the release", func() error { return contains(read(t, user.Dir, "client.log"), "a newer version is available") })

	// The update is killed while it lacks a part, which no server has just then. After that one gateway lies.
	index, _, _ := strings.Cut(string(read(t, strings.TrimSuffix(release, "update")+"index")), "\n")
	movePart := func(from, to string) {
		for _, dir := range dirsOf(n.all("gateway", "lifeline")) {
			shelf, part := string(releases.ShelfIn(dir)), index[len(index)-64:]
			check(t, os.Rename(filepath.Join(shelf, from, part), filepath.Join(shelf, to, part)))
		}
	}
	movePart(".", "..")
	parts := func() int {
		found, _ := filepath.Glob(filepath.Join(filepath.Dir(program), ".hopscotch-update", "[0-9a-f]*"))
		return len(found)
	}
	cut := spawn(t, filepath.Join(user.Dir, "update.log"), nil, program, "update", "--dir", user.Dir)
	if !holdsWithin(patience, func() bool { return parts() > 2 }) {
		t.Fatal("nothing was downloaded")
	}
	cut.Process.Kill()
	<-cut.exited
	movePart("..", ".")
	isVersion(t, program, "v1.0.0")
	files, _ := filepath.Glob(filepath.Join(string(releases.ShelfIn(gateways[1].Dir)), "[0-9a-f]*"))
	for _, file := range files {
		check(t, os.WriteFile(file, read(t, program)[:512<<10], 0o600))
	}
	n.kill(n.all("lifeline")...)
	said, err := exec.Command(program, "update", "--dir", user.Dir).CombinedOutput()
	check(t, errors.Join(contains(said, "Installed v3.0.0"), err))

	n.end(syscall.SIGTERM, user)
	n.run(user)
	n.browse(user)
}

func TestARelayUpdatesUnattendedAndKeepsItsPlaceAndItsCounts(t *testing.T) {
	tier.Timed(t) // A relay that takes 5 s to start is rightly replaced.
	p := thePublisher(t)
	n := newNetwork(t)
	n.env = p.servers()
	program, unwilling, release := p.install(t, "v1.0.0"), p.install(t, "v1.0.0"), p.release(t, "v2.0.0")
	n.start()
	n.name(p, release)
	own := n.relay()
	other := slices.DeleteFunc(n.all("relay"), func(m *member) bool { return m == own })[0]
	n.kill(own, other)
	own.program, own.Args, other.program = program, append(own.Args, "--auto-update", "--auto-update-within", "4s"), unwilling
	n.run(own, other)
	n.healthy(own, other)
	goesOn, home := endlessDownload(t, n.client), n.wallet().Identity.Home
	var before relay.Status
	eventually(t, "the relay has counted some of the download", func() (err error) {
		goesOn()
		before, err = relay.ReadStatus(own.Dir)
		if err == nil && before.MonthBytes < 2e6 {
			err = fmt.Errorf("it has %d bytes", before.MonthBytes)
		}
		return err
	})

	save(t, "publish", "--release-key", p.fingerprint, "--dir", n.all("gateway")[0].Dir, release)
	var longest time.Duration
	downloaded := int64(0)
	goOn := func() {
		began := time.Now()
		goesOn()
		longest, downloaded = max(longest, time.Since(began)), downloaded+200_000
	}
	eventually(t, "the relay runs the new version", func() error {
		goOn()
		page, _ := get("", "http://"+own.Addrs["metrics"]+"/metrics")
		return contains([]byte(page), `version="v2.0.0"`)
	})
	for began := time.Now(); time.Since(began) < 12*time.Second; time.Sleep(100 * time.Millisecond) { // Its portal has judged by then.
		goOn()
	}
	t.Logf("the download stood still for %v", longest)
	if own.gone() == nil || n.relay() != own || n.wallet().Identity.Home != home {
		t.Error("it was replaced")
	}
	n.end(syscall.SIGTERM, own) // which saves its exact count
	after, err := relay.ReadStatus(own.Dir)
	if err != nil || after.MonthBytes < before.MonthBytes+downloaded {
		t.Errorf("its count went from %d to %d, while it carried %d: %v", before.MonthBytes, after.MonthBytes, downloaded, err)
	}

	// One whose volunteer has not chosen that waits for them, and then asks only its portal.
	isVersion(t, unwilling, "v1.0.0")
	p.awaitCopies(t, "v2.0.0", dirsOf(n.all("portal"))...)
	n.kill(n.all("gateway", "lifeline")...)
	said, err := exec.Command(unwilling, "update", "--dir", other.Dir).CombinedOutput()
	check(t, errors.Join(contains(said, "Installed v2.0.0"), err))
}

func TestOnlyThePublishersNewerReleaseIsTakenFromAFile(t *testing.T) {
	p := thePublisher(t)
	t.Parallel()
	program, dir := p.install(t, "v2.0.0"), t.TempDir()
	shell(t, `ssh-keygen -q -t ed25519 -N '' -f "$1/key"`, dir)
	strangers, older := p.seal(t, "v2.0.0", filepath.Join(dir, "key")), p.release(t, "v1.0.0")
	run := func(command ...string) []byte {
		said, _ := exec.Command(command[0], append(command[1:], "--dir", dir)...).CombinedOutput()
		return said
	}
	check(t, contains(run(program, "update", older), "no newer version"))
	isVersion(t, program, "v2.0.0")
	program = p.install(t, "v1.0.0")
	check(t, contains(run(program, "update", strangers), "not signed by a key that this program trusts"))
	check(t, contains(run(binary(t, "publish"), "publish", "--release-key", p.fingerprint, strangers), "not signed by a key"))
	check(t, contains(run(binary(t, "connect"), "update", older), "not built as a release"))

	// A key that has replaced the program's signs beside it.
	both := p.seal(t, "v2.0.0", filepath.Join(dir, "key")+":"+filepath.Join(p.dir, "key"))
	if exec.Command("unshare", "--mount", "true").Run() == nil {
		said := run("unshare", "--mount", "sh", "-ec", `mount --bind -o ro "$0" "$0"; exec "$@"`, filepath.Dir(program), program, "update", both)
		check(t, contains(said, "copy it to a folder of your own"))
	}
	isVersion(t, program, "v1.0.0")
	check(t, contains(run(program, "update", both), "Installed v2.0.0"))
	isVersion(t, program, "v2.0.0")
}

func TestAHandedOutFileLeavesAPersonsOwnNetworkAloneAndNamesHalfOfTheFronts(t *testing.T) {
	p := thePublisher(t)
	need(t, "unzip")
	n, out, foreign := startDemo(t), t.TempDir(), record.Link{Network: record.Hash{1}}
	for i := range 8 {
		foreign.Gateways = append(foreign.Gateways, record.Gateway{URL: fmt.Sprintf("https://127.0.0.1:1/%d", i/2), Front: fmt.Sprint("front", i, ".test"), Addr: "127.0.0.1:1"})
	}
	release := p.release(t, "v1.0.0")
	save(t, "handout", "--release-key", p.fingerprint, release, foreign.String(), out)
	shell(t, `cd "$1"; unzip -q hopscotch-linux-*.zip`, out)
	text, err := update.LinkIn(filepath.Join(out, "hopscotch"))
	check(t, err)
	handed, err := record.ParseLink(text)
	gateways := map[string]bool{}
	for _, g := range handed.Gateways {
		gateways[g.URL] = true
	}
	if err != nil || len(handed.Gateways) != 4 || len(gateways) != 4 {
		t.Errorf("it names %v: %v", handed.Gateways, err)
	}
	_, err = hopscotch(t, "handout", "--release-key", p.fingerprint, release, n.all("relay")[0].Args[1], out)
	check(t, contains(fmt.Append(nil, err), "other kinds are secrets"))

	identity := n.wallet().Identity.Seed
	n.end(syscall.SIGTERM, n.client)
	n.client.program, n.client.Args = filepath.Join(out, "hopscotch"), slices.Delete(n.client.Args, 1, 2) // which is its link
	n.run(n.client)
	n.browse(n.client)
	if n.wallet().Identity.Seed != identity {
		t.Error("it has another identity")
	}
}

func TestOneGatewayCannotKeepAReleaseFromTheOtherServersByNamingALaterOne(t *testing.T) {
	p := thePublisher(t)
	n := newNetwork(t)
	n.env = p.servers()
	release, later := p.release(t, "v2.0.0"), t.TempDir()
	shell(t, `RELEASE_KEY=$1 ../deploy/seal "$2" v2.1.0 windows/amd64=/bin/true`, filepath.Join(p.dir, "key"), later)
	n.start()
	gateways := n.all("gateway")
	n.kill(gateways[2:]...)
	shell(t, `mkdir -p "$2"; cat "$1"/SHA256SUMS{,.sig} >"$2/head"`, later, string(releases.ShelfIn(gateways[1].Dir)))
	time.Sleep(2 * time.Second) // It has read its shelf.
	save(t, "publish", "--release-key", p.fingerprint, "--dir", gateways[0].Dir, release)
	p.awaitCopies(t, "v2.0.0", dirsOf(n.all("portal", "lifeline"))...)
}
