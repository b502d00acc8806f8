package portal

import (
	"context"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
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
// the council. Any other disk knows better: it may have dropped them to have the relay replaced.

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

// informedFile exists once the portal has been in touch with the council.
func (p *portal) informedFile() string { return filepath.Join(p.Dir, "data", "informed") }

func (p *portal) isInformed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.informed
}

// saveInformed makes it durable that the portal has been in touch with the council, if it has.
func (p *portal) saveInformed() error {
	if !p.isInformed() {
		return nil
	}
	return p.disk.Try(func() error {
		if _, err := os.Lstat(p.informedFile()); err == nil {
			return nil
		}
		return host.WriteFile(p.informedFile(), nil, 0o600)
	})
}

// backUpGrants keeps the relay's backups current for as long as the uplink lasts.
func (a *attachment) backUpGrants(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.tasks.Go(func() {
		<-a.uplink.Done()
		cancel()
	})
	for !a.isInformed() && a.uplink.Recall(ctx, a.restoreGrants) != nil && host.Sleep(ctx, time.Second) {
	}
	var sent endorsers
	// A member can change what is granted at will, while it is needed for a threshold.
	often := rate.NewLimiter(rate.Every(a.Network.Params().Lease/4), 8)
	for host.Sleep(ctx, a.uplink.Pace(backupGather)) {
		if byEpoch, held, sure := a.grantsToBackUp(); sure && sent.update(held) && often.Wait(ctx) == nil {
			var backups uplink.Backups
			for _, grants := range byEpoch {
				if b := a.grantBackups.SealBytes(a.relay.key, wire.Marshal(&grants)); len(b) <= uplink.MaxBackup && len(backups) < uplink.MaxBackups {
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
func (a *attachment) restoreGrants(backup []byte) bool {
	var grants cached
	if plain, ok := a.grantBackups.OpenBytes(a.relay.key, backup); !ok || wire.Unmarshal(plain, &grants) != nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	r := a.relay
	if a.informed || r.dropped {
		return false
	}
	for _, g := range grants {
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
