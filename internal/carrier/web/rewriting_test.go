package web

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	relaysite "example.com/hopscotch/deploy/relay-site"
)

func TestCaddysLinesWorkInASiteThatRewritesPaths(t *testing.T) {
	tryCaddysLines(t, "try_files {path} /index.html\nfile_server")
}

func TestCaddysLinesWorkInASiteThatHandlesEveryPath(t *testing.T) {
	tryCaddysLines(t, "handle /* {\nfile_server\n}")
	tryCaddysLines(t, "handle_path /* {\ntry_files {path} /index.html\nfile_server\n}")
}

func tryCaddysLines(t *testing.T, site string) {
	if _, err := exec.LookPath("caddy"); err != nil {
		t.Skip("install caddy to run this test")
	}
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "the relay") }))
	defer relay.Close()
	dir, addr := t.TempDir(), unusedAddr()
	lines := regexp.MustCompile(`(?s)# For a relay behind your own Caddy.*`).FindString(relaysite.Lines("/secret", relay.Listener.Addr().String()))
	config := fmt.Sprintf("{\nadmin off\n}\nhttp://%v {\nbind %v\n%s\n%s\n}\n", addr, addr.Addr(), site, lines)
	for name, text := range map[string]string{"Caddyfile": config, "index.html": "the site"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	caddy := exec.Command("caddy", "run")
	caddy.Dir, caddy.Env = dir, append(os.Environ(), "HOME="+dir, "XDG_DATA_HOME="+dir, "XDG_CONFIG_HOME="+dir)
	if err := caddy.Start(); err != nil {
		t.Fatal(err)
	}
	defer caddy.Wait()
	defer caddy.Process.Kill()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if resp, err := relay.Client().Get(fmt.Sprintf("http://%v/secret", addr)); err == nil {
			body, _ := io.ReadAll(resp.Body)
			if resp.Body.Close(); string(body) != "the relay" {
				t.Errorf("the relay's path leads to %s", body)
			}
			return
		}
	}
	t.Fatal("caddy did not start")
}
