package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// asksSTUN reports whether a page can make Chromium, with these flags, send a datagram past its proxy.
func asksSTUN(t *testing.T, flags []string) bool {
	stun, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(t, err)
	defer stun.Close()
	var asked, gathered atomic.Bool
	go func() {
		_, _, err := stun.ReadFrom(make([]byte, 1500))
		asked.Store(err == nil)
	}()
	// It is the proxy for every site, and answers for them all.
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/gathered" {
			gathered.Store(true)
		}
		fmt.Fprintf(w, `<html><script>
			const call = new RTCPeerConnection({iceServers: [{urls: "stun:%v"}]});
			call.createDataChannel("");
			call.setLocalDescription().then(() => setTimeout(() => fetch("/gathered"), 5000));
		</script>`, stun.LocalAddr())
	}))
	defer proxy.Close()
	dir, err := os.MkdirTemp("", "chromium-") // Its children may still write there as the test ends.
	check(t, err)
	defer os.RemoveAll(dir)
	if os.Geteuid() == 0 {
		flags = append(flags, "--no-sandbox")
	}
	browser := spawn(t, filepath.Join(dir, "log"), nil, "chromium", slices.Concat(flags, []string{
		"--headless", "--disable-gpu", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--allow-loopback-in-peer-connection", "--disable-features=WebRtcHideLocalIpsWithMdns", "--user-data-dir=" + dir, "--proxy-server=" + proxy.URL, "http://site.example/",
	})...)
	if !holdsWithin(patience, func() bool { return asked.Load() || gathered.Load() }) {
		t.Error("the page did not run")
	}
	browser.Process.Signal(syscall.SIGTERM)
	select {
	case <-browser.exited:
	case <-time.After(10 * time.Second):
	}
	return asked.Load()
}

func TestTheGuidesChromiumShowsNoPageItsAddress(t *testing.T) {
	tier.Slow(t)
	need(t, "chromium")
	t.Parallel()
	if !asksSTUN(t, nil) {
		t.Fatal("the control sent nothing either")
	}
	command := regexp.MustCompile(`(?m)^    chromium (.*)`).FindSubmatch(read(t, "../docs/proxy.md"))
	if asksSTUN(t, strings.Fields(string(command[1]))) {
		t.Error("a page reached a STUN server directly")
	}
}
