package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func TestNoMistakeShowsALinkOrAPassword(t *testing.T) {
	t.Parallel()
	public := record.Link{Network: record.Sum("network"), Gateways: []record.Gateway{{URL: "https://127.0.0.1:1/"}}}
	link := record.PrivateLink{Link: public, Secret: record.NewSeed()}.String()
	scheme, text, _ := strings.Cut(link, "://")
	const password = "hunter2hunter2"
	proxy, half := "socks5://me:"+password+"@127.0.0.1:1", len(link)-70
	mistakes := [][]string{{"connect", link[:half], link[half:]}, {"connect", scheme + "://", text}, {"connect", "--proxy", "me", password + "@127.0.0.1:1"}}
	for _, secret := range []string{link, text, "x-" + text, "Hopscoth-privat:/" + text, "<" + link + ">", proxy + "x", proxy[len("socks5://"):]} {
		file := filepath.Join(t.TempDir(), "conf")
		check(t, os.WriteFile(file, []byte(secret), 0o600))
		mistakes = append(mistakes, []string{secret}, []string{"status", secret}, []string{"relay", secret}, []string{"show", "--network", secret},
			[]string{"connect", "-" + secret}, []string{"connect", "--link" + secret}, []string{"connect", "link", secret}, []string{"connect", "--config", file})
		for _, flag := range []string{"config", "proxy", "socks", "bind", "direct", "metrics", "log-level", "puzzle-cap"} {
			mistakes = append(mistakes, []string{"connect", "--" + flag, secret})
		}
	}
	for _, args := range mistakes {
		program := binary(t, "show")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		cmd := exec.CommandContext(ctx, program, args...)
		cmd.Env = []string{"HOPSCOTCH_DIR=" + t.TempDir(), "HOPSCOTCH_SOCKS=127.0.0.1:0"}
		said, err := cmd.CombinedOutput()
		cancel()
		for _, part := range []string{password, text[:12], text[len(text)-100:][:12], text[len(text)-12:]} {
			if err == nil || strings.Contains(strings.ToLower(string(said)), strings.ToLower(part)) {
				t.Errorf("%.40q: %v: %s", args, err, said)
				break
			}
		}
	}
}
