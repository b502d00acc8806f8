package pt

import (
	"strings"
	"testing"

	"example.com/hopscotch/internal/host"
)

func TestGreet(t *testing.T) {
	for _, c := range []struct {
		key, value string
		ok         bool
		want       string
	}{
		{"TOR_PT_MANAGED_TRANSPORT_VER", "2,1", true, "VERSION 1\n"},
		{"TOR_PT_MANAGED_TRANSPORT_VER", "2", false, "VERSION-ERROR no-version\n"},
		{"TOR_PT_STATE_LOCATION", "", false, "VERSION 1\nENV-ERROR "},
		{"TOR_PT_CLIENT_TRANSPORTS", "obfs4,hopscotch", true, "VERSION 1\nCMETHOD-ERROR obfs4 no such method\n"},
		{"TOR_PT_CLIENT_TRANSPORTS", "obfs4", false, "VERSION 1\nCMETHOD-ERROR obfs4 no such method\nCMETHODS DONE\n"},
		{"TOR_PT_PROXY", "socks5://u:p@127.0.0.1:1080", true, "VERSION 1\nPROXY DONE\n"},
		{"TOR_PT_PROXY", "http://127.0.0.1:8080", false, "VERSION 1\nPROXY-ERROR "},
	} {
		env := map[string]string{"TOR_PT_MANAGED_TRANSPORT_VER": "1", "TOR_PT_STATE_LOCATION": "state", "TOR_PT_CLIENT_TRANSPORTS": Method}
		env[c.key] = c.value
		var out strings.Builder
		_, err := Greet(func(k string) string { return env[k] }, &out)
		if (err == nil) != c.ok || !strings.HasPrefix(out.String(), c.want) {
			t.Errorf("%s=%s: said %q, error %v", c.key, c.value, out.String(), err)
		}
	}
}

func TestLogStaysOneLine(t *testing.T) {
	var out strings.Builder
	(&Tor{out: &out}).Log("a \"b\"\nCMETHODS DONE")
	if want := `LOG SEVERITY=notice MESSAGE="a \"b\" CMETHODS DONE"` + "\n"; out.String() != want {
		t.Errorf("got %q", out.String())
	}
}

// Tor does not escape a proxy's user or password.
func TestAProxysPasswordIsTakenAsTorGivesIt(t *testing.T) {
	for _, password := range []string{"plain", "p/a#s%s", "p@ss:w?rd", "%41"} {
		env := map[string]string{
			"TOR_PT_MANAGED_TRANSPORT_VER": "1", "TOR_PT_STATE_LOCATION": "state", "TOR_PT_CLIENT_TRANSPORTS": Method,
			"TOR_PT_PROXY": "socks5://us@er:" + password + "@[::1]:1080",
		}
		tor, err := Greet(func(k string) string { return env[k] }, new(strings.Builder))
		if err != nil {
			t.Errorf("%s: %v", password, err)
			continue
		}
		proxy, _ := host.ParseProxy(tor.Proxy)
		if got, _ := proxy.User.Password(); got != password || proxy.User.Username() != "us@er" || proxy.Host != "[::1]:1080" {
			t.Errorf("%s: got %v", password, proxy)
		}
	}
}
