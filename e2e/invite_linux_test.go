package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/record"
)

// walletOf is network.wallet for any client.
func (n *network) walletOf(m *member) *clienttest.Wallet {
	as := *n
	as.client = m
	return as.wallet()
}

// unableToSolve starts a newcomer that may spend no time on puzzles.
func (n *network) unableToSolve(link string) *member {
	m := n.newMember("client", "socks")
	m.Args = append(m.Args, link, "--socks", m.Addrs["socks"], "--puzzle-cap", "1ns")
	n.run(m)
	return m
}

// scan returns the text of the QR code in a picture.
func scan(t *testing.T, picture string) string {
	out, err := exec.Command("zbarimg", "--quiet", "--raw", "-Sdisable", "-Sqrcode.enable", picture).Output()
	check(t, err)
	return strings.TrimSpace(string(out))
}

func TestAnInvitationWorksOnce(t *testing.T) {
	need(t, "zbarimg")
	n := startDemo(t)
	picture := filepath.Join(t.TempDir(), "invitation.png")
	link := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", n.client.Dir, "--png", picture))))
	if scanned := scan(t, picture); scanned != link {
		t.Fatalf("the QR code says %q, and not %q", scanned, link)
	}
	if again := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", n.client.Dir, "--again")))); again != link {
		t.Errorf("--again shows %q, and not %q", again, link)
	}
	parsed, err := record.ParseUserLink(link)
	check(t, err)
	for _, spare := range n.wallet().Spares {
		if spare.Voucher.Key == parsed.Invitation.Voucher.Key {
			t.Error("the inviter has kept the voucher")
		}
	}

	friend := n.unableToSolve(link)
	n.browse(friend)
	n.says(n.unableToSolve(link), "This invitation has already been used")

	// Nor does the voucher's own key lead to the friend's home.
	kept := clienttest.Spare{Seed: parsed.Invitation.Seed, Voucher: parsed.Invitation.Voucher}
	for _, q := range []clienttest.HomeRequest{{Offer: &kept}, {Identity: &clienttest.Identity{Seed: kept.Seed}}} {
		if answer, err := n.errands().RequestHome(t.Context(), q); err == nil || answer.Identity != nil {
			t.Errorf("the inviter was given a home: %v", err)
		}
	}

	// The same command line works again for the friend.
	n.end(syscall.SIGTERM, friend)
	check(t, os.Remove(filepath.Join(friend.Dir, "client.log")))
	identity := n.walletOf(friend).Identity.Seed
	n.run(friend)
	n.browse(friend)
	if w := n.walletOf(friend); w.Identity.Seed != identity || len(w.Spares) > 0 || contains(read(t, friend.Dir, "client.log"), "invitation") == nil {
		t.Error("the friend took the invitation again")
	}

	n.end(syscall.SIGKILL, n.client)
	if again := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", n.client.Dir, "--again")))); again != link {
		t.Errorf("after a kill --again shows %q, and not %q", again, link)
	}
	_, err = n.errands().RequestHome(t.Context(), clienttest.HomeRequest{Identity: &clienttest.Identity{Seed: kept.Seed}})
	if !errors.Is(err, clienttest.ErrUnknown) {
		t.Errorf("whoever has seen the link can watch for its use: %v", err)
	}

	// A client that is not running can invite too.
	n.browse(n.unableToSolve(strings.TrimSpace(string(read(t, save(t, "invite", "--dir", n.client.Dir, "--effort", "16"))))))
}

func TestAnInvitationThatIsKeptAsASpareWorksForNobodyElse(t *testing.T) {
	n := startDemo(t)
	friend := n.newcomer(n.link())
	n.browse(friend)
	home := n.walletOf(friend).Identity
	n.end(syscall.SIGTERM, friend)
	link := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", n.client.Dir))))
	friend.Args[slices.Index(friend.Args, "--socks")-1] = link
	n.run(friend)
	var kept clienttest.Spare
	eventually(t, "the friend has claimed the invitation", func() error {
		for _, kept = range savedWallet(friend).Spares {
			if kept.Claimed {
				return nil
			}
		}
		return errors.New("it has not")
	})
	n.says(n.unableToSolve(link), "This invitation has already been used")
	n.kill(friend)
	if n.walletOf(friend).Identity.Seed != home.Seed {
		t.Error("the friend left its home")
	}
	n.redeem(n.errands(), kept, nil)
}
