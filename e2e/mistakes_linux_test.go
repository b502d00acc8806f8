package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// An operator follows "Grow it", and errs. Each mistake is explained, and can be put right.
func TestMistakesInGrowingLoseNothing(t *testing.T) {
	s := startOneServer(t)
	first, id := s.all("council")[0], s.wallet().Identity
	approve := func(file string, changes ...string) error {
		_, err := hopscotch(t, "approve", "--dir", first.Dir, "--network", file, "--yes", save(t, append([]string{"amend", "--network", file}, changes...)...))
		return err
	}
	says := func(m *member, words string) {
		t.Helper()
		eventually(t, "/healthz says "+words, func() error { return contains([]byte(healthOf(m)), words) })
	}

	// The only gateway is replaced by one that is not there.
	nowhere := s.newMember("gateway", "listen")
	descriptor := save(t, "keygen", "gateway", "--dir", nowhere.Dir, "--url", "https://"+nowhere.Addrs["listen"]+"/", "--pin")
	check(t, contains(fmt.Append(nil, approve(s.file(), "--add", descriptor, "--remove", fingerprint(t, s.all("gateway")[0]))), "no gateway that answers"))

	// The second member's consensus address is mistyped.
	second, descriptor := s.candidate()
	mistyped := second.ip("consensus").Next().String() + ":7001"
	check(t, approve(s.file(), "--add", save(t, "keygen", "council", "--dir", second.Dir, "--addr", second.Addrs["listen"], "--consensus-addr", mistyped)))
	says(first, "cannot reach member 2 at its consensus address, "+mistyped)
	says(second, "not on the council")
	s.browse(s.newcomer(s.users))

	// The operator gives that up. The network file is then out of date.
	s.amend(s.users, []*member{first}, "--unchanged")
	s.healthy(first)
	check(t, contains(fmt.Append(nil, approve(s.file(), "--add", descriptor)), "another roster 1 has passed"))

	s.amend(s.users, []*member{first}, "--add", descriptor)
	s.healthy(first, second)
	s.browse(s.newcomer(s.users))

	// A declaration that cannot be read may have been given out.
	damaged := filepath.Join(second.Dir, "restore.json")
	check(t, os.WriteFile(damaged, []byte("{"), 0o600))
	says(second, "cannot read restore.json")
	check(t, os.Remove(damaged))
	s.healthy(second)

	if s.browse(s.client); s.wallet().Identity.Home != id.Home {
		t.Error("the user lost its home")
	}
}
