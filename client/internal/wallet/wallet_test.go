package wallet_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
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
		Paths:    wallet.Paths{Relays: []wallet.Relay{{Contact: c.Seat(1, 0, record.Region{}, 0, 1).Contact}}, Former: new(wallet.Relay)},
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

func FuzzDecode(f *testing.F) { wiretest.Fuzz(f, example()) }
