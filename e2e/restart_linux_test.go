package e2e

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// systemd is imitated, in a mount namespace. At a restart the kernel forgets all that it was told, and the enabled units are run.
func TestAMachineStaysOfflineAfterARestart(t *testing.T) {
	tier.Slow(t)
	need(t, "systemd-analyze")
	c, link := newWatchedCountry(t)
	r, disk := withSystemd(c)
	onMachine := func(command ...string) {
		if out, err := exec.Command("nsenter", c.on(c.inside, slices.Concat(r.under, command)...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, out)
		}
	}
	terminate := func() { // A desktop may do so before systemd says that it is stopping.
		r.Process.Signal(syscall.SIGTERM)
		<-r.exited
	}
	restart := func() {
		r.run("tun-off") // which does not see that disk
		onMachine("sh", "-ec", `for unit in $(find /etc/systemd/system/*.wants -type l); do
			systemd-analyze verify --man=no $unit; $(sed -n 's/^ExecStartPre=-//p' $unit); done`)
	}
	for _, end := range []func(){r.kill, terminate} {
		r.capture(link)
		r.awaitCarried()
		end()
		restart()
		c.shell(c.border, "nft flush set inet watch leaks4; nft flush set inet watch leaks6") // A real restart has the line down until here.
		r.triesEveryWayOut()
		r.sawNothing()
		check(t, contains(r.run("status", "--dir", t.TempDir()), "kept offline"))
	}
	for way, giveBack := range map[string]func(){
		"Ctrl-C":  r.stop,
		"tun-off": func() { r.kill(); restart(); onMachine(binary(t, "connect"), "tun-off") },
	} {
		r.capture()
		giveBack()
		check(t, contains([]byte(r.curl("http://"+site4)), "10.0.0.2"))
		if left, err := exec.Command("find", disk+"/units", disk+"/sbin", "!", "-type", "d").Output(); err != nil || len(left) > 0 {
			t.Errorf("%s left %s: %v", way, left, err)
		}
	}
}

func TestAVirtualLineIsSealedAfterARestart(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.addSites("")
	r := &resident{country: c, name: "client"}
	c.shell(c.inside, "ip route del default")
	check(t, contains(r.run("tun-hold"), "kept offline"))
	follower := c.daemon(c.inside, "follower", binary(t, "connect"), "tun-hold", "--follow")
	c.shell(c.inside, "ip route add default via 10.0.0.1")
	const filters = `for link in $(ip -br link | sed 's/[@ ].*//'); do tc filter show dev $link egress; done`
	eventually(t, "the line is sealed", func() error { return contains(c.shell(c.inside, filters), "bpf") })
	c.shell(c.inside, reloadFirewall)
	if r.curl("--max-time", "20", "--interface", "10.0.0.2", "http://"+site4) == "10.0.0.2" {
		t.Error("the site saw the machine's own address")
	}
	r.run("tun-off")
	select {
	case <-follower.exited:
	case <-time.After(patience):
		t.Fatal("it outlives tun-off")
	}
	check(t, contains([]byte(r.curl("http://"+site4)), "10.0.0.2"))
}

