package directory

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/blocklog"
)

const (
	depositFile = "deposit-%d" // by member
	// DepositInterval is the least time between a member's deposits.
	DepositInterval = 100 * time.Millisecond
	depositBurst    = 8
	parcelTimeout   = message.MaxDeadline - time.Second
	// DepositAtLeast is the longest that it makes none, though it has nothing new. A gateway's health relies on that.
	DepositAtLeast = 10 * time.Second
)

// A Vault keeps the members' deposits at a gateway. It shows only what is on its disk. A checkpoint
// is shown only for a deposit that its member has signed, since the times of blocks tell when clients ask.
type Vault struct {
	Close func() // ends any fetch of blocks

	life   context.Context
	source *Source
	opened time.Time
	log    *blocklog.Log
	boxes  sync.Map // a *box for the ID of each member that has been in the roster
	heard  sync.Map // the time.Time of each such member's last deposit, saved or not, by its key
}

type box struct {
	writing sync.Mutex
	writes  *rate.Limiter
	held    atomic.Pointer[control.HeldDeposit]
	seals   atomic.Bool // the member has asked for a sealed answer
}

// A savedDeposit is the content of a depositFile. Earlier programs wrote only the Deposit.
type savedDeposit struct {
	control.HeldDeposit
	network record.Hash
	seals   bool
}

func (d *savedDeposit) Code(c *wire.Codec) {
	if d.HeldDeposit.Code(c); c.More() {
		d.network.Code(c)
	}
	if c.More() {
		c.Bool(&d.seals)
	}
}

// Vault returns the deposits that are kept beside a mirror's files.
func (m *Mirror) Vault() *Vault {
	v := &Vault{source: m.source, opened: time.Now(), log: blocklog.Open(filepath.Join(m.source.Dir, "blocks"), m.source.Network.Roster)}
	v.life, v.Close = context.WithCancel(context.Background())
	return v
}

// Reader returns the blocks and checkpoints of the deposits, for a restore.
func (v *Vault) Reader() blocklog.Reader {
	return blocklog.Reader{Network: v.source.Network, Log: v.log, Checkpoint: func(member uint16) (blocklog.Checkpoint, error) {
		saved, original, err := v.read(member)
		return blocklog.Checkpoint{Data: saved.Checkpoint, Original: original}, err
	}}
}

func (v *Vault) file(member uint16) string {
	return filepath.Join(v.source.Dir, fmt.Sprintf(depositFile, member))
}

// read returns what is on the disk. A file that is damaged, or is another network's, is as good as lost.
func (v *Vault) read(member uint16) (_ savedDeposit, original bool, _ error) {
	file, err := v.log.ReadCheckpoint(member, v.file(member))
	saved := savedDeposit{network: v.source.Network.ID()}
	if wire.Unmarshal(file.Data, &saved) != nil || saved.network != v.source.Network.ID() {
		return savedDeposit{}, false, err
	}
	return saved, file.Original, nil
}

// open returns a member's box, and first reads its file if need be.
func (v *Vault) open(member uint16) (*box, error) {
	if found, ok := v.boxes.Load(member); ok {
		return found.(*box), nil
	}
	saved, original, err := v.read(member)
	if err != nil {
		return nil, errors.New("the gateway cannot read its disk")
	}
	saved.Doubtful = !original
	b := &box{writes: rate.NewLimiter(rate.Every(DepositInterval), depositBurst)}
	if saved.Vault == (control.VaultName{}) {
		rand.Read(saved.Vault[:])
	}
	b.held.Store(&saved.HeldDeposit)
	b.seals.Store(saved.seals)
	found, _ := v.boxes.LoadOrStore(member, b)
	return found.(*box), nil
}

