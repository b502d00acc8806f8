package pass

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const shownLabel = "pass in a call"

// A shown pass is one that goes with a call to a relay behind NAT, whose holes are in short supply.
type shown struct {
	pass      Pass
	signature record.Signature // of that call alone
}

func (s *shown) Code(c *wire.Codec) {
	s.pass.Code(c)
	s.signature.Code(c)
}

func aboutCall(network record.Hash, call *message.Call) []byte {
	return record.Statement(network, shownLabel, wire.Func(func(c *wire.Codec) { c.Fixed(call.Sealed[:]) }))
}

// ShowIn adds the pass to a call, so that only the portals of its operator can read it.
func (h *Held) ShowIn(network record.Hash, call *message.Call) error {
	box, err := call.Operator.BoxKey()
	if err == nil {
		call.Pass, _, err = box.Seal(network, shownLabel, wire.Marshal(&shown{h.Pass, h.Secret.Signer().Sign(aboutCall(network, call))}))
	}
	return err
}

// ShownIn returns the serial of the pass in a call, if that is good. Box is that of the operator's signer.
func ShownIn(n *record.Network, box record.Box, now Week, call *message.Call) (none Serial, _ error) {
	plain, _, err := box.Open(n.ID(), shownLabel, call.Pass)
	if err != nil {
		return none, err
	}
	var s shown
	if err := wire.UnmarshalPrefix(plain, &s); err != nil {
		return none, err
	}
	if !s.pass.Holder.Verify(aboutCall(n.ID(), call), s.signature) {
		return none, record.ErrForged
	}
	if err := s.pass.Verify(n, now); err != nil {
		return none, err
	}
	return s.pass.Serial, nil
}
