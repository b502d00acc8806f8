package council

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A change of members waits for a pledge from each member of the next roster: see state.Handover.
// One that sits already makes its own. A newcomer is asked by every sitting member. So is one that has
// moved, since the ledger looks for it at its old address until the amendment has passed.

const (
	handoverInterval = 500 * time.Millisecond
	reachTimeout     = 15 * time.Second
	pledgeTimeout    = 2 * reachTimeout
	// stuckAfter is how long an amendment is under way before the member's health says so.
	// A ceremony waits a third of that for a leaver that is down.
	stuckAfter = 30 * time.Second
)

// A handover is what this member knows of the amendment under way.
type handover struct {
	mu        sync.Mutex
	amendment record.Hash
	since     time.Time
	failures  map[uint16]error // why the last try for a member's pledge failed
}

// follow notes the amendment, which may be nil, and returns for how long it has been under way.
func (h *handover) follow(next *record.Roster) time.Duration {
	var hash record.Hash
	if next != nil {
		hash = next.Hash()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if hash != h.amendment || h.failures == nil {
		h.amendment, h.since, h.failures = hash, time.Now(), map[uint16]error{}
	}
	return time.Since(h.since)
}

func (h *handover) note(id uint16, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failures[id] = err
}

// describe names some members, with what is known of why they have not pledged.
func (h *handover) describe(members []record.Member) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	var names []string
	for _, p := range members {
		name := fmt.Sprintf("member %d at %s", p.ID, p.Addr)
		if err := h.failures[p.ID]; err != nil {
			name += fmt.Sprintf(" (%v)", err)
		}
		names = append(names, name)
	}
	return strings.Join(names, ", and ")
}

// gatherPledges makes this member's pledges, and carries the newcomers', until ctx ends.
func (m *member) gatherPledges(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map
	for host.Sleep(ctx, handoverInterval) {
		var h *state.Handover
		var awaited []record.Member
		m.machine.view(func(s *state.State) {
			m.handover.follow(s.Amendment())
			h, awaited = s.Handover(), s.Awaited()
		})
		if _, ready := m.id(); !ready || h == nil {
			continue
		}
		for _, p := range awaited {
			// A sitting member's responses go in its reports.
			if own := p.Key == m.signer.Key(); own && !h.Dealt || !own && m.sitsAsListed(p) {
				continue
			}
			if _, was := busy.LoadOrStore(p, true); !was {
				wg.Go(func() {
					defer busy.Delete(p)
					m.handover.note(p.ID, m.submitPledge(ctx, p, h))
				})
			}
		}
	}
}

// sitsAsListed reports whether a member of the next roster is neither new nor moving.
func (m *member) sitsAsListed(p record.Member) bool {
	return slices.Contains(m.Network.Roster().Members, p)
}

func (m *member) submitPledge(ctx context.Context, from record.Member, h *state.Handover) (err error) {
	ctx, cancel := context.WithTimeout(ctx, pledgeTimeout)
	defer cancel()
	var pledge *state.Pledge
	if from.Key == m.signer.Key() {
		pledge, err = m.pledge(ctx, h)
	} else {
		pledge, err = m.askPledge(ctx, from, h)
	}
	if err == nil {
		_, err = m.decide(ctx, &state.Entry{Pledge: pledge})
	}
	return err
}

func (m *member) askPledge(ctx context.Context, from record.Member, h *state.Handover) (*state.Pledge, error) {
	reply, err := m.members.Ask(ctx, from.Peer, control.Sign(m.Network.Recipient(from.Key), m.signer, m.clock.Now(), h))
	if err != nil {
		return nil, errors.New("it does not answer there: start it, with this network's file, and check the address and its firewall")
	}
	if reply.Status != message.OK {
		return nil, fmt.Errorf("it says %q", reply.Reason)
	}
	pledge := new(state.Pledge)
	return pledge, reply.Decode(pledge)
}

