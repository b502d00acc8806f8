// Package coin is the threshold coin of Cachin, Kursawe and Shoup ("Random
// Oracles in Constantinople", section 6) over ristretto255, with its key dealt by
// Feldman's verifiable secret sharing. A dealer shares a secret x. The coin with a
// given name is H(name)^x: any threshold of holders can work it out, all get the
// same, and fewer learn nothing about it.
//
// It trusts nobody for the coin's value. The dealer can foresee its own coins, so
// callers must combine those of several dealers. It has no network, disk or clock.
package coin

import (
	"github.com/cloudflare/circl/group"

	"example.com/hopscotch/internal/proto/threshold"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

const purpose = "coin secret"

type (
	// A Point is an encoded element of the group. It may be invalid.
	Point = threshold.Point
	// A Share is one holder's part of one coin.
	Share = threshold.Share
	// A Dealing shares one secret among a council, for tossing coins.
	Dealing threshold.Dealing
	// A Secret is what one holder was dealt, once it has been checked.
	Secret struct{ held threshold.Secret }
)

func (d *Dealing) Code(c *wire.Codec) { (*threshold.Dealing)(d).Code(c) }

// Deal shares a fresh secret, so that it takes needed of the holders to toss a coin.
func Deal(network record.Hash, holders []record.Member, needed int) Dealing {
	return Dealing(threshold.Deal(network, purpose, holders, needed))
}

// Open returns a holder's secret, or false if the dealer gave it none that fits
// the commitments.
func (d *Dealing) Open(network record.Hash, holder uint16, box record.Box) (Secret, bool) {
	held, ok := (*threshold.Dealing)(d).Open(network, purpose, holder, box)
	return Secret{held}, ok
}

// Share returns the holder's part of the coin with that name.
func (s Secret) Share(name []byte) Share { return s.held.Share(baseOf(name)) }

// Verify reports whether share is a holder's part of the coin with that name.
func (d *Dealing) Verify(holder uint16, name []byte, share Share) bool {
	return (*threshold.Dealing)(d).Verify(holder, baseOf(name), share)
}

// Combine returns a coin, given the values of at least a threshold of verified
// shares, by holder. Which they are makes no difference.
func Combine(values map[uint16]Point) Point { return threshold.Combine(values) }

func baseOf(name []byte) group.Element {
	return group.Ristretto255.HashToElement(name, []byte("hopscotch/1 coin"))
}
