package portal

// Each portal signs where its enroller is, so the others can take that word from anyone. They get it from
// members. For a restart while the council is down, they also keep it on disk, and pass it to one another.

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
)

// enrollerSlack is how far ahead an enroller's time may be before it counts as wrong.
const enrollerSlack = time.Minute

func (p *portal) enrollersFile() string { return filepath.Join(p.Dir, "data", "enrollers") }
func (p *portal) siblingsFile() string  { return filepath.Join(p.Dir, "data", "proven-siblings") }

func (p *portal) ownEnroller() *control.Enroller {
	return control.SignEnroller(p.Network.ID(), p.signer, p.AdvertiseEnroller, p.clock.Now())
}

// peersEnrollers returns those that are known, in the roster's order.
func (p *portal) peersEnrollers() (known control.Enrollers) {
	for _, listed := range p.Network.Roster().Portals {
		if peer := p.peer(listed.Key); peer != nil && peer.enroller.Load() != nil {
			known = append(known, *peer.enroller.Load())
		}
	}
	return known
}

// provenSiblings returns the enrollers at which a sibling has answered as itself, under the operator's key. Only
// those may be told to relays: any portal can be listed under that key, and it learns the address of each relay that calls.
func (p *portal) provenSiblings() (proven control.Enrollers) {
	for _, s := range p.siblings() {
		if peer := p.peer(s.Key); peer != nil && peer.proven.Load() != nil {
			proven = append(proven, *peer.proven.Load())
		}
	}
	return proven
}

// offerPortals tells the relays of any change in the operator's portals.
func (p *portal) offerPortals() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var offered []uplink.Portal
	for _, e := range append(control.Enrollers{{Portal: p.signer.Key(), Addr: p.AdvertiseEnroller}}, p.provenSiblings()...) {
		if len(offered) < uplink.MaxEnrollers && !e.Addr.Addr().IsUnspecified() {
			offered = append(offered, uplink.Portal{Key: e.Portal, Enroller: e.Addr.String()})
		}
	}
	if !slices.Equal(offered, p.offered) {
		p.offered = offered
		for _, r := range p.relays {
			host.Wake(r.statusChanged)
		}
	}
}

// siblingEnrollers returns where relays find the operator's other portals. The caller holds p.mu.
func (p *portal) siblingEnrollers() []string {
	all := slices.Clone(p.Siblings)
	for _, o := range p.offered {
		if o.Key != p.signer.Key() && len(all) < uplink.MaxEnrollers && !slices.Contains(all, o.Enroller) {
			all = append(all, o.Enroller)
		}
	}
	return all
}

// keepEnrollers loads the saved enrollers, and saves them whenever they have changed. A file that is
// lost or damaged costs only time, so a failed write is just tried again.
func (p *portal) keepEnrollers(ctx context.Context) {
	saved := map[string][]byte{}
	load := func(file string) (loaded control.Enrollers) {
		if saved[file], _ = os.ReadFile(file); wire.Unmarshal(saved[file], &loaded) != nil {
			return nil
		}
		return loaded
	}
	save := func(file string, known control.Enrollers) {
		data := wire.Marshal(&known)
		write := func() error { return host.WriteFile(file, data, 0o600) }
		if len(known) > 0 && !bytes.Equal(data, saved[file]) && p.disk.Try(write) == nil {
			saved[file] = data
		}
	}
	os.Remove(filepath.Join(p.Dir, "data", "siblings")) // An earlier version's, in which a forwarder could pass for one.
	for _, e := range load(p.siblingsFile()) {
		if peer := p.peer(e.Portal); peer != nil && e.Verify(p.Network.ID()) {
			peer.proven.CompareAndSwap(nil, &e)
			peer.sibling.Store(true)
		}
	}
	p.learnEnrollers(ctx, load(p.enrollersFile())...)
	for p.offerPortals(); host.Sleep(ctx, saveEvery); p.offerPortals() {
		save(p.enrollersFile(), p.peersEnrollers())
		save(p.siblingsFile(), p.provenSiblings())
	}
}

// A moment is one by this machine's clock, and by the network's.
type moment struct{ at, date time.Time }

// findPeers tells each member where this portal's enroller is, and learns the others' from them.
// If it has no council and no uplink to a sibling, it asks at the addresses that its operator gave.
func (p *portal) findPeers(ctx context.Context) {
	for wait, longest := firstPeerWait, signEvery; host.Sleep(ctx, wait); wait = min(2*wait, longest) {
		own := p.ownEnroller()
		asked, answers := &moment{time.Now(), own.Time}, new(atomic.Int64)
		for _, m := range p.Network.Roster().Members {
			p.tasks.Go(func() {
				var enrollers control.Enrollers
				if p.ask(ctx, m.Peer, own, &enrollers) == nil {
					p.learnEnrollers(ctx, enrollers...)
					if answers.Add(1) == int64(p.Network.Roster().HonestAmong()) {
						p.askedForPeers.Store(asked)
					}
				}
			})
		}
		p.mu.Lock()
		alone := !p.conditions.quorum
		p.mu.Unlock()
		if longest = signEvery; alone {
			longest = lastPeerWait
		}
		// Once there is an uplink, this would close it.
		if alone && !slices.ContainsFunc(p.siblings(), func(s siblings.Sibling) bool { return s.Link.Open() }) {
			for _, addr := range p.Siblings {
				p.tasks.Go(func() {
					if t, err := p.dialEnroller(ctx, p.operatorKey, addr); err == nil {
						defer t.Close()
						p.introduce(ctx, t, record.Key{})
					}
				})
			}
		}
	}
}

func (p *portal) learnEnrollers(ctx context.Context, enrollers ...control.Enroller) {
	for _, e := range enrollers {
		peer := p.peer(e.Portal)
		if peer == nil || !p.mayDial(e) {
			continue
		}
		if signed := e.Time.UnixMilli(); peer.refusals.Load() != nil && signed > peer.signed.Load() && e.Verify(p.Network.ID()) {
			peer.signed.Store(min(signed, p.clock.Now().UnixMilli()))
		}
		old := peer.enroller.Load()
		news := old == nil || old.Addr != e.Addr && supersedes(e.Time, old.Time, p.clock.Now())
		stored := news && e.Verify(p.Network.ID()) && peer.enroller.CompareAndSwap(old, &e)
		if stored && old == nil {
			p.tasks.Go(func() { p.keepUplinkTo(ctx, peer) })
		}
	}
}

// supersedes orders two enrollers by when they were signed. One that a fast clock signed
// comes first, or it would stay on every peer's disk however often its portal moved.
func supersedes(signed, other, now time.Time) bool {
	ahead := func(t time.Time) bool { return t.Sub(now) > enrollerSlack }
	if ahead(signed) != ahead(other) {
		return ahead(other)
	}
	return signed.After(other)
}
