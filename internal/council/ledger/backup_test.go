package ledger

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/wire"
)

func TestAnExtractProvesItself(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, 4)
	c.every = 1000
	c.start(0, 1, 2, 3, 4)
	c.advance(1, 3)
	c.decide(1, "members 1 5")
	c.advance(1, 4)
	c.stop(1)
	members, want := publicKeys()[1:5], c.members[1].machine.Load().entries()
	whole, err := ReadExtract(c.members[1].dir, "test", members)
	if err != nil {
		t.Fatal(err)
	}
	replace := func(data *[]byte, old, new string) { *data = bytes.Replace(*data, []byte(old), []byte(new), 1) }
	for name, alter := range map[string]func(*Extract){
		"":             func(*Extract) {},
		"the snapshot": func(x *Extract) { replace(&x.snapshot, `"Version":0`, `"Version":1`) },
		"one member's seal, repeated": func(x *Extract) {
			own := slices.IndexFunc(x.seals, func(s seal) bool { return s.By == publicKey(1) })
			x.seals = slices.Repeat(x.seals[own:own+1], 4)
		},
		"an entry": func(x *Extract) {
			for i := range x.blocks {
				replace(&x.blocks[i], "entry 5", "entry 9")
			}
		},
		"a block left out":   func(x *Extract) { x.blocks, x.commits = x.blocks[1:], x.commits[1:] },
		"a block in another": func(x *Extract) { x.blocks[1] = x.blocks[0] },
		"a minority's votes": func(x *Extract) {
			commit := decodeCommit(x.commits[1])
			commit.Signatures[0].Signature, commit.Signatures[1].Signature = commit.Signatures[1].Signature, commit.Signatures[0].Signature
			x.commits[1] = encodeCommit(commit)
		},
	} {
		x, got := new(Extract), &list{size: 4}
		if err := wire.Unmarshal(wire.Marshal(whole), x); err != nil {
			t.Fatal(err)
		}
		alter(x)
		if err := x.Replay(members, got); name == "" && (err != nil || !slices.Equal(got.entries(), want)) {
			t.Errorf("it gave %d entries of %d: %v", len(got.entries()), len(want), err)
		} else if name != "" && err == nil {
			t.Errorf("%s: it was accepted", name)
		}
	}
}
