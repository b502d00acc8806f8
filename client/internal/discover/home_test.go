package discover

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

const home = 42

var identity = recordtest.Seed("identity")

// redeemed returns a member's answer, as it would be if the council's key were the dealer's.
func redeemed(c recordtest.Council, dealer blstest.Dealer, member uint16, h record.Home) *message.Decision {
	r := &message.Decision{Result: message.HasHome, Home: h, Sharing: dealer.Sharing()}
	r.SealPart(c.ID(), identity.Box().Key(), dealer.Share(member).Sign(h.Name().Statement(c.ID())).Value)
	return r
}

// A world is a council behind some gateways. Its members answer in the order of their IDs,
// and its gateways pass on no more answers than are wanted.
type world struct {
	ahead time.Duration // of the servers' clocks
	recordtest.Council
	client *Client
	table  *placement.Table
	// answer gives a member's answer. Nil is silence.
	answer func(c recordtest.Council, member uint16) *message.Decision
	// reply, if not nil, answers in its place.
	reply func(*message.RawRequest) message.Reply
	// deniers is how many of the first members say that they know no such identity.
	deniers uint16
	// tamper, if not nil, is what the nth gateway to be sent a batch does with the replies.
	tamper func(nth int, outcomes []message.Outcome)

	askedOfMute atomic.Int32 // see serveReplicas
	batches     atomic.Int32 // for the council
	used        atomic.Int32 // gateways that have been sent one
}

func honest(c recordtest.Council, member uint16) *message.Decision {
	return redeemed(c, c.Dealer(), member, recordtest.Home(home))
}

func newWorld(t *testing.T, members, gateways int) *world {
	return newWorldOf(t, members, gateways, new(host.Host), httptest.NewTLSServer)
}

// newWorldInMemory is newWorld for synctest's clock, by which no gateway is late unless the test makes it so.
func newWorldInMemory(t *testing.T, members, gateways int) *world {
	network, made := memnet.New(time.Millisecond), 0
	return newWorldOf(t, members, gateways, network.Host("10.1.0.1"), func(handler http.Handler) *httptest.Server {
		made++
		ip := fmt.Sprint("10.2.0.", made)
		ln, err := network.Host(ip).Listen(ip + ":443")
		if err != nil {
			t.Fatal(err)
		}
		server := &httptest.Server{Listener: ln, Config: &http.Server{Handler: handler}}
		server.StartTLS()
		return server
	})
}

func newWorldOf(t *testing.T, members, gateways int, h *host.Host, serve func(http.Handler) *httptest.Server) *world {
	w := &world{answer: honest}
	roster := recordtest.Roster(members, time.Now().Add(-time.Minute))
	roster.Gateways = nil
	for range gateways {
		nth := sync.OnceValue(func() int { return int(w.used.Add(1)) - 1 })
		server := serve(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			body, _ := io.ReadAll(in.Body)
			body, padding := gatewayhttp.Unpad(body)
			reply := message.Answer(w.serve(body, nth))
			if w.ahead != 0 {
				reply.Time = time.Now().Add(w.ahead)
			}
			out.Write(padding.PadReply(out.Header(), wire.Marshal(&reply)))
		}))
		t.Cleanup(server.Close)
		roster.Gateways = append(roster.Gateways, record.Gateway{URL: server.URL, Pin: sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)})
	}
	w.Council = recordtest.New(roster)
	w.table = w.Table(0, record.Replicas)
	w.client = New(Config{Host: h, Clock: h.NewClock(), Network: w.Network})
	t.Cleanup(w.client.Close)
	return w
}

func (w *world) serve(body []byte, nth func() int) wire.Coder {
	var req message.RawRequest
	var batch message.Batch
	if wire.Unmarshal(body, &req); req.Kind == message.KindShard {
		proof, _ := w.table.Proof(0)
		return &proof
	} else if req.Kind != message.KindBatch || req.Decode(&batch) != nil {
		return &message.Update{Headers: []keyspace.Header{w.table.Header()}}
	}
	if _, isNode := w.table.Node(batch.SealedRequests[0].To); isNode {
		return w.serveReplicas(&batch)
	}
	w.batches.Add(1)
	outcomes := make([]message.Outcome, len(batch.SealedRequests))
	for i, wanted := 0, batch.Want; i < len(outcomes) && wanted > 0; i++ {
		m, _ := w.Roster().MemberByKey(batch.SealedRequests[i].To)
		if r := w.answer(w.Council, m.ID); r != nil {
			req, replyKey, _ := recipient.Open(w.ID(), recordtest.MemberSeed(m.ID).Box(), batch.SealedRequest(i))
			reply := r.Reply()
			if w.reply != nil {
				reply = w.reply(req)
			} else if m.ID <= w.deniers {
				reply = message.Decline(message.Unknown, "")
			}
			reply.Time = time.Now().Add(w.ahead)
			outcomes[i] = message.Outcome{Delivery: message.Answered, Reply: replyKey.Seal(reply)}
			wanted--
		}
	}
	if w.tamper != nil {
		w.tamper(nth(), outcomes)
	}
	return recipient.Gather(&batch, outcomes)
}

