package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/hopscotch/internal/update"
)

// childOf returns a process's child, or 0.
func childOf(pid int) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(text)) {
			found, _ := strconv.Atoi(child)
			return found
		}
	}
	return 0
}

// flawed returns a release that has none of our code. It says its version, and does anything else by a line of the shell.
func (p publisher) flawed(t *testing.T, version, role string) string {
	out, program := t.TempDir(), filepath.Join(t.TempDir(), "hopscotch")
	check(t, os.WriteFile(program, fmt.Appendf(nil, "#!/bin/sh\n[ \"$1\" != version ] || exec echo hopscotch %s go1 linux/%s\n%s\n", version, runtime.GOARCH, role), 0o700))
	shell(t, `RELEASE_KEY=$1 ../deploy/seal "$2" "$3" "$4"`, filepath.Join(p.dir, "key"), out, version, "linux/"+runtime.GOARCH+"="+program)
	return filepath.Join(out, "hopscotch-"+version[1:]+".update")
}

func (m *member) runsVersion(t *testing.T, version string) {
	t.Helper()
	eventually(t, "it runs "+version, func() error {
		page, _ := get("", "http://"+m.Addrs["metrics"]+"/metrics")
		return contains([]byte(page), `version="`+version+`"`)
	})
}

// amendUntil passes an amendment, and waits until "hopscotchd show" says something.
func (n *network) amendUntil(shown string, flags ...string) {
	file := save(n.t, "fetch", n.link())
	amendment := save(n.t, append([]string{"amend", "--network", file}, flags...)...)
	for _, m := range n.all("council") {
		save(n.t, "approve", "--dir", m.Dir, "--network", file, "--yes", amendment)
	}
	eventually(n.t, "the amendment has passed", func() error {
		return contains(read(n.t, save(n.t, "show", "--network", save(n.t, "fetch", n.link()))), shown)
	})
}

// name has the council name a release.
func (n *network) name(p publisher, release string) {
	version := strings.TrimSuffix(strings.TrimPrefix(filepath.Base(release), "hopscotch-"), ".update")
	n.amendUntil(`may install the release "v`+version+`"`, "--release-key", p.fingerprint, "--release", release)
}

func TestARelayGoesBackFromReleasesThatPanicOrHangAndTakesTheMendedOne(t *testing.T) {
	p := thePublisher(t)
	n := newNetwork(t)
	n.env = p.servers()
	program, mended, flags := p.install(t, "v1.0.0"), p.release(t, "v2.0.0"), filepath.Join(t.TempDir(), "relay.conf")
	check(t, os.WriteFile(flags, []byte("auto-update\nauto-update-within 8s\n"), 0o600))
	n.start()
	relay := n.all("relay")[0]
	n.kill(relay)
	relay.program, relay.Args = program, append(relay.Args, "--config", flags)
	n.run(relay)
	n.healthy(relay)
	check(t, os.Remove(flags)) // Every restart has the settings that it ran with.
	said, _ := exec.Command(program, "update", "--dir", relay.Dir, n.link()).CombinedOutput()
	check(t, contains(said, "give no link"))

	publish := func(release, wantInLog string) {
		n.name(p, release)
		save(t, "publish", "--release-key", p.fingerprint, "--dir", n.all("gateway")[0].Dir, release)
		eventually(t, "the log says: "+wantInLog, func() error { return contains(read(t, relay.Dir, "relay.log"), wantInLog) })
	}
	publish(p.flawed(t, "v1.1.0", "exit 2"), "v1.1.0 has failed, so the one before it is used again")
	relay.runsVersion(t, "v1.0.0")
	isVersion(t, program, "v1.0.0")
	eventually(t, "it warns", func() error {
		page, err := get("", "http://"+relay.Addrs["metrics"]+"/healthz")
		return contains(fmt.Append(nil, page, err), "v1.1.0 failed")
	})
	publish(p.flawed(t, "v1.2.0", "exec sleep 600"), `restarting as the new version" version=v1.2.0`)
	publish(mended, "no sign of life")
	relay.runsVersion(t, "v2.0.0")
	eventually(t, "the new version has the name, and stands in for its child", func() error {
		running, _ := exec.Command(fmt.Sprintf("/proc/%d/exe", relay.PID), "version").Output()
		left, _ := filepath.Glob(filepath.Join(filepath.Dir(program), "*", "hopscotch*"))
		if len(left) > 0 {
			return fmt.Errorf("it keeps %v", left)
		}
		return contains(running, "v2.0.0")
	})

	// The next update adds no process, and the first one can still stop it.
	publish(p.flawed(t, "v2.1.0", "exit 2"), "v2.1.0 has failed")
	relay.runsVersion(t, "v2.0.0")
	if relay.gone() == nil || childOf(relay.PID) != 0 {
		t.Error("it is not the one process that it was")
	}
	n.end(syscall.SIGTERM, relay)
}

