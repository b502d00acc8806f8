package bulletin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// network has eight gateways, which have signed fronts at a time, unless that is 0.
func network(t testing.TB, signed int64) *record.Network {
	r := recordtest.Roster(4, time.UnixMilli(1_800_000_000_000))
	r.Gateways = nil
	for i := range byte(8) {
		r.Gateways = append(r.Gateways, record.Gateway{URL: fmt.Sprint("https://gateway.example/", i), Key: record.Seed{i}.Signer().Key()})
	}
	n := recordtest.New(r).Network
	for i := range byte(8) {
		f, err := n.SignFronts(record.Seed{i}.Signer(), []record.Gateway{{URL: "https://front.example/"}}, time.UnixMilli(signed))
		if err != nil {
			t.Fatal(err)
		} else if signed > 0 {
			n.AddFronts(f)
		}
	}
	return n
}

func TestFrontsAreReadOnceAndOnlyIfTheyDiffer(t *testing.T) {
	for signed, want := range map[int64][]string{0: {"news", "fronts", "news"}, 5: {"news", "news"}, 9: {"news", "fronts", "news"}} {
		var reader Reader
		var asked []string
		board, client := &Board{Network: network(t, 5)}, network(t, signed)
		for range 2 {
			if _, err := reader.CatchUp(client, func(name string) ([]byte, error) {
				asked = append(asked, name)
				return board.Read(name), nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		if has := client.Fronts(); !slices.Equal(asked, want) || len(has) != 8 || int64(has[0].Serial) != max(signed, 5) {
			t.Errorf("with fronts of %d it asked for %v, and has %+v", signed, asked, has)
		}
	}
}

func TestAPortalCannotGiveAnotherNetwork(t *testing.T) {
	board := &Board{Network: network(t, 5)}
	from := func(name string) ([]byte, error) { return board.Read(name), nil }
	if n, err := Fetch(board.Network.ID(), from); err != nil || len(n.Fronts()) != 8 {
		t.Error("its own was refused: ", err)
	}
	if _, err := Fetch(record.Hash{1}, from); err == nil {
		t.Error("it was taken")
	}
}

func BenchmarkNews(b *testing.B) {
	board := &Board{Network: network(b, 5)}
	for b.Loop() {
		board.Read(newsName)
	}
}
