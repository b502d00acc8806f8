package uplink

import (
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/proto/wire"
)

// Release asks for a piece of the newest release. The request is a [release.Ask] as Raw, and so is the piece.
const Release Purpose = 42

// Raw is bytes that package release defines.
type Raw []byte

func (r *Raw) Code(c *wire.Codec) { c.Bytes((*[]byte)(r), release.MaxPiece) }
