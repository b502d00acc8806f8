package launcher

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRolesRunThoughTheirIDsCannotBeNoted(t *testing.T) {
	n := &network{dir: t.TempDir()}
	os.MkdirAll(filepath.Join(n.membersFile(), "in the way"), 0o700)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	if err := n.run(ctx, nil, func() error { stop(); return nil }); err != nil {
		t.Error(err)
	}
}

func TestARelayThatCannotShareItsPortIsExplained(t *testing.T) {
	for _, line := range []string{"private", "private true", "carrier tcp", "domain shop.example"} {
		s := &standalone{network: network{dir: t.TempDir(), processes: []*process{{Role: "gateway"}, {Role: "relay", Dir: t.TempDir()}}}}
		os.WriteFile(s.configFile(s.processes[0]), []byte("listen 127.0.0.1:0\n"), 0o600)
		os.WriteFile(s.configFile(s.processes[1]), []byte("listen 127.0.0.1:0\n"+line), 0o600)
		if _, err := s.sharePort(); err == nil || !strings.Contains(err.Error(), "another port") {
			t.Errorf("%q gave %v", line, err)
		}
	}
}

func TestTheIngressIsToBeOpenedForUDPToo(t *testing.T) {
	advice := firewallAdvice([]*process{{Addrs: map[string]string{"ingress": "192.0.2.1:10001", "enroller": "192.0.2.1:10002", "metrics": "127.0.0.1:9700"}}})
	if tcp, udp, _ := strings.Cut(advice, "UDP"); !strings.Contains(tcp, "10001, 10002\n") || !strings.Contains(udp, "10001") {
		t.Error(advice)
	}
}

func TestAPortThatWasChangedIsToBeOpened(t *testing.T) {
	s := &standalone{network: network{dir: t.TempDir(), processes: []*process{{Role: "relay", Addrs: map[string]string{"listen": "192.0.2.1:443"}}}}}
	os.WriteFile(s.configFile(s.processes[0]), []byte("listen 192.0.2.1:10001\n"), 0o600)
	if advice := firewallAdvice(s.asConfigured(s.processes)); !strings.HasSuffix(advice, ": 10001") {
		t.Error(advice)
	}
}
