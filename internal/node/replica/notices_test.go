package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/node/replica"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

var operator = standin.Seed("operator", 0).Signer()

// notice is for the relay that seated puts in a seat.
func (r *shard) notice(seat uint8, serving bool) *record.Notice {
	reg, _ := record.ParseRegistration(r.seated(r.register(0, 1), seat))
	return &record.Notice{Grant: reg.Grant, Endorsements: reg.Endorsements, Serving: serving, Since: r.now.Time}
}

func (r *shard) signedNow(seat uint8) []byte {
	return r.seated(r.register(0, uint64(r.now.Time.UnixMilli())), seat)
}

// leases reports whether replica i gives an unconfirmed relay a lease.
func (r *shard) leases(t *testing.T, i int, seat uint8, confirmed time.Time) bool {
	t.Helper()
	q := &message.Store{Registration: r.signedNow(seat), Unconfirmed: true, Asking: true, Confirmed: confirmed}
	var advice message.Stored
	reply, _ := r.replicas[i].Store(q, r.now)
	cleared := reply.Decode(&advice) == nil && advice.Newer == nil
	q.Asking = false
	if reply, _ = r.replicas[i].Store(q, r.now); cleared != (reply.Status == message.OK) {
		t.Errorf("cleared is %v, but the write got %+v", cleared, reply)
	}
	return cleared
}

// Relay 1 is a home's first, and 2 its successor. A minute passes after each step, and ten at a dot. A digit registers.
// A and B are notices that they serve, and a and b that they have ended. At ! the writer hears from the council that it serves.
func TestNoticesKeepOutOnlyARelayThatIsOutOfService(t *testing.T) {
	for _, test := range []struct {
		before string
		writer uint8
		taken  bool
	}{
		{"A", 1, true}, {"a", 1, false}, {"B", 1, false}, {"1B", 1, false}, {"1.aB", 1, false}, {"aB", 2, true},
		{"1a", 1, false}, {"!1a", 1, true}, // The second still holds its grant, and has no successor.
		{"aA", 1, true}, {"a!", 1, true}, {"!aB", 1, false}, // It was taken back, or the report came too late.
		{"aBbA", 1, true}, {"aBbA", 2, false}, {"aB2.bA", 2, false}, // It was put back in service.
		{"aB2", 1, false}, {"aB2.", 1, true}, // The successor has gone too.
		{"BA", 2, true}, {"B2A", 2, true}, // The first relay's operator lies.
	} {
		r := newShard(t)
		var confirmed time.Time
		for _, step := range test.before {
			switch step {
			case '.':
				r.wait(r.params.Lease)
			case '!':
				confirmed = r.now.Time
			case 'A', 'B':
				r.store(0, r.notice(uint8(step-'A'+1), true).Sign(r.Network.ID(), operator))
			case 'a', 'b':
				r.store(0, r.notice(uint8(step-'a'+1), false).Sign(r.Network.ID(), operator))
			default:
				r.store(0, r.signedNow(uint8(step-'0')))
			}
			r.wait(time.Minute)
		}
		if r.leases(t, 0, test.writer, confirmed) != test.taken {
			t.Errorf("%+v: it went the other way", test)
		}
	}
}

func TestFalseNoticesAreDeclined(t *testing.T) {
	r := newShard(t)
	early, unendorsed := r.notice(2, true), r.notice(2, true)
	early.Since = early.Since.Add(time.Hour)
	unendorsed.Grant.Term++
	for name, raw := range map[string][]byte{
		"a stranger's":      r.notice(2, true).Sign(r.Network.ID(), record.NewSeed().Signer()),
		"dated ahead":       early.Sign(r.Network.ID(), operator),
		"not granted":       unendorsed.Sign(r.Network.ID(), operator),
		"a private relay's": r.notice(0, true).Sign(r.Network.ID(), operator),
		"cut short":         r.notice(2, true).Sign(r.Network.ID(), operator)[:100],
	} {
		if reply, _ := r.store(0, raw); reply.Status == message.OK {
			t.Errorf("%s: acknowledged", name)
		}
	}
	if !r.leases(t, 0, 1, time.Time{}) {
		t.Error("the first relay was kept out")
	}
}

func TestANoticeOutlastsRestartsAndLostDisks(t *testing.T) {
	r := newShard(t)
	if _, mark := r.store(0, r.notice(1, false).Sign(r.Network.ID(), operator)); r.replicas[0].Saved(mark) {
		t.Error("it may be acknowledged before it is written")
	}
	disk := r.replicas[0].Unsaved()
	r.replicas[0].Wrote(disk, nil)
	if r.store(0, r.register(1, 1)); r.replicas[0].Unsaved().Notices != nil {
		t.Error("it is written again with each registration")
	}
	for i := range everyone {
		r.restart(i)
	}
	r.replicas[0].Restore(append(disk.Items, disk.Notices...), r.now)
	r.wait(2*r.params.Lease + replica.Hold)
	for range everyone {
		r.meet()
	}
	r.restart(0)
	r.meet()
	for i := range everyone {
		if r.leases(t, i, 1, time.Time{}) || !r.leases(t, i, 2, time.Time{}) {
			t.Errorf("replica %d does not go by the notice", i)
		}
	}
}

// Bug 4368. The five that saved it lose their disks together, or all eight in turn, long before its epoch opens.
func TestANoticeForAFarEpochOutlastsTheDisksThatSavedIt(t *testing.T) {
	for name, between := range map[string]time.Duration{"together": 0, "in turn": 2 * replica.FarRepairGap} {
		r := newShard(t)
		notice := r.notice(1, false)
		r.now.Time = r.params.Start(0)
		notice.Since = r.now.Time
		for _, i := range everyone[:majority] {
			if reply, _ := r.store(i, notice.Sign(r.Network.ID(), operator)); reply.Status != message.OK {
				t.Fatal(reply)
			}
		}
		r.repair(4*replica.FarRepairGap, everyone...)
		lost := everyone[:majority]
		if between > 0 {
			lost = everyone
		}
		for _, i := range lost {
			r.restart(i)
			r.repair(between, everyone...)
		}
		r.wait(r.params.Start(1).Sub(r.now.Time))
		r.repair(time.Minute, everyone...)
		for i := range everyone {
			if r.leases(t, i, 1, time.Time{}) {
				t.Errorf("%s: replica %d gives the replaced relay a lease", name, i)
			}
		}
	}
}
