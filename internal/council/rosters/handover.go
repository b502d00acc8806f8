package rosters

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

// GatherPledges makes this member's pledges, and carries the newcomers', until ctx ends.
func (k *Keeper) GatherPledges(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	var busy sync.Map
	for host.Sleep(ctx, handoverInterval) {
		var h *state.Handover
		var awaited []record.Member
		k.View(func(s *state.State) {
			k.handover.follow(s.Amendment())
			h, awaited = s.Handover(), s.Awaited()
		})
		if _, ready := k.ID(); !ready || h == nil {
			continue
		}
		for _, p := range awaited {
			// A sitting member's responses go in its reports.
			if own := p.Key == k.Signer.Key(); own && !h.Dealt || !own && k.sitsAsListed(p) {
				continue
			}
			if _, was := busy.LoadOrStore(p, true); !was {
				wg.Go(func() {
					defer busy.Delete(p)
					k.handover.note(p.ID, k.submitPledge(ctx, p, h))
				})
			}
		}
	}
}

// sitsAsListed reports whether a member of the next roster is neither new nor moving.
func (k *Keeper) sitsAsListed(p record.Member) bool {
	return slices.Contains(k.Network.Roster().Members, p)
}

func (k *Keeper) submitPledge(ctx context.Context, from record.Member, h *state.Handover) (err error) {
	ctx, cancel := context.WithTimeout(ctx, pledgeTimeout)
	defer cancel()
	var pledge *state.Pledge
	if from.Key == k.Signer.Key() {
		pledge, err = k.pledge(ctx, h)
	} else {
		pledge, err = k.askPledge(ctx, from, h)
	}
	if err == nil {
		_, err = k.Decide(ctx, &state.Entry{Pledge: pledge})
	}
	return err
}

func (k *Keeper) askPledge(ctx context.Context, from record.Member, h *state.Handover) (*state.Pledge, error) {
	reply, err := k.Members.Ask(ctx, from.Peer, control.Sign(k.Network.Recipient(from.Key), k.Signer, k.Clock.Now(), h))
	if err != nil {
		return nil, errors.New("it does not answer there: start it, with this network's file, and check the address and its firewall")
	}
	if reply.Status != message.OK {
		return nil, fmt.Errorf("it says %q", reply.Reason)
	}
	pledge := new(state.Pledge)
	return pledge, reply.Decode(pledge)
}

// AnswerHandover gives a sitting member the pledge of one that is new, or has moved.
func (k *Keeper) AnswerHandover(ctx context.Context, req *message.RawRequest) message.Reply {
	var signed control.Signed
	if err := req.Decode(&signed); err != nil {
		return k.Failed(err)
	}
	if _, listed := k.Network.Roster().MemberByKey(signed.From); !listed {
		return message.Later(time.Second, "the asker is not in the newest roster that the newcomer has")
	}
	var h state.Handover
	if err := signed.Verify(k.Network.Recipient(k.Signer.Key()), &h); err != nil {
		return k.Failed(err)
	}
	if self, _ := h.Next.MemberByKey(k.Signer.Key()); k.sitsAsListed(self) {
		return message.Decline(message.Refused, "a member that stays where it is pledges only to what its own state shows")
	}
	defer k.inProgress.Add(signed.From, -1)
	if k.inProgress.Add(signed.From, 1) > 1 {
		return k.Busy()
	}
	if err := k.tryDisk(); err != nil {
		return k.Failed(err)
	}
	pledge, err := k.pledge(ctx, &h)
	if err != nil {
		return k.Failed(err)
	}
	return message.Answer(pledge)
}

// tryDisk fails if a newcomer could save nothing. Once seated, it might then stop the council.
func (k *Keeper) tryDisk() error {
	path := filepath.Join(k.Dir, "data", "trial")
	defer os.Remove(path)
	if host.WriteFile(path, make([]byte, 1<<20), 0o600) != nil {
		return errors.New("its disk is full, or cannot be written")
	}
	return nil
}

