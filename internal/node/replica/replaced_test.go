package replica_test

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

// seated moves a registration of home 0 to another seat, whose term is its number.
func (r *shard) seated(raw []byte, seat uint8) []byte {
	reg, _ := record.ParseRegistration(raw)
	signer := standin.Seed("successor", int(seat)).Signer()
	reg.Grant.Operator = operator.Key()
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
		var advice message.Stored
		asking := &message.Store{Registration: r.seated(r.register(0, 10), test.writer), Asking: true}
		if reply, _ := r.replicas[0].Store(asking, r.now); (reply.Decode(&advice) == nil) != test.taken || advice.Newer != nil {
			t.Errorf("%+v: it was advised otherwise", test)
		}
		if send(r.register(0, 10)) != test.taken {
			t.Errorf("%+v: it went the other way", test)
		}
		if !send(r.Withdraw(0, 11, 1)) {
			t.Errorf("%+v: it may not withdraw", test)
		}
	}
}

func TestAReplicaThatIsCatchingUpClearsNoRelay(t *testing.T) {
	r := newShard(t)
	r.restart(0)
	if reply, _ := r.replicas[0].Store(&message.Store{Registration: r.register(0, 1), Asking: true}, r.now); reply.Status != message.Retry {
		t.Errorf("it said %+v", reply)
	}
}