// Answer answers a Deposit or AskRosterDrafts.
func (v *Vault) Answer(req *message.RawRequest) message.Reply {
	var signed control.Signed
	var d control.SealedDeposit
	var ask control.AskRosterDrafts
	var answer wire.Coder
	var err error
	switch {
	case req.Kind == message.KindRosterDrafts && req.Decode(&ask) == nil:
		answer, err = v.drafts(ask.Version)
	case req.Decode(&signed) == nil && signed.Verify(v.source.Network.EraID(), &d) == nil:
		answer, err = v.answer(&signed, &d)
	default:
		err = errors.New("the deposit is not signed for this gateway's era")
	}
	if err != nil {
		return message.Later(time.Second, err.Error())
	}
	return message.Answer(answer)
}

func (v *Vault) answer(signed *control.Signed, d *control.SealedDeposit) (wire.Coder, error) {
	roster, saved := v.source.Network.Roster(), v.source.saved.Load()
	member, listed := roster.MemberByKey(signed.From)
	if listed {
		v.heard.Store(signed.From, time.Now())
	}
	if !listed || saved.Version < d.Roster || !saved.SameEra(roster) {
		return nil, errors.New("the gateway has not saved that member's roster yet")
	}
	b, err := v.open(member.ID)
	if err != nil {
		return nil, err
	}
	seals := d.ReplyTo != record.BoxKey{}
	if seals {
		b.seals.Store(true)
	} else if b.seals.Load() && signed.Time.Sub(v.source.Clock.Now()).Abs() > time.Minute { // A fresh one is from a member that has gone back to an older program.
		return nil, errors.New("the deposit is from before its member was upgraded")
	}
	held, err := v.keep(b, member, d, signed.Time)
	if err != nil || !seals {
		return held, err
	}
	full := *held
	full.Wants = v.log.Wants(member.ID)
	return full.Seal(v.source.Network.ID(), d.ReplyTo)
}

// keep returns what is durable, which includes all that is newer in d. So a replay, or a member that has gone back, erases nothing.
func (v *Vault) keep(b *box, from record.Member, d *control.SealedDeposit, signed time.Time) (*control.HeldDeposit, error) {
	if held := b.held.Load(); merge(held, &d.Deposit) == held {
		return held, nil
	}
	if !b.writing.TryLock() { // or a slow disk would gather requests
		return nil, errors.New("a deposit is being saved")
	}
	defer b.writing.Unlock()
	held := b.held.Load()
	next := merge(held, &d.Deposit)
	// Another gateway can use up the rate, by passing on what it was sent. So a draft does not count: there is one for each roster.
	if next.Draft == held.Draft && !b.writes.Allow() {
		return nil, errors.New("too many deposits")
	}
	if isLater(&d.Deposit, held) && !v.keepBlocks(from, held, d) {
		next = merge(held, &control.Deposit{Roster: d.Roster, Draft: d.Draft})
	}
	if next == held {
		return held, nil
	}
	if isLater(&next.Deposit, held) && v.isFresh(signed) {
		next.Doubtful = false
	}
	file := blocklog.Checkpoint{Data: wire.Marshal(&savedDeposit{*next, v.source.Network.ID(), b.seals.Load()}), Original: !next.Doubtful}
	err := v.source.disk.Try(func() error { return v.log.SaveCheckpoint(from.ID, v.file(from.ID), file) })
	v.source.disk.Note("deposits", err)
	if err != nil {
		v.source.Log.Warn("cannot save a deposit; check the disk", "err", err)
		return nil, errors.New("the gateway cannot write to its disk")
	}
	b.held.Store(next)
	return next, nil
}

// isFresh reports whether a deposit was signed lately, and since the gateway started. Whoever has seen an older one can replay it to an empty disk.
func (v *Vault) isFresh(signed time.Time) bool {
	return v.source.Clock.Now().Sub(signed).Abs() < min(time.Since(v.opened), time.Minute)
}

