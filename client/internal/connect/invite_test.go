package connect_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

func (w *world) openInvited(i record.Invitation, d *disk) *connect.Client {
	return w.openConfig(connect.Config{Link: &i.Link, Invitation: &i, PuzzleCap: 1}, d, 0)
}

func TestAnInvitationGetsABlockedClientAnotherHome(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	stranded := w.restarted()
	saved, _ := wallet.Decode(stranded.saved)
	saved.Spares = nil
	stranded.saved = saved.Encode()
	invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = true })
	w.dial(w.openInvited(invitation, stranded))
}

func TestAVoucherThatStaysOnTheDiskIsNotGivenAway(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(&disk{err: errors.New("the disk is full")}, 0)
	if _, err := s.Invite(w.context(), 1); err == nil || s.Status().Spares == 0 {
		t.Fatalf("got %v, and %+v", err, s.Status())
	}
}

func TestAForgedInvitationIsNotCalledUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	seed := record.NewSeed()
	forged := record.Voucher{Key: seed.Signer().Key(), Epoch: worldEpoch, Effort: w.council.Params().ClientEffort}
	s := w.openInvited(record.Invitation{Link: w.council.Link(), Seed: seed, Voucher: forged}, new(disk))
	go s.Connect(w.context())
	w.eventually("a warning", func() bool { return s.Status().Invitation == connect.InvitationInvalid })
}

// It would take longer to solve, and buy the same home as the rung below.
func TestAnEffortBetweenRungsIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s := w.open(new(disk), 0)
	for _, effort := range []int{3, 100, 257} {
		if _, err := s.Invite(w.context(), effort); err == nil || !strings.Contains(err.Error(), "1, 16, 64 or 256") {
			t.Errorf("effort %d: got %v", effort, err)
		}
	}
}

// Members do not refuse a voucher from an era that they have not heard of: they ask for patience.
func TestAnInvitationFromAnInventedEraStrandsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
		var q message.HomeRequest
		if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil && q.Voucher.Era > 0 {
			return message.Later(time.Second, "this member has not heard of that era")
		}
		return reply
	}
	seed, link := record.NewSeed(), w.council.Link()
	forged := record.Voucher{Key: seed.Signer().Key(), Epoch: 1 << 30, Era: 9, Effort: w.council.Params().ClientEffort}
	s := w.openConfig(connect.Config{Link: &link, Invitation: &record.Invitation{Link: link, Seed: seed, Voucher: forged}}, new(disk), 0)
	w.dial(s)
	if got := s.Status().Invitation; got != connect.InvitationInvalid {
		t.Errorf("the user was told %q", got)
	}
}

// solvingCostlyInvitation returns a client with no spare, once it has begun the hardest puzzle for a
// friend. It also returns a function that gives that up, and one that fails if it was solved instead.
func (w *world) solvingCostlyInvitation(blocked bool) (s *connect.Client, giveUp, wantUnsolved func()) {
	d := w.restarted()
	saved, _ := wallet.Decode(d.saved)
	saved.Spares, saved.SpareDue = nil, time.Now().Add(time.Hour)
	d.saved = saved.Encode()
	w.with(func() { w.blocked[w.relays[1][0].Contact.Addr.String()] = blocked })
	var hashes atomic.Int64
	s = w.openConfig(connect.Config{Pace: func(context.Context) error {
		hashes.Add(1)
		time.Sleep(20 * time.Millisecond)
		return nil
	}}, d, 0)
	ctx, giveUp := context.WithCancel(w.context())
	go s.Invite(ctx, 256)
	w.eventually("the puzzle", func() bool { return hashes.Load() > 0 })
	return s, giveUp, func() {
		if usual := int64(256 * puzzle.Searches * puzzle.Cheap.Effort); hashes.Load() > usual/3 {
			w.t.Errorf("it took %d hashes, and the friend's puzzle usually takes %d", hashes.Load(), usual)
		}
	}
}

func TestABlockedInviterDoesNotWaitForTheFriendsPuzzle(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, _, wantUnsolved := w.solvingCostlyInvitation(true)
	w.dial(s)
	wantUnsolved()
}

func TestAnInvitationThatIsGivenUpEndsItsPuzzle(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	s, giveUp, wantUnsolved := w.solvingCostlyInvitation(false)
	giveUp()
	if _, err := s.Invite(w.context(), 1); err != nil {
		t.Fatal(err)
	}
	wantUnsolved()
}

// answerCheckIns has members say Unknown, as real ones do, to the check-in of a key that has no home.
func (w *world) answerCheckIns() {
	known := maps.Clone(w.homes)
	w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
		var q message.HomeRequest
		if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher == nil && known[q.Identity] == 0 {
			delete(w.homes, q.Identity)
			return message.Decline(message.Unknown, "")
		}
		return reply
	}
}

