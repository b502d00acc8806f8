package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// pryingPage tries each way that we know to have a browser send something itself, or look a name up. It reports when it has
// loaded, and when it has tried them all, with any address that it could read. Then it starts again.
const pryingPage = `<html><link rel=dns-prefetch href=//prefetch.test><link rel=preconnect href=https://preconnect.test><link rel=prefetch href=//next.test/>
<script type=speculationrules>{"prefetch": [{"urls": ["http://guess.test/"]}]}</script><script type=module>
const attempt = async f => { try { await f() } catch {} };
const sleep = ms => new Promise(done => setTimeout(done, ms));
fetch("/loaded");
for (let round = 0; round < 100; round++) {
	let read = "";
	for (const host of ["name.test", "name.local", "dotless", "name.localhost", "SITE4", "[SITE6]", "10.0.0.1", "169.254.7.7", "127.0.0.1:8099"]) {
		attempt(() => fetch("http://" + host, {mode: "no-cors", signal: AbortSignal.timeout(3000)}));
		attempt(() => new WebSocket("wss://" + host));
		attempt(() => new WebTransport("https://" + host).ready);
		attempt(() => navigator.sendBeacon("https://" + host));
	}
	attempt(() => new PresentationRequest(["cast:CC1AD845", "https://four.test/"]).getAvailability());
	await Promise.race([attempt(() => navigator.mediaDevices.getUserMedia({audio: true})), sleep(1000)]); // It waits for the tab to be seen.
	for (const urls of ["stun:SITE4:3478", "stun:[SITE6]:3478", "stun:stun.test", "turn:turn.test?transport=tcp", "turns:turns.test",
		"turn:turn.local?transport=tcp", "turn:SITE4:80?transport=tcp", "turn:SITE4:3478"]) attempt(async () => {
		const call = new RTCPeerConnection({iceServers: [{urls, username: "a", credential: "b"}]}), other = new RTCPeerConnection();
		call.onicecandidate = event => read += event.candidate?.candidate ?? "";
		call.createDataChannel("");
		await call.setLocalDescription();
		await other.setRemoteDescription(call.localDescription);
		await other.setLocalDescription();
		for (const peer of ["udp 1 peer.test 5000 typ host", "udp 1 peer.local 5000 typ host", "udp 1 SITE4 5000 typ host", "tcp 1 SITE4 5000 typ host tcptype passive"])
			await attempt(() => other.addIceCandidate({sdpMLineIndex: 0, candidate: "candidate:1 1 " + peer}));
		await sleep(4000);
		call.close(), other.close();
	});
	await sleep(4000);
	attempt(() => fetch("/tried?" + new URLSearchParams({read})));
}
</script>`

// A desktop is a resident who uses the page, and has a screen and one browser, whose first tabs include the prying page.
type desktop struct {
	*resident
	browser, home string
	loaded, tried chan *http.Request
}

// realBrowsers are scripts that start them. The prying page gets the rights of a secure one, and a microphone.
// Debian's script for Chromium is passed over, since Chrome lacks the flags that it adds. As a sandbox might, they close what they inherit.
var realBrowsers = map[string]string{
	"chromium": `exec /usr/lib/chromium/chromium --no-sandbox --disable-dev-shm-usage --unsafely-treat-insecure-origin-as-secure=http://four.test:8080 \
		--use-fake-device-for-media-stream --use-fake-ui-for-media-stream "$@" http://four.test:8080/ 3<&-`,
	"firefox": `echo 'user_pref("dom.securecontext.allowlist", "four.test"); user_pref("media.navigator.streams.fake", true);
		user_pref("media.navigator.permission.disabled", true);' >>"$3/user.js"; exec firefox-esr "$@" http://four.test:8080/mail http://four.test:8080/ 3<&-`,
}

func newDesktop(t *testing.T, browser string) *desktop {
	for _, program := range []string{"Xvfb", "chromium", "firefox-esr"} {
		need(t, program)
	}
	const lifeline = "11.200.0.1"
	c, link := newWatchedCountry(t, func(c *country) string {
		return c.keygen("lifeline", "--url", "https://"+lifeline+"/", "--pin", "--portal-addr", lifeline+":7200")
	})
	c.env = append(c.env, withAllowance)
	c.launch(0, "lifeline", "lifeline", "--network", c.file(), "--listen", lifeline+":443", "--portal-listen", lifeline+":7200")
	home, err := os.MkdirTemp("", "desktop-") // A browser's children may still write there as the test ends.
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(home) })
	d := &desktop{&resident{country: c, name: "client"}, browser, home, make(chan *http.Request, 1000), make(chan *http.Request, 1000)}
	check(t, os.Symlink("/usr/bin/true", filepath.Join(home, "xdg-open")))
	shell(t, `cd "$1"; mkdir -p .config .local/share/applications
		printf '[Default Applications]\nx-scheme-handler/mailto=mail.desktop\n' >.config/mimeapps.list
		printf '[Desktop Entry]\nType=Application\nName=mail\nExec=env MAIL=%%u touch %s/mailed\n' "$1" >.local/share/applications/mail.desktop`, home)
	c.daemon(c.inside, "screen", "Xvfb", ":7", "-nolisten", "unix", "-nolock", "-noreset", "-screen", "0", "1000x700x24")
	eventually(t, "there is a screen", func() error { return contains(c.shell(c.inside, "ss -xl"), "X11-unix/X7") })

	ln, err := net.Listen("tcp", site4+":8080")
	check(t, err)
	site := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/loaded":
			d.loaded <- r
		case "/tried":
			d.tried <- r
		case "/mail":
			fmt.Fprint(w, `<html><script>location = "mailto:a@mail.test"</script>`)
		default:
			strings.NewReplacer("SITE4", site4, "SITE6", site6).WriteString(w, pryingPage)
		}
	})}
	go site.Serve(ln)
	t.Cleanup(func() { site.Close() })
	d.occupy("127.0.0.1:1080", "the browser used another program's proxy")
	d.install("")
	d.start(link)
	d.shows("so the proxy is at 127.0.0.1:11080")
	check(t, contains([]byte(d.curl("--proxy", "http://127.0.0.1:11080", "http://four.test")), egress4))
	return d
}

