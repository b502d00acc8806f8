package wallet_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message/ticket"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

func example() *wallet.Wallet {
	c := recordtest.New(recordtest.Roster(1, time.UnixMilli(1_800_000_000_000)))
	return &wallet.Wallet{
		Rosters:  c.Rosters(0),
		Gateways: []string{"https://gateway.example/"},
		Identity: &wallet.Identity{Key: c.HomeKey(1)},
		Spares:   []wallet.Spare{{}},
		Puzzle:   &wallet.Puzzle{Progress: []byte{1}},
		Paths:    wallet.Paths{Relays: []wallet.Relay{{Contact: c.Seat(1, 0, record.Region{}, 0, 1).Contact}}, Unserved: wallet.Unserved{AtAll: time.Second}},
	}
}

func TestDamageIsNoticed(t *testing.T) {
	b := example().Encode()
	if w, err := wallet.Decode(b); err != nil || !bytes.Equal(w.Encode(), b) {
		t.Fatalf("does not read back: %v", err)
	}
	for i := 1; i < len(b); i++ {
		b[i] ^= 1
		_, flipped := wallet.Decode(b)
		b[i] ^= 1
		if _, cut := wallet.Decode(b[:i]); !errors.Is(flipped, wallet.ErrDamaged) || !errors.Is(cut, wallet.ErrDamaged) {
			t.Fatalf("at byte %d: got %v and %v", i, flipped, cut)
		}
	}
}

func TestARelaysRoundTripAndOpenerAreKept(t *testing.T) {
	w := example()
	w.Relays[0].RTT, w.Relays[0].Opener = time.Second, record.Seed{1}
	got, err := wallet.Decode(w.Encode())
	if err != nil || got.Relays[0].RTT != time.Second || got.Relays[0].Opener != w.Relays[0].Opener {
		t.Errorf("it does not read back: %v", err)
	}
}

func TestTicketsAreKeptAndAWalletFromBeforeThemOpens(t *testing.T) {
	w := example()
	before := wire.Marshal(w)
	w.Armed = []wallet.Armed{{Tickets: ticket.Set{{Key: record.Seed{1}}}}}
	if got, err := wallet.Decode(w.Encode()); err != nil || !reflect.DeepEqual(got.Armed, w.Armed) {
		t.Errorf("the tickets do not read back: %v", err)
	}
	old := new(wallet.Wallet)
	const since = 1 + 4 + 1 + 8 + 32 + 3 // bytes: an empty list, HashMicros, Thinned, one relay's RTT and Opener, and no Receipt, later keys or Countersigned
	if err := wire.Unmarshal(before[:len(before)-since], old); err != nil || !bytes.Equal(wire.Marshal(old), before) {
		t.Errorf("one that ends before their list does not open whole: %v", err)
	}
}

func TestAHomesLastKeysAreKeptBesideItsFirst(t *testing.T) {
	w := example()
	for _, key := range []byte{1, 2, 1, 3, 4} {
		w.Identity = w.Identity.WithKey(record.HomeKey{key})
	}
	want := []record.HomeKey{{4}, {3}, {2}, example().Identity.Key}
	w.UsePrivate(new(record.PrivateLink))
	got, err := wallet.Decode(w.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if got.UsePrivate(nil); !reflect.DeepEqual(got.Identity.Keys(), want) || len(got.Relays) == 0 {
		t.Errorf("it has the keys %x, and %d relays", got.Identity.Keys(), len(got.Relays))
	}
}

func FuzzDecode(f *testing.F) { wiretest.Fuzz(f, example()) }

// While the gateways are blocked, a relay that is forgotten cannot be found again.
func TestTryingALinkKeepsRelays(t *testing.T) {
	c := recordtest.New(recordtest.Roster(1, time.UnixMilli(1_800_000_000_000)))
	links := map[rune]*record.PrivateLink{'a': {Key: c.HomeKey(2)}, 'b': {Key: c.HomeKey(3)}}
	// 'o' is the ordinary link. The client begins with its own relay, and only 'a' finds one later.
	for _, uses := range []string{"oo", "bo", "abo", "aoa", "aba", "aboba", "aoboao"} {
		w, found := example(), map[rune]bool{'o': true}
		relay := w.Relays[0]
		w.Relays[0].Key[0] = 'o'
		for i, use := range uses {
			w.UsePrivate(links[use])
			if knows := len(w.Relays) > 0; knows != found[use] || knows && w.Relays[0].Key[0] != byte(use) {
				t.Errorf("after %q it knows %d relays, or another link's", uses[:i+1], len(w.Relays))
			}
			if use == 'a' {
				relay.Key[0], found[use] = 'a', true
				w.Relays = []wallet.Relay{relay}
			}
			var err error
			if w, err = wallet.Decode(w.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	}
}
