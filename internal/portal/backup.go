package portal

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// While the council is down, a lost cache must come from somewhere else. A portal gives
// gateways its directories, and each relay holds its own grants, sealed so that only this
// portal can read them. The portal takes those back only on a disk that has never heard from
// the council, or is older than they are. Any other disk knows better: it may have dropped them to have the relay replaced.

const (
	// supplyEvery is how often a portal that lacks the council asks each gateway what it has.
	supplyEvery = 5 * time.Second
	// backupGather lets the members' answers for all epochs go in one message.
	backupGather = time.Second
)

// supplyGateways runs until ctx ends. No gateway waits for another.
func (p *portal) supplyGateways(ctx context.Context) {
	var underWay sync.Map
	for host.Sleep(ctx, supplyEvery) {
		p.mu.Lock()
		quorum := p.conditions.quorum
		p.mu.Unlock()
		if quorum {
			continue
		}
		for _, g := range p.Network.Roster().Gateways {
			if _, busy := underWay.LoadOrStore(g, true); !busy {
				p.tasks.Go(func() {
					defer underWay.Delete(g)
					_ = p.mirror.Supply(ctx, g, p.signer) // or else in the next round
				})
			}
		}
	}
}

// A backup holds a relay's grants for one epoch.
type backup struct {
	grants cached
	// date was on the disk before the backup was made. So only an older copy of that disk has an earlier one.
	date uint64
}

func (b *backup) Code(c *wire.Codec) {
	if b.grants.Code(c); c.More() {
		c.U64(&b.date)
	}
}

// informedFile exists once the portal has been in touch with the council. It holds the disk's date, in Unix seconds, or nothing.
func (p *portal) informedFile() string { return filepath.Join(p.Dir, "data", "informed") }

// A diskDate follows that file.
type diskDate struct {
	atStart uint64 // constant

	mu    sync.Mutex
	saved uint64 // by this process, or 0
}

// hasHeardCouncil is for this process alone. The caller holds p.mu.
func (p *portal) hasHeardCouncil() bool { return p.reach.quorum.After(p.started) }

func (p *portal) isInformed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.hasHeardCouncil()
}

// saveInformed makes it durable that this process has been in touch with the council, if it has.
func (p *portal) saveInformed() error {
	_, err := p.dateDisk(false)
	return err
}

// dateDisk does so by dating the disk, once unless again is set. It returns the latest date that it has made durable.
func (p *portal) dateDisk(again bool) (uint64, error) {
	d, informed := &p.diskDate, p.isInformed()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := uint64(unknownDate)
	if p.clock.IsSet() {
		if now = uint64(p.clock.Now().Unix()); d.atStart != unknownDate {
			now = max(now, d.atStart)
		}
	}
	if !informed || now <= d.saved || d.saved > 0 && !again {
		return d.saved, nil
	}
	err := p.disk.Try(func() error { return host.WriteFile(p.informedFile(), strconv.AppendUint(nil, now, 10), 0o600) })
	if err == nil && now != unknownDate {
		d.saved = now
	}
	return d.saved, err
}

// unknownDate is later than every backup's.
const unknownDate = math.MaxUint64

func (p *portal) loadDiskDate() {
	text, err := os.ReadFile(p.informedFile())
	if p.informed = !errors.Is(err, fs.ErrNotExist); err == nil && len(text) > 0 {
		p.diskDate.atStart, err = strconv.ParseUint(string(text), 10, 64)
	}
	if p.informed && err != nil {
		p.diskDate.atStart = unknownDate
	}
}

