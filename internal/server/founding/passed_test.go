package founding

import (
	"strings"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func passAlone(t *testing.T, n *record.Network, member record.Seed, add []Descriptor, remove ...string) {
	t.Helper()
	if HasPassed(n, add, remove) {
		t.Error("it is said to have passed before it has")
	}
	next, err := Amend(n, n.Params(), add, remove)
	if err != nil {
		t.Fatal(err)
	}
	next.Signatures = []record.Vote{{Member: 1, Signature: member.Signer().Sign(next.Statement(n.ID()))}}
	if err := n.Extend(next); err != nil || !HasPassed(n, add, remove) {
		t.Fatal("it has not passed:", err)
	}
}

func TestAServerThatHasMovedIsNotTakenForRemoved(t *testing.T) {
	ann := record.Seed{1}
	n, old, moved := found(t, ann), memberDescriptor(ann), memberDescriptor(ann)
	moved.Member.Addr = "elsewhere.example:7100"
	passAlone(t, n, ann, []Descriptor{moved}, old.Fingerprint())
	remove := []string{old.Fingerprint()}
	if HasPassed(n, nil, remove) {
		t.Error("its removal is said to have passed")
	}
	if _, err := Amend(n, n.Params(), nil, remove); err == nil || !strings.Contains(err.Error(), moved.Fingerprint()) {
		t.Errorf("the operator is not told its fingerprint: %v", err)
	}
}

func TestAGatewaysNewURLReplacesItsOld(t *testing.T) {
	ann := record.Seed{1}
	at := func(url string) []Descriptor {
		return []Descriptor{{Gateway: &record.Gateway{URL: url, Key: record.Key{7}}}}
	}
	n, old, renamed := found(t, ann), at("https://a.example/"), at("https://b.example/")
	passAlone(t, n, ann, old)
	if _, err := Amend(n, n.Params(), renamed, nil); err == nil {
		t.Error("it may be listed twice")
	}
	passAlone(t, n, ann, renamed, old[0].Fingerprint())
	passAlone(t, n, ann, nil, renamed[0].Fingerprint())
}
