package recovery

import (
	"testing"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
)

// BenchmarkAWavesBlock measures what one keeper adds to a block of 3,000 moves of 128 bytes, of which a wave has ten a second.
func BenchmarkAWavesBlock(b *testing.B) {
	const moves = 3000
	roster, block := new(record.Roster), make([]byte, moves*128)
	for range 7 {
		roster.Members = append(roster.Members, record.Member{Peer: record.NewSeed().Peer("")})
	}
	var s sealer
	var parcel control.Parcel
	b.Run("the member seals and names it", func(b *testing.B) {
		for b.Loop() {
			parcel.Sealed, _ = s.seal(record.Hash{}, roster, block)
			parcel.Hash()
		}
		b.ReportMetric(float64(len(parcel.Sealed))/moves, "B/move")
	})
	b.Run("the witness syncs it", func(b *testing.B) {
		log := blocklog.Open(b.TempDir(), func() *record.Roster { return &record.Roster{Members: make([]record.Member, 1)} })
		for b.Loop() {
			parcel.First++
			if err := log.Append(1, 0, parcel); err != nil {
				b.Fatal(err)
			}
		}
	})
}
