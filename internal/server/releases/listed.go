package releases

import (
	"slices"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/proto/wire"
)

// A server that the roster lists signs its requests, and so has a budget that strangers cannot spend. The signature follows
// the Ask, where an earlier gateway ignores it. A front can replay one, but could as well drop it.
type signature struct {
	from record.Key
	sum  record.Signature
}

func (s *signature) Code(c *wire.Codec) {
	s.from.Code(c)
	s.sum.Code(c)
}

// statement names the gateway, so that none can spend a server's share at another.
func statement(network *record.Network, gateway record.Key, a release.Ask) []byte {
	return record.Statement(network.ID(), "release", wire.Func(func(c *wire.Codec) {
		gateway.Code(c)
		c.Fixed(a.Encode())
	}))
}

func sign(network *record.Network, signer record.Signer, gateway record.Key, a release.Ask) []byte {
	return append(a.Encode(), wire.Marshal(&signature{signer.Key(), signer.Sign(statement(network, gateway, a))})...)
}

// signerOf returns the listed server that has made a request to the gateway with the key self.
func signerOf(network *record.Network, self record.Key, a release.Ask, request []byte) (_ record.Key, ok bool) {
	var s signature
	if network == nil || wire.UnmarshalPrefix(request[len(a.Encode()):], &s) != nil {
		return s.from, false
	}
	roster := network.Roster()
	_, isPortal := roster.Portal(s.from)
	_, isGateway := roster.GatewayByKey(s.from)
	isLifeline := slices.ContainsFunc(roster.Lifelines, func(l record.Lifeline) bool { return l.Key == s.from })
	own, _ := roster.GatewayByKey(self) // An entry from before gateways had keys has none.
	listed := s.from != record.Key{} && (isPortal || isGateway || isLifeline)
	return s.from, listed && s.from.Verify(statement(network, own.Key, a), s.sum)
}
