package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"
)

// shouting is the Machine of an earlier program, which keeps entries in capitals and takes bad ones.
type shouting struct {
	list
	closed bool
}

func (m *shouting) Close() error { m.closed = true; return nil }

func (m *shouting) Apply(block [32]byte, entries [][]byte) []byte {
	return m.list.Apply(block, [][]byte{bytes.ToUpper(entries[0])})
}

func TestEarlierBlocksKeepTheirMeaningUntilTheSwitch(t *testing.T) {
	present, earlier := &list{size: 4}, &shouting{list: list{size: 4, lax: true}}
	m := Migrate(present, func([]byte) (EarlierMachine, error) { return earlier, nil })
	if err := m.Load(strings.NewReader(`{"Entries":["SAVED"]}`)); err != nil {
		t.Fatal(err)
	}
	m.Apply([32]byte{}, [][]byte{[]byte("before")})
	if m.Verify([]byte("bad")) != nil || m.Verify(switchEntry) != nil || m.switched() {
		t.Error("a block that members had locked before the upgrade could not be decided")
	}
	before, _ := m.Members()
	m.Apply([32]byte{}, [][]byte{[]byte("beside"), switchEntry})
	m.Apply([32]byte{}, [][]byte{[]byte("after")})
	if got := present.entries(); !slices.Equal(got, []string{"SAVED", "BEFORE", "after"}) {
		t.Errorf("the state is %q", got)
	}
	if after, _ := m.Members(); after <= before || m.Verify([]byte("bad")) == nil || !earlier.closed {
		t.Error("the earlier rules outlast the switch")
	}
}
