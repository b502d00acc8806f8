package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// "Add a gateway with another front, and publish the new link."
func TestBugTheNewLinkLacksAFifthGateway(t *testing.T) {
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