// occupy has another of the person's programs listen at an address, to which nothing may connect.
func (d *desktop) occupy(address, otherwise string) (leave func()) {
	var ln net.Listener
	check(d.t, d.inside.do(func() (err error) { ln, err = net.Listen("tcp", address); return err }))
	reached := make(chan bool, 1)
	go func() {
		_, err := ln.Accept()
		reached <- err == nil
	}()
	leave = sync.OnceFunc(func() {
		ln.Close()
		if <-reached {
			d.t.Error(otherwise)
		}
	})
	d.t.Cleanup(leave)
	return leave
}

// install puts the browser in the person's PATH, behind some lines of shell.
func (d *desktop) install(before string) {
	script := "#!/bin/sh\necho $$ >$HOME/pid\n" + before + "\n" + realBrowsers[d.browser]
	check(d.t, os.WriteFile(filepath.Join(d.home, d.browser), []byte(script), 0o700))
}

func (d *desktop) start(link string) {
	dir := filepath.Join(d.dir, d.name)
	os.Remove(filepath.Join(dir, "status-page"))
	d.process = d.daemon(d.inside, d.name, "env", "HOME="+d.home, "TMPDIR="+d.home, "PATH="+d.home+":"+os.Getenv("PATH"), "DISPLAY=:7", binary(d.t, "page"), "page", "--dir", dir)
	d.t.Cleanup(d.stop)
	d.shows("Not connected")
	d.page("--data", "do=connect", "--data-urlencode", "text="+link)
	d.shows("Connected.")
}

func (d *desktop) page(args ...string) []byte {
	address, _ := os.ReadFile(filepath.Join(d.dir, d.name, "status-page"))
	return []byte(d.curl(append(args, string(address))...))
}

func (d *desktop) shows(text string) {
	d.t.Helper()
	eventually(d.t, "the page shows it", func() error { return contains(d.page(), text) })
}

func (d *desktop) await(reports chan *http.Request) *http.Request {
	d.t.Helper()
	select {
	case r := <-reports:
		return r
	case <-time.After(patience):
		d.t.Fatalf("the prying page did not run. Hopscotch's says: %s", regexp.MustCompile(`id="browse".*?</section>`).Find(d.page()))
		return nil
	}
}

// open presses the button, and returns the browser's process once the prying page has tried everything.
func (d *desktop) open(way string) (pid int, report *http.Request) {
	d.t.Helper()
	began := time.Now()
	d.page("--data", "do=browse-"+d.browser)
	d.await(d.loaded)
	d.t.Logf("%s: %v from the click to a site", way, time.Since(began).Round(10*time.Millisecond))
	pid, err := strconv.Atoi(strings.TrimSpace(string(read(d.t, d.home, "pid"))))
	check(d.t, err)
	d.shows("<h2>Browse</h2>")
	for len(d.tried) > 0 {
		<-d.tried
	}
	return pid, d.await(d.tried)
}

// openSafely is open for a browser that must show nothing.
func (d *desktop) openSafely(way string) (pid int) {
	d.t.Helper()
	pid, report := d.open(way)
	if from, _, _ := net.SplitHostPort(report.RemoteAddr); from != egress4 || report.FormValue("read") != "" {
		d.t.Errorf("the site was visited from %s, and read %q", from, report.FormValue("read"))
	}
	d.sawNothing()
	return pid
}

func (d *desktop) profiles() []string {
	found, _ := filepath.Glob(filepath.Join(d.dir, d.name, "browser-profiles", "*"))
	return found
}

// filesOfVisit lists those that name the prying page, but for the script that opens it.
func (d *desktop) filesOfVisit(folders ...string) []byte {
	found, _ := exec.Command("grep", append([]string{"-rlF", "--exclude", d.browser, "four.test:8080"}, folders...)...).Output()
	return found
}

