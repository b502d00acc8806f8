package record

import (
	"encoding/hex"

	"example.com/hopscotch/internal/proto/wire"
)

// Revision numbers the protocol that this program speaks. It rises with each release
// that adds a field, a kind or a carrier. docs/protocol.md has the rules for adding them.
const Revision = 2

// An Extension holds the fields that later revisions add to a signed record. A program
// keeps those that it reads, so the signature covers them.
type Extension string

// SecondRules is the extension of a roster whose council applies blocks by the second set of
// rules. An older network gets them by an amendment, together with the later sets.
// It mends the council's old bugs. An older network starts without it, since members that are not updated would disagree;
// amend once all are. Gain not measured; journal 500.
const SecondRules Extension = "\x02"

// ThirdRules are the second, and also spend no voucher on a move without members' consent. An older network
// starts without them, since members that are not updated would stop;
// amend once all are. It costs no time; journal 778.
const ThirdRules Extension = "\x03"

// FourthRules are the third, and also let a move that is paid with an invitation name the identity that it leaves.
// They keep relays on IPv6 from clients that have none, too (journal 762).
// A network is founded with them. An older one starts without them, since members that are not updated would stop;
// amend once all are. It costs no time; journal 838.
const FourthRules Extension = "\x04"

// HasFourthRules is like HasSecondRules.
func (r *Roster) HasFourthRules() bool { return r.HasThirdRules() && r.Extension != ThirdRules }

// HasThirdRules is like HasSecondRules.
func (r *Roster) HasThirdRules() bool { return r.HasSecondRules() && r.Extension != SecondRules }

// HasSecondRules reports whether the council applies blocks by the second set of rules, which
// all later extensions include. Until then members must compute exactly what older programs do.
func (r *Roster) HasSecondRules() bool { return r.Extension != "" }

// Bounds on an Extension. A roster's has room for new keys for every member.
const (
	maxExtension       = 255
	maxRosterExtension = 64 << 10
)

func (e *Extension) Code(c *wire.Codec) { c.String((*string)(e), maxExtension) }

func (e Extension) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(e)), nil }

func (e *Extension) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(nil, text)
	*e = Extension(b)
	return err
}

// TooOld reports whether the council has stopped supporting this program's revision.
// Only a roster can say so, and a roster needs a threshold of the council's signatures.
func (n *Network) TooOld() bool { return n.Params().MinRevision > Revision }
