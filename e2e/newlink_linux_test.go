package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// The remedy for a leaked operator's key is a new link, used from a new address.
// The thief runs the old operator's portals, and must not see that address.
func TestARelayWithANewLinkCallsNobodyElse(t *testing.T) {
	const oldAddr, newAddr, newPortal = "127.0.8.1", "127.0.9.1", "127.0.3.1"
	need(t, "nft")
	n := newIsolatedNetwork(t)
	newKey := filepath.Join(n.dir, "new-operator.key")
	n.moreDescriptors = []string{save(t, "keygen", "portal", "--dir", filepath.Join(n.dir, "new-portal"), "--operator-key", newKey)}
	n.portalFlags = []string{"--sibling", "127.0.2.1:7200"}
	check(t, os.MkdirAll(filepath.Join(n.dir, "council"), 0o700))
	check(t, os.WriteFile(filepath.Join(n.dir, "council", "go-ahead"), nil, 0o600)) // The new portal starts later.
	n.found("127.0.0.1")
	status := func() []byte {
		out, _ := hopscotch(t, "status", "--dir", filepath.Join(n.dir, "relay"))
		return bytes.ReplaceAll(out, []byte("serving, since"), []byte("reserve, since")) // It may be seated at once.
	}

	relay := n.launch(0, "relay", "relay", n.volunteers, "--bind", oldAddr, "--carrier", "tcp")
	n.awaitEnrolled("relay")
	relay.Process.Signal(syscall.SIGTERM)
	<-relay.exited

	n.shell(0, fmt.Sprintf(`nft 'table ip thief { chain out { type filter hook output priority 0; ip saddr %s ip daddr != %s counter; }; }'`, newAddr, newPortal))
	unseenUntil := func(want string) {
		eventually(t, "the relay says "+want, func() error {
			said := contains(status(), want)
			if err := contains(n.shell(0, "nft list table ip thief"), "packets 0 "); err != nil {
				t.Fatalf("the relay showed its new address to others than its new operator: %v", err)
			}
			return said
		})
	}
	link := read(t, save(t, "link", "--network", n.file(), "--operator-key", newKey, "--enroller", newPortal+":7200"))
	n.launch(0, "relay", "relay", strings.TrimSpace(string(link)), "--bind", newAddr, "--carrier", "tcp")
	// While its new portal is down, it tries every way that it knows.
	unseenUntil("cannot reach any portal")
	n.launch(0, "new-portal", "portal", "--network", n.file(), "--operator-key", newKey,
		"--enroller", newPortal+":7200", "--ingress", newPortal+":7201", "--egress", newPortal, "--allow", "127.0.0.0/8")
	unseenUntil("reserve, since")
}

// "Add a gateway with another front, and publish the new link."
func TestTheNewLinkHasAFifthGateway(t *testing.T) {
	seed := record.Seed{1}
	parties := []founding.Descriptor{
		{Member: &record.Member{Peer: seed.Peer("member.example:7100"), ConsensusAddr: "member.example:7101"}}, {Portal: &record.Portal{Key: record.Key{1}}},
	}
	for i := range 4 {
		parties = append(parties, founding.Descriptor{Gateway: &record.Gateway{URL: fmt.Sprintf("https://old%d.example/", i)}})
	}
	n, err := founding.Found(record.DefaultParams(time.Now()), parties)
	check(t, err)
	fifth, file := record.Gateway{URL: "https://new.example/"}, filepath.Join(t.TempDir(), "network.json")
	next, err := founding.Amend(n, n.Params(), []founding.Descriptor{{Gateway: &fifth}}, nil)
	check(t, err)
	next.Signatures = []record.Vote{{Member: 1, Signature: seed.Signer().Sign(next.Statement(n.ID()))}}
	check(t, n.Extend(next))
	check(t, os.WriteFile(file, n.File(), 0o600))
	link, err := record.ParseLink(string(read(t, save(t, "link", "--network", file))))
	if check(t, err); !slices.Contains(link.Gateways, fifth) {
		t.Errorf("the link names %v", link.Gateways)
	}
}