// backUpGrants keeps the relay's backups current for as long as the uplink lasts.
func (a *attachment) backUpGrants(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.tasks.Go(func() {
		<-a.uplink.Done()
		cancel()
	})
	if a.diskDate.atStart > 0 { // After most restarts the council answers, and there is no need.
		host.Sleep(ctx, startupWait-time.Since(a.started))
	}
	for !a.isInformed() && a.uplink.Recall(ctx, a.restoreGrants) != nil && host.Sleep(ctx, time.Second) {
	}
	var sent endorsers
	// A member can change what is granted at will, while it is needed for a threshold.
	often := rate.NewLimiter(rate.Every(a.Network.Params().Lease/4), 8)
	for host.Sleep(ctx, a.uplink.Pace(backupGather)) {
		if byEpoch, held, sure := a.grantsToBackUp(); sure && sent.update(held) && often.Wait(ctx) == nil {
			date, _ := a.dateDisk(len(held) > 0) // If the disk fails, an earlier date is safe.
			var backups uplink.Backups
			for _, grants := range byEpoch {
				if b := a.grantBackups.SealBytes(a.relay.key, wire.Marshal(&backup{grants, max(date, a.recalled)})); len(b) <= uplink.MaxBackup && len(backups) < uplink.MaxBackups {
					backups = append(backups, b)
				}
			}
			// An older relay closes the stream. If it fails otherwise, so will the uplink.
			_ = a.uplink.Call(ctx, uplink.BackUp, &backups, nil)
		}
		host.Await(ctx, a.Network.Params().Lease, a.grantsChanged, nil)
	}
}

// endorsers are the members that endorse each grant. Like a gist, they leave out signatures
// and ignore withdrawn endorsements, so that one member cannot cause endless messages.
type endorsers map[record.Grant]map[uint16]bool

// update takes in what is held now, and reports whether that has news.
func (e *endorsers) update(held endorsers) (news bool) {
	if *e == nil || !maps.EqualFunc(*e, held, func(_, _ map[uint16]bool) bool { return true }) {
		*e = held
		return true
	}
	for g, members := range *e {
		known := len(members)
		maps.Copy(members, held[g])
		news = news || len(members) > known
	}
	return news
}

// grantsToBackUp returns the relay's grants that have a threshold of endorsements. It is not
// sure of them while the relay may hold better ones, from before this portal last heard of it.
func (a *attachment) grantsToBackUp() (byEpoch map[uint32]cached, held endorsers, sure bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	byEpoch, held = map[uint32]cached{}, endorsers{}
	for _, g := range r.grants {
		if a.usable(g) {
			byEpoch[g.Epoch] = append(byEpoch[g.Epoch], grant{Grant: g.Grant, endorsements: slices.Clone(g.endorsements)})
			held[g.Grant] = map[uint16]bool{}
			for _, vote := range g.endorsements {
				held[g.Grant][vote.Member] = true
			}
		}
	}
	current := r.confirmed() || r.dropped || a.alone(r) && len(held) > 0
	return byEpoch, held, current && !a.withholds(r, math.MaxUint32)
}

// restoreGrants takes one backup as if it were the relay's file in the cache. It reports whether to read another.
func (a *attachment) restoreGrants(sealed []byte) bool {
	var b backup
	if plain, ok := a.grantBackups.OpenBytes(a.relay.key, sealed); !ok || wire.Unmarshal(plain, &b) != nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	if a.recalled = b.date; a.hasHeardCouncil() || r.dropped || a.informed && b.date <= a.diskDate.atStart {
		return false
	}
	if a.informed { // The old disk may have it in a home that it has since left.
		r.grants = slices.DeleteFunc(r.grants, func(old grant) bool {
			return len(b.grants) > 0 && old.Epoch == b.grants[0].Epoch && old.inherited && !slices.ContainsFunc(b.grants, func(g grant) bool { return g.Grant == old.Grant })
		})
	}
	for _, g := range b.grants {
		for _, vote := range g.endorsements {
			// What a member has said since the start replaces the cache, and it will not say it again.
			if !slices.ContainsFunc(a.members, func(m *member) bool { return m.ID == vote.Member && m.relays != nil }) {
				r.endorse(control.Endorsed{Grant: g.Grant, Endorsement: vote}, false)
			}
		}
		if i := slices.IndexFunc(r.grants, func(held grant) bool { return held.Grant == g.Grant }); i >= 0 {
			a.inherit(&r.grants[i])
			for _, m := range a.members {
				if m.relays != nil {
					a.settle(r, m.ID, g.Epoch)
				}
			}
		}
		a.regranted(r, g.Epoch)
	}
	return true
}
