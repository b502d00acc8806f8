package browse

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/proxy"
)

// A rig's browser is a script that notes how it was started, and then only waits. The test makes its requests.
type rig struct {
	*Launcher
	t    *testing.T
	root string
}

type run struct {
	pid                   int
	proxy, profile, start string
	notes                 string
}

func newRig(t *testing.T, then string) *rig {
	root := t.TempDir()
	os.MkdirAll(filepath.Join(root, "bin"), 0o700)
	script := fmt.Sprintf("#!/bin/sh\n{ env; echo pid=$$ \"$@\"; } >%s/new; mv %[1]s/new %[1]s/run\n%s", root, then)
	syscall.ForkLock.Lock() // or another test's child might inherit the open file, which then could not be run
	err := os.WriteFile(filepath.Join(root, "bin/chromium"), []byte(script), 0o700)
	syscall.ForkLock.Unlock()
	if err != nil {
		t.Fatal(err)
	}
	noTunnel := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no tunnel") }
	r := &rig{newOn(imitate("linux", root), proxy.Proxy{Dial: noTunnel}), t, root}
	t.Cleanup(r.Close)
	return r
}

func (r *rig) until(what string, holds func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting until %s; the page says %q", what, r.heading())
		}
	}
}

func (r *rig) heading() string { return r.Sections(phrase.English)[0].Heading }

func (r *rig) says(text string) {
	r.t.Helper()
	r.until("it says "+text, func() bool { return strings.Contains(r.heading(), text) })
}

func (r *rig) press() run {
	r.t.Helper()
	if err := r.Press("browse-chromium", ""); err != nil {
		r.t.Fatal(err)
	}
	var notes []byte
	r.until("the browser has started", func() bool {
		notes, _ = os.ReadFile(filepath.Join(r.root, "run"))
		return notes != nil
	})
	os.Remove(filepath.Join(r.root, "run"))
	found := regexp.MustCompile(`pid=(\d+) .* --proxy-server=(\S+) --user-data-dir=(\S+) (\S+)`).FindStringSubmatch(string(notes))
	pid, _ := strconv.Atoi(found[1])
	return run{pid, found[2], found[3], found[4], string(notes)}
}

// get makes a request through a proxy, or with none if that is empty.
func get(via, address string) string {
	transport := &http.Transport{DisableKeepAlives: true}
	if via != "" {
		transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(via) }
	}
	resp, err := (&http.Client{Transport: transport}).Get(address)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func (b run) isGone() bool {
	_, err := os.Stat(b.profile)
	return errors.Is(err, os.ErrNotExist) && syscall.Kill(b.pid, 0) != nil
}

func TestAWindowIsOpenedOnceAndEndsWithTheClient(t *testing.T) {
	t.Setenv("HOPSCOTCH_LINK", "secret")
	r := newRig(t, "trap '' TERM; exec sleep 600")
	r.Sections(phrase.Choose("ru"))
	r.Press("browse-chromium", "")
	b := r.press()
	r.says("Opening Chromium")
	if page := get(b.proxy, b.start); !strings.Contains(page, "Это окно работает через Hopscotch") {
		t.Errorf("the start page is %q", page)
	}
	r.says("Browse")
	if profiles, _ := os.ReadDir(filepath.Dir(b.profile)); len(profiles) != 1 || strings.Contains(b.notes, "HOPSCOTCH_LINK") {
		t.Errorf("two presses made %d profiles, or the browser was given the link", len(profiles))
	}
	r.Close()
	if !b.isGone() {
		t.Error("the browser or its profile is left")
	}
	r.Press("browse-chromium", "")
	if r.heading() != "Browse" {
		t.Error("it opens a window after it was closed")
	}
}

func TestABrowserThatGoesAroundTheProxyIsClosed(t *testing.T) {
	r := newRig(t, "exec sleep 600")
	for _, goAround := range []func(run){
		func(b run) { get("", b.start) },
		func(b run) { get(b.proxy, b.start); get(b.proxy, b.start+"?calls") },
	} {
		b := r.press()
		get("", b.start+"x") // A stranger who lacks the secret closes nothing.
		get(b.proxy, b.start+"x?calls")
		if strings.Contains(r.heading(), "went around") {
			t.Error("a stranger closed it")
		}
		goAround(b)
		r.says("went around Hopscotch")
		r.until("it has gone", b.isGone)
	}
}

func TestABrowserThatFailsToStartIsReported(t *testing.T) {
	r := newRig(t, "exit 1")
	b := r.press()
	r.says("did not start")
	r.until("it has gone", b.isGone)
}

func TestWindowsAreBounded(t *testing.T) {
	r := newRig(t, "exec sleep 600")
	var b run
	for range maxWindows {
		b = r.press()
		get(b.proxy, b.start)
		r.says("Browse")
	}
	if err := r.Press("browse-chromium", ""); err != errTooMany {
		t.Fatal(err)
	}
	syscall.Kill(b.pid, syscall.SIGTERM)
	r.until("there is room", func() bool { return r.Press("browse-chromium", "") == nil })
}

func TestAProfileThatWasLeftIsErased(t *testing.T) {
	m := imitate("linux", t.TempDir())
	left := filepath.Join(m.ownProfiles(), "1")
	os.MkdirAll(left, 0o700)
	defer newOn(m, proxy.Proxy{}).Close()
	if _, err := os.Stat(left); err == nil {
		t.Error("it is still there")
	}
}

