package state

import (
	"bytes"
	"testing"

	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func TestTheFirstRequestForAPassTellsAnOldIdentityFromItsNegative(t *testing.T) {
	t.Parallel()
	w := newWalk(walkOrigin(t), 16)
	var homed []record.Key
	for i := 0; i < 100 && homed == nil; i++ {
		hash, block := w.block()
		effects, _ := w.Apply(hash, encoded(block))
		homed = effects.Homed
	}
	who := homed[0]
	asks := func(key record.Key) Entry { return Entry{PassRequest: &pass.Request{Identity: key}} }
	if Verify(w.network, wire.Marshal(new(asks(who)))) == nil {
		t.Error("a request with no signature is taken")
	}

	earlier := w.copied() // A member of the last release cannot read the entry.
	_, want := earlier.Apply(record.Hash{}, [][]byte{{0}})
	if _, got := w.Apply(record.Hash{}, encoded([]Entry{asks(who)})); !bytes.Equal(got, want) || !bytes.Equal(w.saved(), earlier.saved()) {
		t.Error("it forks a council that is half upgraded")
	}

	w.say(w.upgraded, 1, 2, 3, 4)
	w.Apply(record.Hash{}, encoded([]Entry{asks(who), asks(negative(who))}))
	if x := w.copied(); !x.hasHome(who) || x.hasHome(negative(who)) {
		t.Error("the key has lost its home, or its negative still has it")
	}
}
