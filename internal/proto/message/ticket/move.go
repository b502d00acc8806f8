package ticket

import (
	"math/rand/v2"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Move is a short move as it travels under tickets. Seven eighths of its answer are the same from every member,
// and in a wave their links are full. So it may name some that are to leave that out.
type Move struct {
	*message.ShortMove
	Brief []uint16 // members' IDs
}

// BriefMove names as many members as it can, so that a whole answer is still among any that are enough.
func BriefMove(m *message.ShortMove, asked []record.Member, enough int) *Move {
	move := &Move{ShortMove: m}
	for _, i := range rand.Perm(len(asked))[:enough-1] {
		move.Brief = append(move.Brief, asked[i].ID)
	}
	return move
}

func (m *Move) Code(c *wire.Codec) {
	if m.ShortMove.Code(c); c.More() {
		wire.ListOf(c, &m.Brief, record.MaxMembers, c.U16)
	}
}