func (w *world) redeem(t *testing.T) (Answer, error) {
	return w.client.RequestHome(t.Context(), HomeRequest{Offer: &wallet.Spare{Seed: identity}})
}

func TestAGatewayCannotStretchALease(t *testing.T) {
	t.Parallel()
	for lease, relays := range map[time.Duration]int{time.Second: 0, 5 * time.Minute: 1} {
		w := newWorld(t, 7, 1)
		epoch, _ := w.table.Header().Verify(w.Network)
		registration := w.Seat(home, 0, epoch.RegionSecret(recordtest.Home(home).Secret).Region(), 0, 1).Register(time.Now().Add(lease))
		w.answer = func(c recordtest.Council, member uint16) *message.Decision {
			r := honest(c, member)
			r.Records = [][]byte{registration}
			return r
		}
		w.tamper = func(int, []message.Outcome) { time.Sleep(time.Second) }
		if answer, err := w.redeem(t); err != nil || len(answer.Relays) != relays {
			t.Errorf("a lease of %v, held for a second, gave %d relays and %v", lease, len(answer.Relays), err)
		}
	}
}

func TestASlowCouncilIsWaitedFor(t *testing.T) {
	tier.Timed(t)
	t.Parallel()
	w := newWorld(t, 7, 2)
	w.tamper = func(int, []message.Outcome) { time.Sleep(7 * time.Second) }
	if _, err := w.redeem(t); err != nil || w.batches.Load() != 2 {
		t.Errorf("%d batches through two gateways, and %v", w.batches.Load(), err)
	}
}

func TestABusyCouncilIsAskedTwice(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorldInMemory(t, 7, 4)
		w.tamper = func(_ int, outcomes []message.Outcome) {
			for i := range outcomes {
				outcomes[i] = message.Outcome{Delivery: message.Busy, RetryAfter: 3 * time.Second}
			}
		}
		// Each is connected already, so that none is tried for being late.
		for _, p := range w.client.gateways.pathsTo(schedule.Usual, false) {
			p.Connect(t.Context())
		}
		_, err := w.redeem(t)
		if retry, ok := errors.AsType[*RetryError](err); !ok || retry.After != 3*time.Second || w.batches.Load() != schedule.MaxBusy {
			t.Errorf("%d batches, and %v", w.batches.Load(), err)
		}
	})
}

func TestHostileGatewaysCannotHoldAClient(t *testing.T) {
	t.Parallel()
	const gateways = 6
	for name, spoil := range map[string]func([]message.Outcome){
		"omit all":         func(o []message.Outcome) { clear(o) },
		"omit all but one": func(o []message.Outcome) { clear(o[1:]) },
		"say busy":         func(o []message.Outcome) { clear(o); o[0].Delivery = message.Busy },
	} {
		w := newWorld(t, 7, gateways)
		w.tamper = func(nth int, outcomes []message.Outcome) {
			if nth < gateways-1 {
				spoil(outcomes)
			}
		}
		_, err := w.redeem(t)
		for calls := 1; err != nil && calls < gateways; calls++ {
			_, err = w.redeem(t)
		}
		if err != nil {
			t.Errorf("%s: the one honest gateway was never used: %v", name, err)
		}
	}
}

// The client knows a council of 4, which has since grown to 7. Three parts are a threshold
// by its roster, but make no key. The caller would replace its identity with what is returned.
func TestACouncilThatHasGrownGivesARetry(t *testing.T) {
	t.Parallel()
	for name, req := range map[string]HomeRequest{
		"a move":     {Offer: &wallet.Spare{Seed: identity}},
		"a check-in": {Identity: &wallet.Identity{Seed: identity}},
	} {
		w := newWorld(t, 4, 1)
		w.answer = func(c recordtest.Council, member uint16) *message.Decision {
			return redeemed(c, blstest.New(recordtest.Seed("shared key"), 5), member, recordtest.Home(home))
		}
		answer, err := w.client.RequestHome(t.Context(), req)
		if _, retry := errors.AsType[*RetryError](err); !retry {
			t.Errorf("%s: got the identity %v, and the error %v", name, answer.Identity, err)
		}
	}
}