// withSystemd returns a resident whose machine seems to have systemd, and the directory that stands for its disk.
func withSystemd(c *country) (*resident, string) {
	t := c.t
	c.env = append(c.env, "HOPSCOTCH_OPEN_AFTER_RESTART=")
	disk := t.TempDir()
	shell(t, `cd "$1"; mkdir units sbin tools; printf '#!/bin/sh\necho "$*" >>%s/asked; echo running' "$1" >tools/systemctl; chmod +x tools/systemctl`, disk)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080", under: []string{"sh", "-ec", `
		mount --bind "$0/units" /etc/systemd/system; mount --bind "$0/sbin" /usr/local/sbin
		mount -t tmpfs none /run; mkdir -p /run/systemd/system; read self rest </proc/self/stat; mount --bind /proc/$self /proc/1
		PATH="$0/tools:$PATH" exec "$@"`, disk}}
	return r, disk
}

// typeIn runs a command on a terminal of the resident's machine, and returns what that shows.
func (r *resident) typeIn(words ...string) []byte {
	need(r.t, "script")
	command := slices.Concat(r.under, []string{"timeout", "100", "script", "--quiet", "--command", strings.Join(words, " "), "/dev/null"})
	screen, _ := exec.Command("nsenter", r.on(r.inside, command...)...).CombinedOutput()
	return screen
}

// Nobody may come to rely on a tunnel that a restart would take away.
func TestTheTUNDoesNotStartWhereARestartWouldOpenIt(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	readOnly, _ := withSystemd(c)
	readOnly.under = append(readOnly.under, "sh", "-ec", `mount -o remount,bind,ro /usr/local/sbin; exec "$@"`, "sh")
	for name, r := range map[string]*resident{"no systemd": {country: c, name: "other", socks: "127.0.0.1:1080"}, "a read-only disk": readOnly} {
		screen := r.typeIn("HOPSCOTCH_OPEN_AFTER_RESTART=", binary(t, "connect"), "connect --tun --dir", filepath.Join(c.dir, r.name), link)
		if check(t, contains(screen, "--open-after-restart")); contains(screen, "Every program") == nil {
			t.Errorf("with %s it said %s", name, screen)
		}
		check(t, contains([]byte(r.curl("http://"+site4)), "10.0.0.2"))

		r.connect(link, "--tun") // as a boot script does, whose refusal nobody reads
		select {
		case <-r.exited:
		case <-time.After(patience):
			t.Fatalf("with %s it runs", name)
		}
		if check(t, contains(c.log(r.name), "--open-after-restart")); contains(c.log(r.name), "Every program") == nil || r.ProcessState.Success() {
			t.Errorf("with %s it said %s", name, c.log(r.name))
		}
		check(t, contains(c.log(r.name), "kept offline"))
		if r.curl("--max-time", "2", "http://"+site4) == "10.0.0.2" {
			t.Errorf("with %s a script's refusal has left the machine open", name)
		}
		r.capture(link, "--open-after-restart")
		check(t, contains(c.log(r.name), "online without the tunnel"))
		r.awaitCarried()
		r.kill()
		r.connect("--tun") // A refusal must not open a machine that was shut.
		<-r.exited
		if r.curl("--max-time", "2", "http://"+site4) == "10.0.0.2" {
			t.Errorf("with %s a refusal has opened the machine", name)
		}
		r.run("tun-off")
	}
}

func TestASignalOtherThanCtrlCLeavesTheMachineOffline(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	r, _ := withSystemd(c)
	r.capture(link)
	r.Process.Signal(syscall.SIGTERM)
	<-r.exited
	if r.curl("--max-time", "2", "http://"+site4) == "10.0.0.2" {
		t.Error("the machine is online without the tunnel")
	}
	r.capture()
	r.stop()
	check(t, contains([]byte(r.curl("http://"+site4)), "10.0.0.2"))
}

// systemd is imitated: the unit that it is asked to start is run.
func TestALineThatIsAddedAfterAKillAndAReloadIsSealed(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	r, disk := withSystemd(c)
	r.capture(link)
	check(t, contains(read(t, disk, "asked"), "start hopscotch-offline.service"))
	c.daemon(c.inside, "unit", slices.Concat(r.under, []string{"sh", "-ec", `unit=/etc/systemd/system/hopscotch-offline.service
		$(sed -n 's/^ExecStartPre=-//p' $unit); exec $(sed -n 's/^ExecStart=//p' $unit)`})...)
	r.kill()
	c.shell(c.inside, reloadFirewall)
	r.addLine("second", "10.1.0", 50)
	eventually(t, "the line is sealed", func() error { return contains(c.shell(c.inside, "tc filter show dev second egress"), "bpf") })
	if r.curl("--max-time", "2", "--interface", "second", "http://"+site4) == "10.1.0.2" {
		t.Error("the site saw the machine's own address")
	}
}

func TestAScriptsMistakeInItsSettingsLeavesTheMachineOffline(t *testing.T) {
	tier.Slow(t)
	c := newCountry(t)
	c.addSites("")
	r := &resident{country: c, name: "client"}
	for flags, shuts := range map[string]bool{
		"--tun --config absent": true, "--direkt x --tun": true, "--config " + c.write("conf", "direkt x\ntun\n"): true,
		"--direkt x": false, "--direkt x --tun=false": false, "--tun --help": false,
	} {
		said := r.run(strings.Fields("connect " + flags)...)
		if open := r.curl("--max-time", map[bool]string{true: "2", false: "60"}[shuts], "http://"+site4) == "10.0.0.2"; open == shuts {
			t.Errorf("with %s it said %s, and the machine is open: %v", flags, said, open)
		}
		r.run("tun-off")
	}
}
