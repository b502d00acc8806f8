package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

// seated moves a registration of home 0 to another seat, whose term is its number.
func (r *shard) seated(raw []byte, seat uint8) []byte {
	reg, _ := record.ParseRegistration(raw)
	signer := standin.Seed("successor", int(seat)).Signer()
	reg.Grant.Seat, reg.Grant.Term, reg.Grant.Relay, reg.Endorsements = seat, uint32(seat), signer.Key(), nil
	for i, m := range r.Network.Roster().Members {
		reg.Endorsements = append(reg.Endorsements, reg.Grant.Endorse(r.Network.ID(), m.ID, standin.Seed("council", i).Signer()))
	}
	return reg.Sign(r.Network.ID(), signer)
}

// Relay 1 is a home's first, and 2 its successor. A minute passes after each step, and ten at a dot.
// A digit registers with the council's confirmation, and a letter withdraws: a for 1, and b for 2.
func TestAnUnconfirmedWriteNeverJoinsTheRelayThatTookOver(t *testing.T) {
	for _, test := range []struct {
		before string
		writer uint8
		taken  bool
	}{
		{"", 1, true}, {"1", 1, true}, {"1", 2, true}, {"12", 2, true},
		{"12", 1, false}, {"2", 1, false}, {"1a2", 1, false}, {"1.2", 1, false},
		{"121", 1, true}, {"121", 2, false}, // The first was put back in service.
		{"12b", 1, true}, {"12.", 1, true}, // The successor has gone too.
	} {
		r := newShard(t)
		for i, step := range test.before {
			var raw []byte
			switch step {
			case '.':
				r.wait(r.params.Lease)
				continue
			case 'a', 'b':
				raw = r.seated(r.Withdraw(0, uint64(i+1), 1), uint8(step-'a'+1))
			default:
				raw = r.seated(r.register(0, uint64(i+1)), uint8(step-'0'))
			}
			if reply, _ := r.store(0, raw); reply.Status != message.OK {
				t.Fatalf("%+v: step %d: %+v", test, i, reply)
			}
			r.wait(time.Minute)
		}
		send := func(raw []byte) bool {
			reply, _ := r.replicas[0].Store(&message.Store{Registration: r.seated(raw, test.writer), Unconfirmed: true}, r.now)
			return reply.Status == message.OK
		}
		if send(r.register(0, 10)) != test.taken {
			t.Errorf("%+v: it went the other way", test)
		}
		if !send(r.Withdraw(0, 11, 1)) {
			t.Errorf("%+v: it may not withdraw", test)
		}
	}
}

// What is left of bug 168. The last replica missed the successor, or is hostile and acts as if it had.
func TestBugOneReplicaSpreadsAReplacedRelaysLease(t *testing.T) {
	knownbug.Open(t, 181)
	r := newShard(t)
	for i := range 6 {
		r.store(i, r.seated(r.register(0, 1), 2))
	}
	for _, each := range r.replicas {
		each.Store(&message.Store{Registration: r.seated(r.register(0, 1), 1), Unconfirmed: true}, r.now)
	}
	for range 4 { // Repair goes to one peer at a time.
		r.meet()
	}
	if records, _ := r.lookup(0, 0); len(records) > 1 {
		t.Error("the home has two working relays")
	}
}
