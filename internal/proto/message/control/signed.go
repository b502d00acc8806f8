package control

import (
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// Signed wraps a request whose sender matters, and travels under that request's
// kind. Whoever receives one can replay it, so the receiver must check Time too.
type Signed struct {
	From      record.Key
	Time      time.Time
	Request   message.RawRequest
	Signature record.Signature
}

// Sign wraps a request.
func Sign(network record.Hash, signer record.Signer, now time.Time, r message.Request) *Signed {
	s := &Signed{From: signer.Key(), Time: time.UnixMilli(now.UnixMilli()), Request: *message.Encode(r)}
	s.Signature = signer.Sign(s.statement(network))
	return s
}

func (s *Signed) Kind() message.Kind { return s.Request.Kind }

func (s *Signed) body(c *wire.Codec) {
	s.From.Code(c)
	c.Time(&s.Time)
	s.Request.Code(c)
}

func (s *Signed) Code(c *wire.Codec) {
	s.body(c)
	s.Signature.Code(c)
}

func (s *Signed) statement(network record.Hash) []byte {
	return record.Statement(network, "request", wire.Func(s.body))
}

// Verify checks that From signed a request of into's kind, and decodes it.
func (s *Signed) Verify(network record.Hash, into message.Request) error {
	if s.Request.Kind != into.Kind() || !s.From.Verify(s.statement(network), s.Signature) {
		return record.ErrForged
	}
	return s.Request.Decode(into)
}