// Whatever the council says now, an offer or an invitation may be on its way there.
func TestASpareFromAnEarlierRunIsKept(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	d := w.withOneSpare()
	before, _ := wallet.Decode(d.saved)
	w.with(w.answerCheckIns)
	s := w.open(d, 0)
	invitation, err := s.Invite(w.context(), 1)
	s.Close()
	after, _ := wallet.Decode(d.saved)
	old := before.Spares[0].Seed
	kept := after.Identity.Seed == old || slices.ContainsFunc(after.Spares, func(s wallet.Spare) bool { return s.Seed == old })
	if err != nil || invitation.Seed == old || !kept {
		t.Errorf("it was given or lost, or: %v", err)
	}
}

// The council need only confirm its roster. It signs no other voucher here, so the spare must do.
func TestASpareFromThisRunIsGivenWithNoNewPuzzle(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t)
	d := w.restarted()
	d.edit(t, func(saved *wallet.Wallet) { saved.SpareDue = time.Time{} })
	s := w.open(d, 0)
	w.dial(s)
	w.eventually("a spare", func() bool { return s.Status().Spares == 1 })
	var earned []record.Voucher
	w.with(func() {
		earned = slices.Clone(w.vouched)
		w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
			if req.Kind == message.KindVouch {
				return message.Later(time.Hour, "")
			}
			return reply
		}
	})
	invitation, err := s.Invite(w.context(), 1)
	if err != nil || !slices.ContainsFunc(earned, func(v record.Voucher) bool { return v.Key == invitation.Voucher.Key }) {
		t.Errorf("the spare was not given: %v", err)
	}
}

// A copy of the wallet may have finished the same puzzle.
func TestAnEarlierRunsPuzzleIsNotSolvedForAFriend(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	d := w.withOneSpare()
	var begun wallet.Spare
	d.edit(t, func(saved *wallet.Wallet) {
		begun = wallet.Spare{Seed: record.NewSeed(), Voucher: record.Voucher{Epoch: worldEpoch, Effort: puzzle.Cheap.Effort}}
		begun.Voucher.Key = begun.Seed.Signer().Key()
		saved.Puzzle, saved.SpareDue = &wallet.Puzzle{Spare: begun, Beacon: w.table.Header().Beacon}, time.Now().Add(time.Hour)
	})
	if _, err := w.open(d, 0).Invite(w.context(), 1); err != nil {
		t.Fatal(err)
	}
	w.with(func() {
		if slices.ContainsFunc(w.vouched, func(v record.Voucher) bool { return v.Key == begun.Voucher.Key }) {
			t.Error("the friend waited for it")
		}
	})
}

func TestACopiedWalletDoesNotGiveAVoucherThatAFriendHasUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	d := w.withOneSpare()
	saved, _ := wallet.Decode(d.saved)
	w.with(func() {
		w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
			var q message.HomeRequest
			if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Identity == saved.Spares[0].Voucher.Key {
				return message.Worthless("")
			}
			return reply
		}
	})
	if invitation, err := w.open(d, 0).Invite(w.context(), 1); err != nil || invitation.Seed == saved.Spares[0].Seed {
		t.Errorf("it was given again, or: %v", err)
	}
}

// The council may spend it later.
func TestAVoucherThatHasBeenOfferedIsNotGiven(t *testing.T) {
	t.Parallel()
	w, offered := newWorld(t), map[record.Key]bool{}
	w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
		var q message.HomeRequest
		if req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil {
			offered[q.Voucher.Key] = true
			return message.Later(time.Second, "")
		}
		return reply
	}
	s := w.open(new(disk), 0)
	go s.Connect(w.context())
	var first map[record.Key]bool
	w.eventually("an offer", func() bool {
		w.with(func() { first = maps.Clone(offered) })
		return len(first) > 0
	})
	ctx, cancel := context.WithTimeout(w.context(), 3*time.Second)
	defer cancel()
	if invitation, _ := s.Invite(ctx, 1); first[invitation.Voucher.Key] {
		t.Error("it was given")
	}
}

func TestAnInvitationSurvivesACrashBeforeItIsShown(t *testing.T) {
	t.Parallel()
	w, d := newWorld(t), new(disk)
	s := w.open(d, 0)
	made, err := s.Invite(w.context(), 1)
	b, _ := d.Load()
	if again := w.open(&disk{saved: b}, 0).LastInvitation(); err != nil || again == nil || again.String() != made.String() {
		t.Errorf("got %v, and then %v", err, again)
	}
}

func TestAnInvitationIsUsedOnceThereIsRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	d := &disk{err: errors.New("the disk is full")}
	s := w.openInvited(invitation, d)
	go s.Connect(w.context())
	w.eventually("a warning", func() bool { return s.Status().SaveError != "" })
	d.Lock()
	d.err = nil
	d.Unlock()
	w.dial(s)
}

func TestAnInvitationFromAfterARestoreIsGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	stranded := w.restarted()
	w.with(func() {
		next := *w.council.Roster()
		next.Version, next.Era = 1, 1
		next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
		if err := w.council.Extend(next); err != nil {
			t.Error(err)
		}
	})
	invitation, err := w.open(new(disk), 0).Invite(w.context(), 1)
	if err != nil {
		t.Fatal(err)
	}
	s := w.openInvited(invitation, stranded)
	w.dial(s)
	if got := s.Status().Invitation; got != "" {
		t.Errorf("the user was told %q", got)
	}
}