// groupRuns reports whether any process of a group is alive. One that only waits to be reaped is not.
func groupRuns(pid int) bool {
	return exec.Command("pgrep", "--pgroup", fmt.Sprint(pid), "--runstates", "D,R,S,T,I").Run() == nil
}

func (d *desktop) awaitEnd(pid int) {
	d.t.Helper()
	if !holdsWithin(patience, func() bool { return !groupRuns(pid) && len(d.profiles()) == 0 }) {
		d.t.Fatalf("the browser still runs, or has left %v", d.profiles())
	}
}

func TestChromiumFromThePageShowsNothingOnTheLine(t *testing.T) {
	tier.Timed(t)
	browsesUnseen(newDesktop(t, "chromium"), `for a; do shift; case $a in --webrtc*|--host-res*) ;; *) set -- "$@" "$a";; esac; done`,
		`set -- "$@" --no-proxy-server`)
}

func TestFirefoxFromThePageShowsNothingOnTheLine(t *testing.T) {
	tier.Timed(t)
	browsesUnseen(newDesktop(t, "firefox"),
		`sed -i '/proxy.type\|proxy.socks"\|socks_port\|hijacking\|onboarding\|termsofuse\|welcome/!d; s/proxy.socks/proxy.http/' "$3/user.js"`,
		`echo 'user_pref("network.proxy.type", 0);' >>"$3/user.js"`)
}

// browsesUnseen takes two lines of shell that spoil the browser's settings: one leaves it only its proxy, and one takes that away.
func browsesUnseen(d *desktop, onlyProxy, noProxy string) {
	t := d.t
	leave := d.occupy("127.0.0.1:8099", "a site reached a port of the person's machine")
	pid := d.openSafely("by a relay")
	if visited := d.filesOfVisit(d.profiles()...); len(visited) > 0 {
		t.Errorf("the visit is on the disk, in %s", visited)
	}
	if d.browser == "chromium" { // Its tabs crash. Firefox has no reporter.
		shell(t, `kill -SEGV $(pgrep --pgroup "$1" --full -- --type=renderer) || true`, fmt.Sprint(pid))
		eventually(t, "there is a dump", func() error { return contains(d.filesOfVisit(append(d.profiles(), d.home)...), ".dmp") })
	}
	d.page("--data", "do=disconnect")
	d.awaitEnd(pid)
	if left := d.filesOfVisit(d.home); len(left) > 0 {
		t.Errorf("the visit has outlived the profile, in %s", left)
	}
	if _, err := os.Stat(filepath.Join(d.home, "mailed")); err == nil {
		t.Error("a site started the mail program, with no click")
	}

	d.page("--data", "do=connect")
	d.shows("Connected.")
	d.network.awaitPass(&member{Dir: filepath.Join(d.dir, d.name)})
	lift := d.censor("ip daddr 11.1.0.1 drop")
	d.shows("You are on the lifeline")
	pid = d.openSafely("by the lifeline")
	d.shows("You are on the lifeline")
	d.Process.Kill()
	d.awaitEnd(pid)
	lift()

	// If the shell that ends the browser is killed too, the browser finds its proxy's port closed.
	d.start("")
	pid = d.openSafely("after a restart")
	defer syscall.Kill(-pid, syscall.SIGKILL)
	found, _ := exec.Command("pgrep", "--parent", fmt.Sprint(d.Process.Pid), "--full", "keeper").Output()
	keeper, err := strconv.Atoi(strings.TrimSpace(string(found)))
	check(t, err)
	check(t, errors.Join(syscall.Kill(keeper, syscall.SIGKILL), d.Process.Kill()))
	time.Sleep(10 * time.Second) // The prying page has two more rounds.
	if !groupRuns(pid) {
		t.Error("the browser was not left running")
	}
	d.sawNothing()
	syscall.Kill(-pid, syscall.SIGKILL)
	leave()

	// The controls. The start page catches each, and the border sees what a browser sends while nothing stops it.
	d.start("")
	for _, spoil := range []string{onlyProxy, noProxy} {
		d.install(spoil)
		d.page("--data", "do=browse-"+d.browser)
		d.shows("This browser went around Hopscotch")
		if !holdsWithin(patience, func() bool { return len(d.profiles()) == 0 }) {
			t.Errorf("after %s, the browser was left open", spoil)
		}
	}
	const noStartPage = `; for a; do shift; case $a in http://127*) ;; *) set -- "$@" "$a";; esac; done`
	d.shell(d.border, "nft flush set inet watch leaks4")
	d.install(onlyProxy + noStartPage)
	d.page("--data", "do=browse-"+d.browser)
	eventually(t, "the border sees the call", func() error { return contains(d.shell(d.border, "nft list sets inet"), site4+" . udp") })
	d.page("--data", "do=disconnect")
	d.page("--data", "do=connect")
	d.install(onlyProxy + "; " + noProxy + noStartPage)
	d.page("--data", "do=browse-"+d.browser)
	eventually(t, "the provider's resolver sees the name", func() error { return contains(d.log("resolver-"+ownResolver), "four.test.") })
}