// This process's copy of the port is closed, as it would be by a kill. Either of the others must keep strangers out.
func TestNoOtherProgramCanTakeThePortOfALiveBrowser(t *testing.T) {
	for holder, script := range map[string]string{"the keeper": "exec 3<&-; echo; exec sleep 600", "the browser": "echo; exec sleep 600"} {
		port, err := listen()
		if err != nil {
			t.Fatal(err)
		}
		profile, browser := t.TempDir(), exec.Command("sh", "-c", script)
		said, _ := browser.StdoutPipe()
		_, kill, err := keep(browser, port, traces{profile: profile})
		if err != nil {
			t.Fatal(err)
		}
		said.Read(make([]byte, 1))
		port.Close()
		if holder == "the browser" {
			found, _ := exec.Command("pgrep", "--parent", fmt.Sprint(os.Getpid()), "--full", "keeper "+profile).Output()
			pid, err := strconv.Atoi(strings.TrimSpace(string(found)))
			if err != nil {
				kill()
				t.Fatal(err)
			}
			syscall.Kill(pid, syscall.SIGKILL)
			unix.Waitid(unix.P_PID, pid, nil, unix.WEXITED|unix.WNOWAIT, nil)
		}
		for _, address := range []string{port.Addr().String(), fmt.Sprint(":", portOf(port))} {
			if stranger, err := net.Listen("tcp", address); err == nil {
				stranger.Close()
				t.Errorf("%s did not hold %s", holder, address)
			}
		}
		kill()
	}
}

// filesIn lists a folder, and all below it.
func filesIn(folder string) (found []string) {
	filepath.WalkDir(folder, func(path string, _ os.DirEntry, _ error) error {
		found = append(found, strings.TrimPrefix(path, folder))
		return nil
	})
	return found
}

// atUsualPlace puts the client's folder where Chromium keeps a profile's cache elsewhere.
func atUsualPlace(m machine) machine {
	m.clientDir = filepath.Join(m.configFolder(), "hopscotch/client")
	os.MkdirAll(m.clientDir, 0o700)
	os.MkdirAll(m.cacheFolder(), 0o700)
	return m
}

func TestAWindowLeavesNothingOutsideItsProfile(t *testing.T) {
	r := newRig(t, `for folder in "${XDG_CACHE_HOME:-$HOME/.cache}" "${XDG_CONFIG_HOME:-$HOME/.config}" "${XDG_DATA_HOME:-$HOME/.local}" "$TMPDIR"; do
		mkdir -p "$folder/visited"; done
		touch "$HOME/Downloads/.org.chromium.Chromium.aB3dE6" "$HOME/Downloads/accepted"; exec sleep 600`)
	home := r.machine.home
	r.machine = atUsualPlace(r.machine)
	os.MkdirAll(filepath.Join(home, "Downloads"), 0o700)
	os.WriteFile(filepath.Join(home, "Downloads/accepted"), nil, 0o600)
	t.Setenv("HOME", home)
	t.Setenv("TMPDIR", r.root)
	before := filesIn(r.root)
	b := r.press()
	r.until("it has left its traces", func() bool { return slices.Contains(filesIn(home), "/Downloads/.org.chromium.Chromium.aB3dE6") })
	temporary := regexp.MustCompile(`(?m)^TMPDIR=(.*)`).FindStringSubmatch(b.notes)[1]
	r.Close()
	if after := filesIn(r.root); !slices.Equal(after, before) || len(filesIn(temporary)) > 1 {
		t.Errorf("%q became %q, or it left %s", before, after, temporary)
	}
}

func TestTheCachesThatEarlierWindowsLeftAreErased(t *testing.T) {
	for _, system := range []string{"linux", "darwin"} {
		m := atUsualPlace(imitate(system, t.TempDir()))
		os.MkdirAll(filepath.Join(m.cacheFolder(), "hopscotch/client/browser-profiles/123/Default/Cache"), 0o700)
		os.MkdirAll(filepath.Join(m.cacheFolder(), "other"), 0o700)
		defer newOn(m, proxy.Proxy{}).Close()
		if left := filesIn(m.cacheFolder()); !slices.Equal(left, []string{"", "/other"}) {
			t.Errorf("on %s the caches are %q", system, left)
		}
	}
}

func TestADownloadThatAnotherBrowserMayBeAskingAboutIsSpared(t *testing.T) {
	m := imitate("linux", t.TempDir())
	downloads := filepath.Join(m.home, "Downloads")
	os.MkdirAll(downloads, 0o700)
	os.MkdirAll(filepath.Join(m.root, "proc/7"), 0o700)
	os.Symlink("/usr/lib/chromium/chromium", filepath.Join(m.root, "proc/7/exe"))
	for name, age := range map[string]time.Duration{".org.chromium.Chromium.recent": time.Minute, ".org.chromium.Chromium.oldest": 25 * time.Hour} {
		os.WriteFile(filepath.Join(downloads, name), nil, 0o600)
		os.Chtimes(filepath.Join(downloads, name), time.Time{}, time.Now().Add(-age))
	}
	newOn(m, proxy.Proxy{}).Close()
	if left := filesIn(downloads); !slices.Equal(left, []string{"", "/.org.chromium.Chromium.recent"}) {
		t.Errorf("it left %q", left)
	}
}
