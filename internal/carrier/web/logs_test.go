package web

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	relaysite "example.com/hopscotch/deploy/relay-site"
)

// Bug 4730: nginx logs a request by the settings of the location in which it ends.
func TestNginxLogsNoUserWhileTheRelayIsDown(t *testing.T) {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("install nginx to run this test")
	}
	dir, addr := t.TempDir(), unusedAddr()
	lines := regexp.MustCompile(`(?s)^.*?\n}\n`).FindString(relaysite.Lines("/secret", "unix:"+filepath.Join(dir, "down")+":"))
	config := fmt.Sprintf(`daemon off; master_process off; pid nginx.pid; events {}
http {
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server { listen %v; access_log access.log; error_page 500 502 503 504 /50x.html; %s }
}`, addr, lines)
	if err := os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.Command("nginx", "-e", "error.log", "-p", ".", "-c", "config")
	nginx.Dir = dir
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	defer nginx.Wait()
	defer nginx.Process.Kill()
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	get := func(path string) bool {
		resp, err := client.Get(fmt.Sprintf("http://%v%s", addr, path))
		return err == nil && resp.Body.Close() == nil
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if !get("/secret") || !get("/public") {
			continue
		}
		if log, _ := os.ReadFile(filepath.Join(dir, "access.log")); strings.Contains(string(log), "/secret") {
			t.Fatalf("the log has %s", log)
		} else if len(log) > 0 {
			return
		}
	}
	t.Fatal("nginx did not start, or logs nothing")
}