func TestAClientGoesBackAfterAKillAndKeepsItsWalletFromAVersionThatRewritesIt(t *testing.T) {
	p := thePublisher(t)
	program, release := p.install(t, "v1.0.0"), p.release(t, "v2.0.0")
	n := startDemo(t)
	user, identity := n.client, n.wallet().Identity.Seed
	n.end(syscall.SIGTERM, user)
	user.program = program
	installs := func(release string) {
		said, err := exec.Command(program, "update", "--dir", user.Dir, release).CombinedOutput()
		check(t, errors.Join(err, contains(said, "Installed")))
	}
	startsAs := func(version string) {
		t.Helper()
		n.run(user)
		user.runsVersion(t, version)
		n.browse(user)
		if n.wallet().Identity.Seed != identity {
			t.Fatal("it has another identity")
		}
	}
	data := filepath.Join(user.Dir, "data")
	installs(p.flawed(t, "v1.1.0", fmt.Sprintf("echo a later format >'%s/wallet'; exit 2", data)))
	startsAs("v1.0.0")
	check(t, contains(read(t, data, "wallet-of-failed-version"), "a later format"))
	n.end(syscall.SIGTERM, user)

	installs(p.flawed(t, "v1.2.0", fmt.Sprintf("echo a later format >'%s/wallet'; exit 2", data)))
	exec.Command(program, "invite", "--dir", user.Dir).Run() // before any client has tried it
	startsAs("v1.0.0")
	n.end(syscall.SIGTERM, user)

	installs(release)
	held, err := net.Listen("tcp", user.Addrs["metrics"])
	check(t, err)
	for range 4 { // What stops the old version too is not held against the new.
		n.run(user)
		eventually(t, "neither version can start", user.gone)
	}
	held.Close()
	for range 2 { // A clean stop is no failure.
		startsAs("v2.0.0")
		n.end(syscall.SIGTERM, user)
	}
	startsAs("v2.0.0")
	child := childOf(user.PID)
	n.kill(user)
	eventually(t, "its child has gone with it", func() error {
		_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", child))
		if err == nil {
			return errors.New("it runs")
		}
		return nil
	})
	startsAs("v1.0.0")
	said, _ := exec.Command(program, "status", "--dir", user.Dir).CombinedOutput()
	check(t, contains(said, "v2.0.0 failed, or was killed"))
	n.end(syscall.SIGTERM, user)
	startsAs("v2.0.0") // One mishap does not condemn it.
}

// revision4 returns its users' program, as v1.0.0.
func (p publisher) revision4(t *testing.T) string {
	need(t, "git")
	tree := t.TempDir()
	shell(t, `git -C .. archive 259a0610 go.mod go.sum client cmd deploy internal | tar -xC "$1"
		go build -C "$1" -trimpath -buildvcs=false -ldflags "-s -w -X $2cmd/internal/cli.release=v1.0.0 -X $2internal/update.trusted=$3" ./cmd/hopscotch`, tree, module, p.fingerprint)
	return filepath.Join(tree, "hopscotch")
}

