package discover

import (
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/front"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/record/recordtest"
	"example.com/hopscotch/internal/wire"
)

const home = 42

var identity = recordtest.Seed("identity")

// redeemed returns a member's answer, as it would be if the council's key were the dealer's.
func redeemed(c recordtest.Council, dealer blstest.Dealer, member uint16, h record.Home) *message.Decision {
	r := &message.Decision{Finding: message.HasHome, Home: h, Sharing: dealer.Sharing()}
	r.SealPart(c.ID(), identity.Box().Key(), dealer.Share(member).Sign(h.Name().Statement(c.ID())).Value)
	return r
}

// hastyCouncil starts a gateway to which members answer in the order of their IDs, and
// which passes on no more answers than are wanted. A nil answer is silence.
func hastyCouncil(t *testing.T, members int, answer func(recordtest.Council, uint16) *message.Decision) (_ *Runner, batches *atomic.Int32) {
	var c recordtest.Council
	batches = new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
		body, _ := io.ReadAll(in.Body)
		body, padding := front.Unpad(body)
		var post message.Post
		var batch message.Batch
		if wire.Unmarshal(body, &post) != nil || post.Kind != message.KindBatch || post.Decode(&batch) != nil {
			return
		}
		batches.Add(1)
		outcomes := make([]message.Outcome, len(batch.Parcels))
		for i, wanted := 0, batch.Want; i < len(outcomes) && wanted > 0; i++ {
			m, _ := c.Roster().MemberByKey(batch.Parcels[i].To)
			if r := answer(c, m.ID); r != nil {
				_, receipt, _ := message.Open(c.ID(), recordtest.MemberSeed(m.ID).Box(), batch.Parcel(i))
				reply := r.Reply()
				reply.Time = time.Now()
				outcomes[i] = message.Outcome{Fate: message.Answered, Reply: receipt.Seal(reply)}
				wanted--
			}
		}
		out.Write(padding.PadReply(out.Header(), wire.Marshal(new(message.Answer(batch.Deliver(outcomes))))))
	}))
	server.StartTLS()
	t.Cleanup(server.Close)
	roster := recordtest.Roster(members, time.Now())
	roster.Gateways = []record.Gateway{{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)}}
	c = recordtest.New(roster)
	h := new(host.Host)
	g := NewGateways(h, nil)
	g.Use(roster.Gateways, nil)
	t.Cleanup(g.Close)
	return New(g, c.Network, h.NewClock(), nil), batches
}

func TestAMinorityCannotSpoilAHomesKey(t *testing.T) {
	honest := func(c recordtest.Council, member uint16) *message.Decision {
		return redeemed(c, c.Dealer(), member, recordtest.Home(home))
	}
	giving := func(part func(recordtest.Council) bls.Signature) func(recordtest.Council, uint16) *message.Decision {
		return func(c recordtest.Council, member uint16) *message.Decision {
			r := honest(c, member)
			r.SealPart(c.ID(), identity.Box().Key(), part(c))
			return r
		}
	}
	for name, test := range map[string]struct {
		minority func(recordtest.Council, uint16) *message.Decision
		batches  int32
	}{
		"honest":       {honest, 1},
		"silent":       {func(recordtest.Council, uint16) *message.Decision { return nil }, 1},
		"a false part": {giving(func(c recordtest.Council) bls.Signature { return c.HomeKey(home + 1) }), 2},
		"not a point":  {giving(func(recordtest.Council) bls.Signature { return bls.Signature{1} }), 2},
		"a key of its own": {func(c recordtest.Council, member uint16) *message.Decision {
			return redeemed(c, blstest.New([32]byte{1}, 1), member, recordtest.Home(home))
		}, 2},
		"another home": {func(c recordtest.Council, member uint16) *message.Decision {
			return redeemed(c, c.Dealer(), member, recordtest.Home(home+1))
		}, 2},
	} {
		for _, members := range []int{4, 7, 16} {
			r, batches := hastyCouncil(t, members, func(c recordtest.Council, member uint16) *message.Decision {
				if int(member) < c.Roster().HonestAmong() {
					return test.minority(c, member)
				}
				return honest(c, member)
			})
			id, _, err := r.Redeem(t.Context(), wallet.Spare{Seed: identity}, nil)
			if err != nil || id.Home != recordtest.Home(home) || id.Key != (recordtest.Council{Network: r.network}).HomeKey(home) {
				t.Errorf("%s, among %d: got %+v, %v", name, members, id, err)
			}
			if got := batches.Load(); got != test.batches {
				t.Errorf("%s, among %d: it took %d round trips, want %d", name, members, got, test.batches)
			}
		}
	}
}

// BenchmarkNewHome is what a client does with the answers of five members of seven.
func BenchmarkNewHome(b *testing.B) {
	c := recordtest.New(recordtest.Roster(7, time.Now()))
	raw := c.Seat(home, 0, record.Region{}, 0, 1).Register(time.Now().Add(time.Minute))
	var answers []*message.Decision
	for _, m := range c.Roster().Members[:5] {
		answers = append(answers, redeemed(c, c.Dealer(), m.ID, recordtest.Home(home)))
	}
	r := &Runner{network: c.Network, clock: new(host.Host).NewClock()}
	for b.Loop() {
		tally := r.newHomeTally(identity)
		for i, got := range answers {
			tally.add(c.Roster().Members[i], got)
		}
		entry, _ := record.VerifyRegistration(c.Network, raw)
		if _, err := entry.Open(tally.certified.Key); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(raw)), "registration-B")
}
