package record

import (
	"encoding/hex"

	"example.com/hopscotch/internal/proto/wire"
)

// Revision numbers the protocol that this program speaks. It rises with each release
// that adds a field, a kind or a carrier. docs/protocol.md has the rules for adding them.
const Revision = 5

// OldestRevision is the first that this program's servers serve.
const OldestRevision = 4

// FoundingRevision is the first that a new network admits, so that its council begins under the newest rules.
const FoundingRevision = 5

// An Extension holds the fields that later revisions add to a signed record. A program
// keeps those that it reads, so the signature covers them.
type Extension string

// Rules is the extension of a roster whose council applies blocks as this program does. A network's ID is the hash
// of its first roster, so the byte cannot change. Lower values name rules that no member follows any more.
const Rules Extension = "\x04"

// HasRetiredRules reports whether r names rules from before Rules.
func (r *Roster) HasRetiredRules() bool { return len(r.Extension) <= 1 && r.Extension < Rules }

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