func TestAReleaseOfRevision4UpdatesItselfToThisOne(t *testing.T) {
	p := thePublisher(t)
	old, release := p.revision4(t), p.release(t, "v2.0.0")
	n := newNetwork(t)
	n.env = p.servers()
	n.start()
	n.amendUntil("revision 4 or later", "--min-revision", "4") // as in a network that has been upgraded
	relay, user := n.all("relay")[0], n.newMember("client", "socks")
	user.program, relay.program = filepath.Join(t.TempDir(), "hopscotch"), old
	shell(t, `cp "$1" "$2"; printf '\nhopscotch-link %s end-of-link\n' "$3" >>"$2"`, relay.program, user.program, n.link())
	user.Args, relay.Args = append(user.Args, "--socks", user.Addrs["socks"]), append(relay.Args, "--auto-update", "--auto-update-within", "4s")
	n.kill(relay)
	n.run(relay, user)
	n.browse(user)
	n.client = user
	identity := n.wallet().Identity.Seed

	save(t, "publish", "--release-key", p.fingerprint, "--dir", n.all("gateway")[0].Dir, release)
	relay.runsVersion(t, "v2.0.0")
	p.awaitCopies(t, "v2.0.0", dirsOf(n.all("portal"))...)
	said, err := exec.Command(user.program, "update", "--dir", user.Dir).CombinedOutput()
	check(t, errors.Join(contains(said, "Installed v2.0.0"), err))
	n.end(syscall.SIGTERM, user)
	n.run(user)
	user.runsVersion(t, "v2.0.0")
	n.browse(user)
	link, err := update.LinkIn(user.program)
	if link != n.link() || n.wallet().Identity.Seed != identity {
		t.Errorf("the update lost the link or the identity: %v", err)
	}
}

func TestAStolenKeyAndAGatewayInstallNothingOnceTheCouncilNamesARelease(t *testing.T) {
	p := thePublisher(t)
	n := newNetwork(t)
	n.env = p.servers()
	genuine, stolen, old := p.release(t, "v2.0.0"), p.flawed(t, "v9.0.0", "exit 1"), p.revision4(t)
	n.start()
	n.amendUntil(`may install the release "v2.0.0"`, "--min-revision", "4", "--release-key", p.fingerprint, "--release", genuine)
	gateways, portals := n.all("gateway"), n.all("portal")
	for _, m := range portals {
		eventually(t, "a portal has the roster, and lacks that release", func() error {
			page, err := get("", "http://"+m.Addrs["metrics"]+"/healthz")
			return contains(fmt.Append(nil, page, err), "another release than the roster names")
		})
	}
	publish := func(m *member, release string) {
		save(t, "publish", "--release-key", p.fingerprint, "--dir", m.Dir, release)
	}
	publish(gateways[0], stolen)
	publish(gateways[1], genuine)
	p.awaitCopies(t, "v2.0.0", dirsOf(portals)...)

	starts := func(program string) *member {
		user := n.newMember("client", "socks")
		user.Args, user.program = append(user.Args, n.link(), "--socks", user.Addrs["socks"]), program
		n.run(user)
		n.browse(user)
		return user
	}
	user := starts(p.install(t, "v1.0.0"))
	said, err := exec.Command(user.program, "update", "--dir", user.Dir).CombinedOutput()
	check(t, errors.Join(contains(said, "Installed v2.0.0"), err))
	starts(old) // It reads the roster.

	// Whoever has never connected learns of the naming from the link's gateways.
	fresh := p.install(t, "v1.0.0")
	said, err = exec.Command(fresh, "update", "--dir", t.TempDir(), n.link()).CombinedOutput()
	check(t, errors.Join(contains(said, "Installed v2.0.0"), err))

	// A relay asks only its portal, and that is now the thief's too.
	for _, m := range portals {
		publish(m, stolen)
	}
	relay := n.all("relay")[0]
	n.kill(relay)
	relay.program = p.install(t, "v1.0.0")
	n.run(relay)
	eventually(t, "the relay refuses", func() error {
		said, _ := exec.Command(relay.program, "update", "--dir", relay.Dir).CombinedOutput()
		return contains(said, "no server that was asked offers it")
	})
	isVersion(t, relay.program, "v1.0.0")
}

