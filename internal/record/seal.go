package record

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/secretsharing"

	"example.com/hopscotch/internal/wire"
)

// A Contact is what a client needs in order to reach a relay.
type Contact struct {
	Addr   netip.AddrPort
	Salt   Seed // hides Addr in the commitment
	Secret Seed // without it, the relay answers nothing
	Public Key  // which its listener proves

	Carrier uint8  // the relay's one disguise, as package kinds numbers them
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

// Sealed is a Contact that opens only with a threshold of a home's keys.
type Sealed struct {
	Threshold uint8
	Shares    []Share
	Contact   []byte
}

// A Share is a piece of the key to a contact, sealed to one member's key for the home.
type Share struct {
	Member uint16
	Sealed [EncapsulationSize + 32 + 16]byte
}

func (s *Share) Code(c *wire.Codec) {
	c.U16(&s.Member)
	c.Fixed(s.Sealed[:])
}

func (s *Sealed) Code(c *wire.Codec) {
	c.U8(&s.Threshold)
	wire.List(c, &s.Shares, MaxMembers)
	c.Bytes(&s.Contact, contactSize+12+16)
}

// field is where Shamir's scheme runs: the scalars of ristretto255.
var field = group.Ristretto255

func shareID(member uint16) group.Scalar { return field.NewScalar().SetUint64(uint64(member)) }

func contactCipher(secret group.Scalar) cipher.AEAD {
	key := Seed(must(secret.MarshalBinary())).Derive("contact")
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}

// Seal seals k to the home keys in some endorsements, each of which the caller
// has verified. The result serves for every renewal under the same endorsements.
func (k Contact) Seal(n *Network, endorsements []Endorsement) (*Sealed, error) {
	secret := field.RandomScalar(rand.Reader)
	s := &Sealed{Threshold: n.Roster().Threshold}
	s.Contact = contactCipher(secret).Seal(nil, nil, wire.Marshal(&k), nil)

	sharing := secretsharing.New(rand.Reader, uint(s.Threshold)-1, secret)
	for _, e := range endorsements {
		if e.Member == 0 { // the share numbered zero is the secret itself
			continue
		}
		share := Share{Member: e.Member}
		sealed, _, err := e.HomeKey.Seal(n.id, "share", must(sharing.ShareWithID(shareID(e.Member)).Value.MarshalBinary()))
		if err != nil { // a member that endorses a bad key loses only its own share
			continue
		}
		copy(share.Sealed[:], sealed)
		s.Shares = append(s.Shares, share)
	}
	if len(s.Shares) < int(s.Threshold) {
		return nil, errors.New("too few council members have endorsed the grant")
	}
	return s, nil
}

func (s *Sealed) open(network Hash, epoch uint32, keys []HomeKey) (Contact, error) {
	var shares []secretsharing.Share
	for _, key := range keys {
		i := slices.IndexFunc(s.Shares, func(share Share) bool { return share.Member == key.Member })
		id := shareID(key.Member)
		if len(shares) == int(s.Threshold) || i < 0 || !key.Covers(epoch) ||
			slices.ContainsFunc(shares, func(o secretsharing.Share) bool { return o.ID.IsEqual(id) }) {
			continue
		}
		plain, _, err := key.at(epoch).Seed.Box().Open(network, "share", s.Shares[i].Sealed[:])
		if value := field.NewScalar(); err == nil && value.UnmarshalBinary(plain) == nil {
			shares = append(shares, secretsharing.Share{ID: id, Value: value})
		}
	}
	if s.Threshold == 0 || len(shares) < int(s.Threshold) {
		return Contact{}, ErrSealed
	}
	secret, err := secretsharing.Recover(uint(s.Threshold)-1, shares)
	if err != nil {
		return Contact{}, ErrSealed
	}
	plain, err := contactCipher(secret).Open(nil, nil, s.Contact, nil)
	if err != nil {
		return Contact{}, ErrForged
	}
	var k Contact
	err = wire.Unmarshal(plain, &k)
	return k, err
}

// A Relay is an entry that has been opened, and whose address is the one that
// the council granted the seat to.
type Relay struct {
	*Entry
	contact Contact
}

// Contact returns how to reach the relay.
func (r Relay) Contact() Contact { return r.contact }

// Open unseals e with a home's keys. ErrSealed means that more of them may help.
func (e *Entry) Open(network Hash, keys []HomeKey) (Relay, error) {
	if e.withdrawn {
		return Relay{}, ErrExpired
	}
	contact, err := must(ParseRegistration(e.raw)).Sealed.open(network, e.grant.Epoch, keys)
	if err != nil {
		return Relay{}, err
	}
	if contact.Commitment() != e.grant.Commitment {
		return Relay{}, ErrForged
	}
	return Relay{e, contact}, nil
}
