package directory_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

func TestAReplayedDepositIsShownNoLaterCheckpoint(t *testing.T) {
	knownbug.Open(t, 1459, "the newest checkpoint")
	synctest.Test(t, func(t *testing.T) {
		seed := record.Seed{1}
		cfg := councilOfOne(t, seed)
		vault := directory.Open(cfg).Vault()
		deposit := func(height uint64) *message.RawRequest {
			return message.Encode(control.Sign(cfg.Network.EraID(), seed.Signer(), time.Now(), &control.Deposit{Height: height, Checkpoint: []byte{byte(height)}}))
		}
		seen := deposit(1)
		vault.Answer(seen)
		time.Sleep(24 * time.Hour)
		vault.Answer(deposit(2))
		var held control.Deposit
		if vault.Answer(seen).Decode(&held); string(held.Checkpoint) == "\x02" {
			t.Error("a request from yesterday reads the newest checkpoint")
		}
	})
}