func TestAMinorityCannotSpoilAHomesKey(t *testing.T) {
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
			w := newWorld(t, members, 1)
			w.answer = func(c recordtest.Council, member uint16) *message.Decision {
				if int(member) < c.Roster().HonestAmong() {
					return test.minority(c, member)
				}
				return honest(c, member)
			}
			answer, err := w.redeem(t)
			id := answer.Identity
			if err != nil || id.Home != recordtest.Home(home) || id.Key != w.HomeKey(home) {
				t.Errorf("%s, among %d: got %+v, %v", name, members, id, err)
			}
			if got := w.batches.Load(); got != test.batches {
				t.Errorf("%s, among %d: it took %d round trips, want %d", name, members, got, test.batches)
			}
		}
	}
}

func TestARelayThatAnEarlierRunKnewOpensWithoutAPairing(t *testing.T) {
	c := recordtest.New(recordtest.Roster(4, time.Now()))
	entry, err := record.VerifyRegistration(c.Network, c.Seat(home, 0, record.Region{}, 0, 1).Register(time.Now().Add(time.Minute)))
	if err != nil {
		t.Fatal(err)
	}
	known, err := entry.Open(c.HomeKey(home))
	if err != nil {
		t.Fatal(err)
	}
	right, stale := known.Opener(), known.Opener()
	stale.Secret[0]++
	for opener, key := range map[record.Opener]record.HomeKey{right: {}, stale: c.HomeKey(home)} {
		client := New(Config{Host: new(host.Host), Network: c.Network, Openers: []record.Opener{opener}})
		defer client.Close()
		if got, _ := client.unseal(&wallet.Identity{Key: key}, []*record.Entry{entry}); len(got) != 1 || got[0].Contact() != known.Contact() {
			t.Errorf("with the right secret (%v), it opened %d", opener == right, len(got))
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
	r := &Client{network: c.Network, clock: new(host.Host).NewClock()}
	for b.Loop() {
		tally := r.newHomeTally(HomeRequest{Offer: &wallet.Spare{Seed: identity}})
		for i, got := range answers {
			tally.takeHome(c.Roster().Members[i], got)
		}
		entry, _ := record.VerifyRegistration(c.Network, raw)
		if _, err := entry.Open(tally.certified.Key); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(raw)), "registration-B")
}

// A member that is a block behind denies an identity that the rest have just confirmed. The caller would discard it.
func TestOnlyAThresholdCanDenyAnIdentity(t *testing.T) {
	t.Parallel()
	for _, deniers := range []uint16{1, 4, 5} {
		w := newWorld(t, 7, 1)
		w.deniers = deniers
		answer, err := w.client.RequestHome(t.Context(), HomeRequest{Identity: &wallet.Identity{Seed: identity}})
		if errors.Is(err, ErrUnknown) != (deniers == 5) || errors.Is(err, ErrRefused) || (answer.Identity != nil) != (deniers == 1) {
			t.Errorf("%d of 7 deny it: got %v, %v", deniers, answer.Identity, err)
		}
	}
}

func TestAMoveNamesWhatItLeaves(t *testing.T) {
	w, now, own, given := newWorld(t, 4, 1), time.Now().Truncate(time.Millisecond), record.NewSeed(), record.NewSeed()
	for _, offer := range []wallet.Spare{
		{Seed: own, Voucher: record.Voucher{Key: own.Signer().Key()}},
		{Seed: own, Voucher: record.Voucher{Key: given.Signer().Key()}, Given: &given},
	} {
		req := HomeRequest{Identity: &wallet.Identity{Seed: identity}, Offer: &offer, Relay: record.Key{1}, Reason: message.ForRoom}
		var got message.HomeRequest
		if err := wire.Unmarshal(wire.Marshal(w.client.newHomeTally(req).request(now)), &got); err != nil || got.Verify(w.ID()) != nil {
			t.Fatalf("a member refuses it: %v", err)
		}
		if m := got.Move; *got.From != identity.Signer().Key() || !m.Time.Equal(now) || m.Relay != req.Relay || m.Reason != req.Reason {
			t.Errorf("a member reads %+v, from %v", m, got.From)
		}
	}
}

func TestLiarsAloneCannotStopAMove(t *testing.T) {
	for staying, want := range map[uint16]error{2: nil, 7: ErrStay} {
		w := newWorld(t, 7, 1)
		w.answer = func(c recordtest.Council, member uint16) *message.Decision {
			if member <= staying {
				return &message.Decision{Result: message.Stay}
			}
			return honest(c, member)
		}
		if _, err := w.client.RequestHome(t.Context(), HomeRequest{Identity: new(wallet.Identity), Offer: &wallet.Spare{Seed: identity}}); err != want {
			t.Errorf("%d of 7 say to stay: got %v", staying, err)
		}
	}
}
