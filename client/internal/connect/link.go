package connect

import (
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
)

// A LinkFault is what is wrong with the link that a client was given.
type LinkFault = discover.LinkFault

const (
	LinkStale    = discover.LinkStale
	LinkUnsigned = discover.LinkUnsigned
)

func (s *Seeker) checkLink() {
	s.runner.WatchLink(s.ctx, *s.cfg.Link, func(fault LinkFault) {
		s.save(func(*wallet.Wallet) { s.linkFault = fault })
	})
}
