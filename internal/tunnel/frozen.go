package tunnel

// Some networks let a connection carry a few kilobytes, and then drop the rest.
// A session gets through those by being resumed on one carrier after another.

// Delivered counts the bytes of the session that are known to have got through
// on its latest carrier, both ways together.
func (s *Session) Delivered() uint64 {
	s.pipe.mu.Lock()
	defer s.pipe.mu.Unlock()
	return s.pipe.delivered() - s.pipe.leg.before
}

func (p *pipe) delivered() uint64 { return p.in.end + p.out.start }

// ExpectFreeze makes a session give c up at its first silence, rather than wait
// in case a packet was lost. Call it before the session takes c.
func (c *Carrier) ExpectFreeze() {
	dialTook := (c.patience - basePatience) / 2 // as Dial worked it in
	c.patience = maxAckDelay + dialTook
	c.rhythm.firstPing = min(c.rhythm.firstPing, c.patience/8)
}
