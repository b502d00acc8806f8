package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// "invite" runs a client while it solves the friend's puzzle. One that cannot dial its relay pays to leave it.
func TestBugInviteSendsNoUDPThroughItsProxy(t *testing.T) {
	s := startWithRealPuzzles(t, "HOPSCOTCH_CARRIER=udp")
	user, proxy := s.newcomerWithCap("4h"), newWiretap(t)
	s.browse(user)
	s.end(syscall.SIGTERM, user)
	// The puzzle outlasts the test.
	spawn(t, filepath.Join(user.Dir, "invite.log"), nil, binary(t, "invite"), "invite", "--dir", user.Dir, "--effort", "256", "--proxy", proxy.url)
	eventually(t, "it dials its relay", func() error {
		proxy.mu.Lock()
		defer proxy.mu.Unlock()
		if !slices.ContainsFunc(proxy.flows, func(f *flow) bool { return f.udp && f.down.Len() > 0 }) {
			return errors.New("the proxy has carried no datagram to it")
		}
		return nil
	})
	if said, err := hopscotch(t, "status", "--dir", user.Dir); err == nil {
		t.Errorf("no proxy is running, and status says: %s", said)
	}
}
