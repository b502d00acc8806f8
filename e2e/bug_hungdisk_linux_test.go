package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// A pipe with no writer stands for a disk that hangs: opening it never returns.
func TestBugAPortalWhoseDiskHangsSaysOKAndReportsNoDeath(t *testing.T) {
	s := startOneServer(t)
	portal := s.all("portal")[0]
	s.stop()
	check(t, os.Remove(filepath.Join(s.dir, "relay.conf")))
	s.start()
	for range 4 {
		s.friendsRelay()
	}
	s.client = s.newcomer(s.users)
	s.browse(s.client)
	relay := s.relay()
	grants := filepath.Join(portal.Dir, "data", "grants")
	eventually(t, "the pipe is in place", func() error {
		os.RemoveAll(grants) // which the portal may make again
		return syscall.Mkfifo(grants, 0o600)
	})

	s.kill(relay)
	eventually(t, "the portal names its disk", func() error { return contains([]byte(healthOf(portal)), "has not finished a write") })
	eventually(t, "the report goes out without the removal", func() error {
		return contains(read(t, s.dir, "standalone", "standalone.log"), "cannot remove gone relays' grants")
	})
}
