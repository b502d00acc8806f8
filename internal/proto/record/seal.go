package record

import (
	"crypto/aes"
	"crypto/cipher"
	"net/netip"
	"slices"
	"strings"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/wire"
)

// A Contact is what a client needs in order to reach a relay.
type Contact struct {
	Addr   netip.AddrPort
	Salt   Seed // hides Addr in the commitment
	Secret Seed // without it, the relay answers nothing
	Public Key  // which its listener proves

	Carrier uint8  // as package kinds numbers them; a later revision may add more
	Name    string // the domain of the web server that it is behind, if any
}

// MaxDomain bounds a contact's name.
const MaxDomain = 64

// contactSize is the same for every contact, so that its length says nothing.
const contactSize = 16 + 2 + 3*32 + 1 + MaxDomain

// CodeAddr codes an address as 16 bytes, IPv4 mapped into IPv6, and a port.
func CodeAddr(c *wire.Codec, addr *netip.AddrPort) {
	ip, port := addr.Addr().As16(), addr.Port()
	c.Fixed(ip[:])
	if c.U16(&port); c.Reading() {
		*addr = netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), port)
	}
}

func (k *Contact) Code(c *wire.Codec) {
	CodeAddr(c, &k.Addr)
	k.Salt.Code(c)
	k.Secret.Code(c)
	k.Public.Code(c)
	c.U8(&k.Carrier)
	var name [MaxDomain]byte // padded with zeros
	copy(name[:], k.Name)
	if c.Fixed(name[:]); c.Reading() {
		k.Name = strings.TrimRight(string(name[:]), "\x00")
	}
}

// Commitment binds a grant to the address, without showing it to the council.
func (k Contact) Commitment() Hash {
	return Sum("address", k.Salt[:], wire.Marshal(wire.Func(func(c *wire.Codec) { CodeAddr(c, &k.Addr) })))
}

// Sealed is a Contact that opens only with a home's key.
type Sealed struct {
	Secret  bls.Ciphertext
	Contact [12 + contactSize + 16]byte // under the secret, with a nonce and a tag
}

func (s *Sealed) Code(c *wire.Codec) {
	c.Fixed(s.Secret[:])
	c.Fixed(s.Contact[:])
}

func contactCipher(secret Seed) cipher.AEAD {
	key := secret.Derive("contact")
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}

// Seal seals k to the home in a grant, which the caller has verified.
func (k Contact) Seal(network Hash, g Grant) (*Sealed, error) {
	return k.SealUnder(NewSeed(), network, g)
}

// SealUnder is Seal with a secret that follows from the relay's own, the home and the address. Whoever has opened
// one of its registrations for that home then opens the next without a key, but not one at another address.
func (k Contact) SealUnder(own Seed, network Hash, g Grant) (*Sealed, error) {
	secret := k.SecretFor(own, network, g.Home)
	hidden, err := g.Council.Encrypt(g.Home.Statement(network), secret)
	if err != nil {
		return nil, err
	}
	s := &Sealed{Secret: hidden}
	copy(s.Contact[:], contactCipher(secret).Seal(nil, nil, wire.Marshal(&k), nil))
	return s, nil
}

// SecretFor returns the secret under which a relay seals k for a home.
func (k Contact) SecretFor(own Seed, network Hash, home HomeName) Seed {
	address := k.Commitment()
	return own.Derive("contact secret", network[:], home[:], address[:])
}

func (s *Sealed) open(secret Seed) (k Contact, err error) {
	plain, err := contactCipher(secret).Open(nil, nil, s.Contact[:], nil)
	if err != nil {
		return k, ErrForged
	}
	err = wire.Unmarshal(plain, &k)
	return k, err
}

// A Relay is an entry that has been opened, and whose address is the one that
// the council granted the seat to.
type Relay struct {
	*Entry
	secret  Seed // that opened it
	contact Contact
}

// Contact returns how to reach the relay.
func (r Relay) Contact() Contact { return r.contact }

// An Opener is the secret that has opened a relay's contact in a home. A wrong one does no harm.
type Opener struct {
	Relay  Key
	Home   HomeName
	Secret Seed
}

// Opener returns what will probably open the relay's next registration.
func (r Relay) Opener() Opener { return Opener{r.grant.Relay, r.grant.Home, r.secret} }

// Open unseals e with a home's key. That takes a pairing, unless e is of a
// relay that is known in that home, and has the same secret.
func (e *Entry) Open(key HomeKey, known ...Opener) (_ Relay, err error) {
	if e.withdrawn {
		return Relay{}, ErrExpired
	}
	r, sealed := Relay{Entry: e}, must(ParseRegistration(e.raw)).Sealed
	i := slices.IndexFunc(known, func(o Opener) bool { return o.Relay == e.grant.Relay && o.Home == e.grant.Home })
	if i >= 0 {
		r.secret = known[i].Secret
		r.contact, err = sealed.open(r.secret)
	}
	if i < 0 || err != nil {
		secret, ok := key.Decrypt(sealed.Secret)
		if !ok {
			return Relay{}, ErrSealed
		}
		r.secret = secret
		r.contact, err = sealed.open(secret)
	}
	if err != nil {
		return Relay{}, err
	}
	if r.contact.Commitment() != e.grant.Commitment {
		return Relay{}, ErrForged
	}
	return r, nil
}
