package control

import (
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Deposit is what a council member leaves with a gateway, in case the council loses its disks.
// It is Signed under Network.EraID. The answer is a HeldDeposit.
type Deposit struct {
	Roster uint32 // the version in the member's state, which the gateway must have saved first

	// The votes for one of the member's last blocks, if it is ready. A gateway keeps the latest.
	Era        uint32
	Height     uint64
	Checkpoint []byte

	// The amendment that the member is about to sign, with only its signature on DraftStatement.
	Draft *record.Roster
}

func (*Deposit) Kind() message.Kind { return message.KindDeposit }

func (d *Deposit) Code(c *wire.Codec) {
	c.U32(&d.Roster)
	c.U32(&d.Era)
	c.U64(&d.Height)
	c.Bytes(&d.Checkpoint, MaxCheckpoint)
	wire.Option(c, &d.Draft)
}

// A VaultName is drawn by a gateway for each member, so that the member can tell when two URLs lead to one disk.
type VaultName [16]byte

// A HeldDeposit is what a gateway has on its disk for one member.
type HeldDeposit struct {
	Deposit
	Vault VaultName // zero if the gateway is too old to have one

	// Only a sealed answer has the rest.
	Doubtful bool   // as in a Poll
	Wants    *Place // as in a Poll
}

func (d *HeldDeposit) Code(c *wire.Codec) {
	if d.Deposit.Code(c); c.More() {
		c.Fixed(d.Vault[:])
	}
}

func (d *HeldDeposit) inFull(c *wire.Codec) {
	if d.Code(c); c.More() {
		c.Bool(&d.Doubtful)
		wire.Option(c, &d.Wants)
	}
}

// A SealedDeposit is a Deposit whose answer, a SealedHeld, only its sender can read. So a replay learns nothing.
type SealedDeposit struct {
	Deposit
	ReplyTo record.BoxKey // zero if the member is too old to have one

	// The gateway takes the checkpoint only once it has fetched and saved this Parcel, unless that is zero,
	// and only if it has a checkpoint of the era at After or later, unless that is zero. So its log has no gap that others do not fill.
	Parcel record.Hash
	After  uint64
	// Seen is the Height that the gateway last showed, unless that is zero. If it has more by now, it only shows that: the Parcel may repeat a long fetch.
	Seen uint64
}

func (d *SealedDeposit) Code(c *wire.Codec) {
	if d.Deposit.Code(c); c.More() {
		d.ReplyTo.Code(c)
	}
	if c.More() {
		d.Parcel.Code(c)
		c.U64(&d.After)
	}
	if c.More() {
		c.U64(&d.Seen)
	}
}

// A SealedHeld is an empty HeldDeposit, and the real one sealed. An older gateway sends only the real one, in the open.
type SealedHeld struct {
	open   HeldDeposit
	sealed []byte
}

func (s *SealedHeld) Code(c *wire.Codec) {
	if s.open.Code(c); c.More() {
		c.Bytes(&s.sealed, message.MaxBody)
	}
}

// Seal returns the answer for a member that has given a key.
func (d *HeldDeposit) Seal(network record.Hash, to record.BoxKey) (*SealedHeld, error) {
	sealed, _, err := to.Seal(network, "deposit", wire.Marshal(wire.Func(d.inFull)))
	return &SealedHeld{sealed: sealed}, err
}

// Open reverses Seal.
func (s *SealedHeld) Open(network record.Hash, box record.Box) (held HeldDeposit, _ error) {
	if len(s.sealed) == 0 {
		return s.open, nil
	}
	plain, _, err := box.Open(network, "deposit", s.sealed)
	if err == nil {
		err = wire.UnmarshalPrefix(plain, wire.Func(held.inFull))
	}
	return held, err
}

// DraftStatement says that no other roster may take this one's version. Only a restore acts on it.
func DraftStatement(network record.Hash, next *record.Roster) []byte {
	return record.Statement(network, "roster draft", new(next.Hash()))
}

// AskRosterDrafts asks a gateway for the drafts of one version in its deposits. The answer is RosterDrafts.
type AskRosterDrafts struct{ Version uint32 }

func (*AskRosterDrafts) Kind() message.Kind   { return message.KindRosterDrafts }
func (a *AskRosterDrafts) Code(c *wire.Codec) { c.U32(&a.Version) }

// RosterDrafts has at most one from each member.
type RosterDrafts []record.Roster

func (l *RosterDrafts) Code(c *wire.Codec) { wire.List(c, (*[]record.Roster)(l), record.MaxMembers) }
