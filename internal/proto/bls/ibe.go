package bls

import (
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ibe"
	"github.com/drand/kyber/pairing"

	"example.com/hopscotch/internal/proto/bls/consttime"
)

// A Ciphertext is a secret under Boneh and Franklin's identity-based encryption:
// a point of G2, and then two masked strings as long as the secret.
type Ciphertext [len(Key{}) + 2*secretSize]byte

// secretSize is the most that the scheme can encrypt.
const secretSize = 32

// Encrypt hides a secret from all who lack k's signature of a message.
func (k Key) Encrypt(message []byte, secret [secretSize]byte) (Ciphertext, error) {
	point, err := k.Point()
	if err != nil {
		return Ciphertext{}, err
	}
	c, err := ibe.EncryptCCAonG2(Suite, point, message, secret[:])
	if err != nil {
		return Ciphertext{}, err
	}
	u := Encode[Key](c.U)
	return Ciphertext(slices.Concat(u[:], c.V, c.W)), nil
}

// opening pairs in constant time, since a relay chooses what a client pairs with its home's key.
// The library insists on Suite's own scalars, which it uses only for the sender's randomness.
type opening struct{ pairing.Suite }

func (opening) G2() kyber.Group                   { return consttime.G2{} }
func (opening) Pair(a, b kyber.Point) kyber.Point { return consttime.Pair(a, b) }

// Decrypt reverses Encrypt. It fails if c was altered, or is for another signature.
func (s Signature) Decrypt(c Ciphertext) (secret [secretSize]byte, ok bool) {
	point := consttime.NewG1()
	if point.UnmarshalBinary(s[:]) != nil {
		return secret, false
	}
	u, err := Key(c[:]).PointOf(consttime.G2{})
	if err != nil {
		return secret, false
	}
	masked := c[len(Key{}):]
	// The library's error is not passed on, since it quotes what was decrypted.
	plain, err := ibe.DecryptCCAonG2(opening{Suite}, point, &ibe.Ciphertext{U: u, V: masked[:secretSize], W: masked[secretSize:]})
	copy(secret[:], plain)
	return secret, err == nil
}