// pledge answers a handover. Once the keys are dealt, it first tries every other member's addresses.
func (k *Keeper) pledge(ctx context.Context, h *state.Handover) (*state.Pledge, error) {
	if err := errors.Join(CheckRevision(&h.Next), k.Network.Follows(h.Next)); err != nil {
		return nil, err
	}
	pledge, err := h.Pledge(k.Network.EraID(), k.Seed)
	if err != nil || !h.Dealt {
		return pledge, err
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	var wg sync.WaitGroup
	failures := make([]error, len(h.Next.Members))
	for i, p := range h.Next.Members {
		if p.Key != k.Signer.Key() || len(h.Next.Members) == 1 { // nobody else can check a council of one
			wg.Go(func() { failures[i] = k.reach(ctx, p) })
		}
	}
	wg.Wait()
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return nil, failures[i]
	}
	return pledge, nil
}

// reach checks that a member answers at both of its addresses, under its keys.
func (k *Keeper) reach(ctx context.Context, p record.Member) error {
	if _, err := k.Members.Ask(ctx, p.Peer, &message.Ping{}); err != nil {
		return fmt.Errorf("cannot reach member %d at its address, %s", p.ID, p.Addr)
	}
	if k.Ledger.Reach(ctx, ledger.Peer{Key: ledger.Key(p.ConsensusKey), Addr: p.ConsensusAddr}) != nil {
		return fmt.Errorf("cannot reach member %d at its consensus address, %s", p.ID, p.ConsensusAddr)
	}
	return nil
}

// CheckHandover is the part of the member's health that concerns its shares, and any amendment that is stuck.
func (k *Keeper) CheckHandover() (err error) {
	id, _ := k.ID()
	k.View(func(s *state.State) {
		if approved := k.approved.Load(); approved != nil && s.AwaitsApproval(id, *approved) {
			if unheard := k.Witnesses.HoldingUp(approved); unheard != "" {
				err = metrics.Public(fmt.Sprintf(`the amendment is stuck, and roster %d stays in force: these gateways or portals do not answer: %s. `+
					`Start them, approve another in its place, or see "Add or remove a server" in the operating guide`, approved.Version-1, unheard))
				return
			}
		}
		next, awaited := s.Amendment(), s.Awaited()
		hasShares := s.HasShares(k.Seed)
		switch age := k.handover.follow(next); {
		case next != nil && age > stuckAfter:
			why := "too few of the present members deal the keys or sign. Start those that are down"
			if lacking := k.Witnesses.HoldingUp(next); s.AmendmentIsFinal() && lacking != "" {
				why = "these gateways or portals have not saved it: " + lacking + `. It can no longer be replaced. Start them, or see "Add or remove a server" in the operating guide`
			}
			if len(awaited) > 0 {
				why = "it waits for " + k.handover.describe(awaited) + ". Mend that, or approve another amendment in its place"
			}
			err = metrics.Public(fmt.Sprintf("the amendment is stuck, and roster %d stays in force: %s", next.Version-1, why))
		case (!hasShares || s.Key().Sharing() == nil) && len(awaited) > 0:
			err = metrics.Public("homes and grants wait for the council's keys to be dealt, which needs every member. It waits for " + k.handover.describe(awaited) + ": start it, or remove it by an amendment")
		case !hasShares:
			err = errors.New("this member has no share of the council's keys: if that lasts, another member cheated it, and only a change of members deals them again")
		}
	})
	return err
}

// KeysWarning says if an earlier council still has the keys that are in use, and the members cannot draw new ones. It also says if clients may be too old for those.
func (k *Keeper) KeysWarning() (err error) {
	k.View(func(s *state.State) {
		if awaited := s.Awaited(); s.DrawsKeys() && len(awaited) > 0 && k.handover.follow(s.Amendment()) > stuckAfter {
			err = metrics.Public("an earlier council has the keys that open relays' addresses, and drawing new ones needs every member. It waits for " +
				k.handover.describe(awaited) + ": start it, or remove it by an amendment")
		} else if pairs, p := s.PublicKeys(), s.Network().Params(); len(pairs) > 1 && p.MinRevision < state.FetchesKeys {
			err = metrics.Public(fmt.Sprintf("the council has new keys from %s, which older clients do not fetch. They may go for a week without a relay, "+
				"and are not told why: pass an amendment with --min-revision %d", p.Start(pairs[1].From).UTC().Format(time.RFC3339), state.FetchesKeys))
		}
	})
	return err
}