func TestAVersionOnTrialGetsTheSignalThatWasSent(t *testing.T) {
	p := thePublisher(t)
	t.Parallel()
	program, dir := p.install(t, "v1.0.0"), t.TempDir()
	release := p.flawed(t, "v2.0.0", `for s in INT TERM HUP; do trap "echo got $s; exit" $s; done
		printf '1\000' 1<>"$HOPSCOTCH_PULSE"; echo started; for i in $(seq 1200); do sleep 0.1; done`)
	said, err := exec.Command(program, "update", release).CombinedOutput()
	check(t, errors.Join(err, contains(said, "Installed")))
	for name, signal := range map[string]syscall.Signal{"INT": syscall.SIGINT, "TERM": syscall.SIGTERM, "HUP": syscall.SIGHUP} {
		log := filepath.Join(dir, name)
		keeper := spawn(t, log, nil, "env", "--default-signal", program, "relay", "--dir", dir)
		eventually(t, "it has started", func() error { return contains(read(t, log), "started") })
		check(t, keeper.Process.Signal(signal))
		<-keeper.exited
		check(t, contains(read(t, log), "got "+name))
		isVersion(t, program, "v2.0.0") // That was no failure.
	}
}

func TestAVersionThatPanicsInACommandGivesTheNextOneBack(t *testing.T) {
	p := thePublisher(t)
	t.Parallel()
	program := p.install(t, "v1.0.0")
	for _, c := range [][]string{
		{"Installed v1.1.0", "update", p.flawed(t, "v1.1.0", "exit 2")}, {"so v1.0.0 is in use", "help"}, {"Installed v2.0.0", "update", p.release(t, "v2.0.0")},
	} {
		said, _ := exec.Command(program, c[1:]...).CombinedOutput()
		check(t, contains(said, c[0]))
	}
}

func TestThePageStaysDisconnectedWhenTheOldVersionTakesOver(t *testing.T) {
	p := thePublisher(t)
	program, release := p.install(t, "v1.0.0"), p.flawed(t, "v1.1.0", "exit 1")
	n := startDemo(t)
	user := n.client
	n.end(syscall.SIGTERM, user)
	said, err := exec.Command(program, "update", release).CombinedOutput()
	check(t, errors.Join(err, contains(said, "Installed")))
	log := filepath.Join(t.TempDir(), "log")
	spawn(t, log, []string{"HOPSCOTCH_RESTARTED=1", "PATH=/nonexistent"}, program, "page", "--dir", user.Dir, "--socks", user.Addrs["socks"])
	eventually(t, "the old version has its page", func() error { return contains(read(t, log), "page is at") })
	said, _ = exec.Command(program, "status", "--dir", user.Dir).CombinedOutput()
	check(t, contains(said, "press Connect"))
}

func TestARelayWithNoPortalDoesNotCondemnItsRelease(t *testing.T) {
	p := thePublisher(t)
	n := newNetwork(t)
	program, release := p.install(t, "v1.0.0"), p.release(t, "v2.0.0")
	n.start()
	relay := n.all("relay")[0]
	n.kill(append(n.all("portal"), relay)...)
	said, err := exec.Command(program, "update", release).CombinedOutput()
	check(t, errors.Join(err, contains(said, "Installed")))
	relay.program, relay.Args = program, append(relay.Args, "--auto-update-within", "8s")
	n.run(relay)
	eventually(t, "it is given up", func() error { return contains(read(t, relay.Dir, "relay.log"), "no sign of life") })
	relay.runsVersion(t, "v1.0.0")
	n.end(syscall.SIGTERM, relay)
	isVersion(t, program, "v2.0.0") // The old version had no portal either.
}
