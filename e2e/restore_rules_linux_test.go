package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestARestoreIsRefusedUnderRulesThatItsMembersCannotRun(t *testing.T) {
	lost := httptest.NewTLSServer(http.NotFoundHandler())
	defer lost.Close()
	dir, roster := t.TempDir(), recordtest.Roster(1, time.Now())
	roster.Gateways = []record.Gateway{{URL: lost.URL}}
	_, err := hopscotch(t, "keygen", "council", "--dir", dir, "--addr", "127.0.0.1:1", "--consensus-addr", "127.0.0.1:2")
	check(t, err)
	for rules, advice := range map[record.Extension]string{"\x03": "revision 2", "\x7f": "newer version"} {
		roster.Extension = rules
		file := filepath.Join(t.TempDir(), "network.json")
		check(t, os.WriteFile(file, recordtest.New(roster).File(), 0o600))
		_, err := hopscotch(t, "restore", "--dir", dir, "--network", file, "--without", lost.URL, "--newest", "--unchecked", t.TempDir())
		if err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("under rules %x: %v", rules, err)
		}
	}
}
