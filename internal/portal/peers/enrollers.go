package peers

// Each portal signs where its enroller is, so the others can take that word from anyone. They get it from
// members. For a restart while the council is down, they also keep it on disk, and pass it to one another.

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/siblings"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// enrollerSlack is how far ahead an enroller's time may be before it counts as wrong.
	enrollerSlack = time.Minute
	saveEvery     = 2 * time.Second
)

func (m *Mesh) enrollersFile() string { return filepath.Join(m.Dir, "enrollers") }
func (m *Mesh) siblingsFile() string  { return filepath.Join(m.Dir, "proven-siblings") }

func (m *Mesh) ownEnroller() *control.Enroller {
	return control.SignEnroller(m.Network.ID(), m.signer, m.Enroller, m.Clock.Now())
}

// peersEnrollers returns those that are known, in the roster's order.
func (m *Mesh) peersEnrollers() (known control.Enrollers) {
	for _, listed := range m.Network.Roster().Portals {
		if peer := m.listedPeer(listed.Key); peer != nil && peer.enroller.Load() != nil {
			known = append(known, *peer.enroller.Load())
		}
	}
	return known
}

// Keep loads the saved enrollers, and saves them whenever they have changed. A file that is
// lost or damaged costs only time, so a failed write is just tried again.
func (m *Mesh) Keep(ctx context.Context) {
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
		if len(known) > 0 && !bytes.Equal(data, saved[file]) && m.Disk.Try(write) == nil {
			saved[file] = data
		}
	}
	os.Remove(filepath.Join(m.Dir, "siblings")) // An earlier version's, in which a forwarder could pass for one.
	for _, e := range load(m.siblingsFile()) {
		if peer := m.peer(e.Portal); peer != nil && e.Verify(m.Network.ID()) {
			peer.proven.CompareAndSwap(nil, &e)
			peer.sibling.Store(true)
		}
	}
	m.learnEnrollers(ctx, load(m.enrollersFile())...)
	for m.Offer(); host.Sleep(ctx, saveEvery); m.Offer() {
		save(m.enrollersFile(), m.peersEnrollers())
		save(m.siblingsFile(), m.provenSiblings())
	}
}

// A question is one to the members, about some doubted peers.
type question struct {
	at, date time.Time // by this machine's clock, and by the network's
	about    []record.Key
}

// Find tells each member where this portal's enroller is, and learns the others' from them.
// If it has no council and no uplink to a sibling, it asks at the addresses that its operator gave.
func (m *Mesh) Find(ctx context.Context) {
	var marks sync.Map // of record.Hash, by member, under the roster below
	var roster *record.Roster
	for wait, longest := firstPeerWait, signEvery; host.Sleep(ctx, wait); wait = min(2*wait, longest) {
		own := m.ownEnroller()
		asked, answers := &question{time.Now(), own.Time, m.doubted()}, new(atomic.Int64)
		if newest := m.Network.Roster(); newest != roster { // It may list a portal whose enroller was passed over.
			roster = newest
			marks.Clear()
		}
		asking := roster
		for _, member := range roster.Members {
			m.Tasks.Go(func() {
				q := control.AskEnrollers{Own: *own, Doubted: asked.about}
				if mark, ok := marks.Load(member.ID); ok {
					q.Have = mark.(record.Hash)
				}
				var known control.KnownEnrollers
				if m.Council.Ask(ctx, member.Peer, &q, &known) == nil {
					m.learnEnrollers(ctx, known.Enrollers...)
					if m.Network.Roster() == asking {
						marks.Store(member.ID, known.Mark)
					}
					answered := answers.Add(1)
					if answered == int64(asking.HonestAmong()) {
						m.askedForPeers.Store(asked)
					}
					if answered == int64(asking.Threshold) {
						m.told.Store(new(time.Now()))
					}
				}
			})
		}
		alone := !m.HasQuorum()
		longest = signEvery
		if alone {
			longest = lastPeerWait
		}
		// Once there is an uplink, this would close it.
		if alone && !slices.ContainsFunc(m.Siblings(), func(s siblings.Sibling) bool { return s.Link.Open() }) {
			for _, addr := range m.Given {
				m.Tasks.Go(func() {
					if t, err := m.dialEnroller(ctx, m.operatorKey, addr); err == nil {
						defer t.Close()
						m.introduce(ctx, t, record.Key{})
					}
				})
			}
		}
	}
}

func (m *Mesh) learnEnrollers(ctx context.Context, enrollers ...control.Enroller) {
	for _, e := range enrollers {
		peer := m.peer(e.Portal)
		if peer == nil || !m.mayDial(e) {
			continue
		}
		if signed := e.Time.UnixMilli(); peer.doubted() && signed > peer.signed.Load() && e.Verify(m.Network.ID()) {
			peer.signed.Store(min(signed, m.Clock.Now().UnixMilli()))
		}
		old := peer.enroller.Load()
		news := old == nil || old.Addr != e.Addr && supersedes(e.Time, old.Time, m.Clock.Now())
		stored := news && e.Verify(m.Network.ID()) && peer.enroller.CompareAndSwap(old, &e)
		if stored && old == nil {
			m.Tasks.Go(func() { m.keepUplinkTo(ctx, peer) })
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
