package wallet_test

import (
	"bytes"
	"os"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
)

// Commit 2c2c532b wrote the file. Both its sets of paths have a former relay.
func TestAWalletOfFormat1OpensWhole(t *testing.T) {
	want := example()
	want.Unserved, want.Failures = wallet.Unserved{}, want.Failures.Left(2, false, time.UnixMilli(1_800_000_000_000))
	want.Spares = []wallet.Spare{{Seed: record.Seed{1}}}
	want.NoteInvitation(record.Key{3})
	want.AddSpare(wallet.Spare{Seed: record.Seed{2}, Voucher: record.Voucher{Key: record.Key{3}}, Given: &record.Seed{4}})
	want.InvitedBefore, want.Friend = []record.Key{{5}}, wallet.Shelved{Of: record.Hash{6}, Paths: want.Paths}

	old, _ := os.ReadFile("testdata/format-1")
	got, err := wallet.Decode(old)
	if err != nil || len(got.Rosters) != 1 {
		t.Fatalf("got %+v, %v", got, err)
	}
	want.Rosters, want.Identity.Key = got.Rosters, got.Identity.Key // These follow from the test's network, which has changed since.
	if !bytes.Equal(got.Encode(), want.Encode()) || got.Identity.Key == (record.HomeKey{}) {
		t.Errorf("got %+v", got)
	}
}
