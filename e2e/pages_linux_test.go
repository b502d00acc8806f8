package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// inChromium returns a page as Chromium has it once its scripts have run. The name
// rebound.example leads to this machine, as it would after DNS rebinding.
func inChromium(t *testing.T, url string) []byte {
	out, _ := exec.CommandContext(t.Context(), "chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--user-data-dir="+t.TempDir(),
		"--host-resolver-rules=MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--virtual-time-budget=3000", "--dump-dom", url).Output()
	return out
}

func pageIn(t *testing.T, status []byte) string {
	check(t, contains(status, "Status page: "))
	return string(regexp.MustCompile(`Status page: (.*)`).FindSubmatch(status)[1])
}

func TestStatusPages(t *testing.T) {
	need(t, "chromium")
	need(t, "curl")
	n := startDemo(t)
	status := exec.Command(binary(t, "status"), "status") // with no --dir
	status.Env = append(os.Environ(), "XDG_CONFIG_HOME="+n.dir)
	said, err := status.Output()
	check(t, err)
	check(t, contains(said, n.client.Addrs["socks"]))
	clientPage := pageIn(t, said)
	check(t, contains(inChromium(t, clientPage), "Spare vouchers"))

	big := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1e6)) }))
	defer big.Close()
	var page []byte
	eventually(t, "the relay's page shows its one user", func() error {
		exec.Command("curl", "--silent", "--noproxy", "", "--socks5-hostname", n.client.Addrs["socks"], big.URL).Run()
		page = inChromium(t, pageIn(t, read(t, save(t, "status", "--dir", n.relay().Dir))))
		return contains(page, "Helping 1 person")
	})
	for _, m := range n.all("relay") { // Each has been probed, which is not a person.
		status := read(t, save(t, "status", "--dir", m.Dir))
		if contains(status, "reserve, since") == nil {
			out, _ := exec.Command("curl", "--silent", "--noproxy", "*", pageIn(t, status)).Output()
			check(t, contains(out, "most at once today: 0"))
		}
	}
	if address := regexp.MustCompile(`127\.\d+\.\d+`).Find(page); address != nil {
		t.Errorf("the relay's page shows %s", address)
	}

	if page := inChromium(t, strings.Replace(clientPage, "127.0.0.1", "rebound.example", 1)); contains(page, "Spare vouchers") == nil {
		t.Error("a rebound name reads the page")
	}
	// Another site gets an error at the page's port, whether or not it knows the secret.
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		urls, _ := json.Marshal([]string{"/", clientPage, clientPage[:strings.LastIndex(clientPage, "/")]})
		fmt.Fprintf(w, `<html><script>Promise.allSettled(%s.map(u => fetch(u, {mode: "no-cors"}))).then(r => document.title = r.map(x => x.status))</script>`, urls)
	}))
	defer site.Close()
	check(t, contains(inChromium(t, site.URL), "fulfilled,rejected,rejected"))
}

func TestANewcomerHearsThatTheNetworkIsNotReady(t *testing.T) {
	n := startDemo(t)
	n.stop()
	// The same network from its founding, with no nodes.
	members := n.all("council", "gateway", "client")
	for _, m := range members {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
	}
	n.run(members...)
	defer n.end(syscall.SIGTERM, members...)
	eventually(t, "the client says so", func() error {
		status, _ := hopscotch(t, "status", "--dir", n.client.Dir)
		return contains(status, "The network is not ready")
	})
}
