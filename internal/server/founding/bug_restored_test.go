package founding

import (
	"errors"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestBugARestoredNetworkCannotBeAmended(t *testing.T) {
	ann := record.Seed{1}
	n := found(t, ann)
	restored := *n.Roster()
	restored.Version, restored.Era, restored.Origin = 1, 1, record.Hash{1}
	restored.Signatures = []record.Vote{{Member: 1, Signature: ann.Signer().Sign(restored.Statement(n.ID()))}}
	if err := n.Extend(restored); err != nil {
		t.Fatal(err)
	}
	if next, err := Amend(n, n.Params(), []Descriptor{memberDescriptor(record.Seed{2})}, nil); err != nil || len(next.Members) != 2 {
		t.Errorf("adding a member: %v", err)
	}
	if next, err := Amend(n, n.Params(), nil, nil); !errors.Is(err, ErrUnchanged) || n.Follows(next) != nil {
		t.Errorf("changing nothing: %v, %v", err, n.Follows(next))
	}
}