// answerHandover gives a sitting member the pledge of one that is new, or has moved.
func (m *member) answerHandover(ctx context.Context, req *message.RawRequest) message.Reply {
	var signed control.Signed
	if err := req.Decode(&signed); err != nil {
		return m.failed(err)
	}
	if _, listed := m.Network.Roster().MemberByKey(signed.From); !listed {
		return message.Later(time.Second, "the asker is not in the newest roster that the newcomer has")
	}
	var h state.Handover
	if err := signed.Verify(m.Network.Recipient(m.signer.Key()), &h); err != nil {
		return m.failed(err)
	}
	if self, _ := h.Next.MemberByKey(m.signer.Key()); m.sitsAsListed(self) {
		return message.Decline(message.Refused, "a member that stays where it is pledges only to what its own state shows")
	}
	defer m.inProgress.Add(signed.From, -1)
	if m.inProgress.Add(signed.From, 1) > 1 {
		return m.busy()
	}
	if err := m.tryDisk(); err != nil {
		return m.failed(err)
	}
	pledge, err := m.pledge(ctx, &h)
	if err != nil {
		return m.failed(err)
	}
	return message.Answer(pledge)
}

// tryDisk fails if a newcomer could save nothing. Once seated, it might then stop the council.
func (m *member) tryDisk() error {
	path := filepath.Join(m.Dir, "data", "trial")
	defer os.Remove(path)
	if host.WriteFile(path, make([]byte, 1<<20), 0o600) != nil {
		return errors.New("its disk is full, or cannot be written")
	}
	return nil
}

// pledge answers a handover. Once the keys are dealt, it first tries every other member's addresses.
func (m *member) pledge(ctx context.Context, h *state.Handover) (*state.Pledge, error) {
	if err := errors.Join(CheckRevision(&h.Next), m.Network.Follows(h.Next)); err != nil {
		return nil, err
	}
	pledge, err := h.Pledge(m.Network.EraID(), m.Seed)
	if err != nil || !h.Dealt {
		return pledge, err
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var wg sync.WaitGroup
	failures := make([]error, len(h.Next.Members))
	for i, p := range h.Next.Members {
		if p.Key != m.signer.Key() || len(h.Next.Members) == 1 { // nobody else can check a council of one
			wg.Go(func() { failures[i] = m.reach(ctx, p) })
		}
	}
	wg.Wait()
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return nil, failures[i]
	}
	return pledge, nil
}

// reach checks that a member answers at both of its addresses, under its keys.
func (m *member) reach(ctx context.Context, p record.Member) error {
	if _, err := m.members.Ask(ctx, p.Peer, &message.Ping{}); err != nil {
		return fmt.Errorf("cannot reach member %d at its address, %s", p.ID, p.Addr)
	}
	if m.ledger.Reach(ctx, ledger.Peer{Key: ledger.Key(p.ConsensusKey), Addr: p.ConsensusAddr}) != nil {
		return fmt.Errorf("cannot reach member %d at its consensus address, %s", p.ID, p.ConsensusAddr)
	}
	return nil
}

// checkHandover is the part of the member's health that concerns its shares, and any amendment that is stuck.
func (m *member) checkHandover() (err error) {
	id, _ := m.id()
	m.machine.view(func(s *state.State) {
		if approved := m.approved.Load(); approved != nil && s.AwaitsApproval(id, *approved) {
			if unheard := m.witnesses.HoldingUp(approved); unheard != "" {
				err = metrics.Public(fmt.Sprintf(`the amendment is stuck, and roster %d stays in force: these gateways or portals do not answer: %s. `+
					`Start them, approve another in its place, or see "Add or remove a server" in the operating guide`, approved.Version-1, unheard))
				return
			}
		}
		next, awaited := s.Amendment(), s.Awaited()
		hasShares := s.Key().Share(m.Seed) != nil && s.TagKey().Share(m.Seed) != nil
		switch age := m.handover.follow(next); {
		case next != nil && age > stuckAfter:
			why := "too few of the present members deal the keys or sign. Start those that are down"
			if lacking := m.witnesses.HoldingUp(next); s.AmendmentIsFinal() && lacking != "" {
				why = "these gateways or portals have not saved it: " + lacking + `. It can no longer be replaced. Start them, or see "Add or remove a server" in the operating guide`
			}
			if len(awaited) > 0 {
				why = "it waits for " + m.handover.describe(awaited) + ". Mend that, or approve another amendment in its place"
			}
			err = metrics.Public(fmt.Sprintf("the amendment is stuck, and roster %d stays in force: %s", next.Version-1, why))
		case !hasShares && len(awaited) > 0:
			err = metrics.Public("the council's keys are being dealt, which needs every member. It waits for " + m.handover.describe(awaited) + ": start it, or remove it by an amendment")
		case !hasShares:
			err = errors.New("this member has no share of the council's keys: if that lasts, another member cheated it, and only a change of members deals them again")
		}
	})
	return err
}