// keepBlocks reports whether the blocks that lead up to a deposit's checkpoint are durable.
func (v *Vault) keepBlocks(from record.Member, held *control.HeldDeposit, d *control.SealedDeposit) bool {
	if d.After > 0 && (held.Era != d.Era || held.Height < d.After) || d.Seen > 0 && d.Seen < held.Height {
		return false
	}
	var parcel control.Parcel
	if d.Parcel != (record.Hash{}) {
		ctx, cancel := v.source.Client.WhileArriving(v.life, from.Addr, parcelTimeout) // The member then hears of it with a later deposit.
		defer cancel()
		reply, err := v.source.Client.Ask(ctx, from.Peer, &control.AskParcel{Hash: d.Parcel})
		if err != nil || reply.Decode(&parcel) != nil || parcel.Hash() != d.Parcel {
			return false
		}
	}
	err := v.source.disk.Try(func() error { return v.log.Append(from.ID, d.Era, parcel) })
	v.source.disk.Note("blocks", err)
	return err == nil
}

// Depositors returns how many members have made a deposit within some time.
func (v *Vault) Depositors(within time.Duration) (n int) {
	for _, member := range v.source.Network.Roster().Members {
		if at, ok := v.heard.Load(member.Key); ok && time.Since(at.(time.Time)) < within {
			n++
		}
	}
	return n
}

// isLater reports whether d has a later checkpoint than is held.
func isLater(d *control.Deposit, held *control.HeldDeposit) bool {
	return d.Height > 0 && cmp.Or(cmp.Compare(d.Era, held.Era), cmp.Compare(d.Roster, held.Roster), cmp.Compare(d.Height, held.Height)) > 0
}

// merge returns held itself, unless d has something newer.
func merge(held *control.HeldDeposit, d *control.Deposit) *control.HeldDeposit {
	next, result := *held, held
	if isLater(d, held) {
		next.Era, next.Roster, next.Height, next.Checkpoint, result = d.Era, d.Roster, d.Height, d.Checkpoint, &next
	}
	if d.Draft != nil && d.Draft.Version == d.Roster+1 && (held.Draft == nil || d.Draft.Version > held.Draft.Version) {
		next.Draft, result = d.Draft, &next
	}
	return result
}

func (v *Vault) drafts(version uint32) (*control.RosterDrafts, error) {
	var drafts control.RosterDrafts
	for _, member := range v.source.Network.Roster().Members {
		b, err := v.open(member.ID)
		if err != nil {
			return nil, err
		}
		if d := b.held.Load().Draft; d != nil && d.Version == version {
			drafts = append(drafts, *d)
		}
	}
	return &drafts, nil
}

// DraftedRoster is called after Published. It returns the amendment that the council may have signed
// after that, or nil: one that an honest member has drafted, as the gateways show, or the drafts that portals have shown.
func (s *Source) DraftedRoster(ctx context.Context, without []string, shown ...record.Roster) (*record.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	roster, signers := s.Network.Roster(), map[record.Hash][]uint16{}
	for _, g := range roster.Gateways {
		if slices.Contains(without, g.URL) {
			continue
		}
		var drafts control.RosterDrafts
		reply, err := s.askGateway(ctx, g, &control.AskRosterDrafts{Version: roster.Version + 1})
		if err == nil {
			err = reply.Decode(&drafts)
		}
		if err != nil {
			return nil, fmt.Errorf("gateway %s: %w", g.URL, err)
		}
		shown = slices.Concat(shown, drafts)
	}
	for _, d := range shown {
		if len(d.Signatures) != 1 || s.Network.Follows(d) != nil {
			continue
		}
		vote, hash := d.Signatures[0], d.Hash()
		by, listed := roster.Member(vote.Member)
		if listed && !slices.Contains(signers[hash], by.ID) && by.Key.Verify(control.DraftStatement(s.Network.ID(), &d), vote.Signature) {
			signers[hash] = append(signers[hash], by.ID)
		}
		if len(signers[hash]) == roster.HonestAmong() {
			return &d, nil
		}
	}
	return nil, nil
}
