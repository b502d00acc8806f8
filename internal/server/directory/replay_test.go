package directory_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

func TestAReplayedDepositIsShownNoLaterCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seed, box, newest := record.Seed{1}, record.Seed{2}.Box(), []byte("the newest checkpoint")
		cfg := councilOfOne(t, seed)
		vault := directory.Open(cfg).Vault()
		sign := func(r message.Request) *message.RawRequest {
			return message.Encode(control.Sign(cfg.Network.EraID(), seed.Signer(), time.Now(), r))
		}
		first := control.Deposit{Height: 1, Checkpoint: []byte{1}}
		seen := []*message.RawRequest{sign(&first), sign(&control.SealedDeposit{Deposit: first, ReplyTo: box.Key()})}
		time.Sleep(24 * time.Hour)
		// The second is an older program's, and is answered as an older gateway would.
		for _, r := range []message.Request{&control.SealedDeposit{Deposit: control.Deposit{Height: 2, Checkpoint: newest}, ReplyTo: box.Key()}, &first} {
			var answer control.SealedHeld
			vault.Answer(sign(r)).Decode(&answer)
			if held, err := answer.Open(cfg.Network.ID(), box); !bytes.Equal(held.Checkpoint, newest) {
				t.Fatalf("the member cannot read the answer to its %T: %v", r, err)
			}
		}
		for _, vault := range []*directory.Vault{vault, directory.Open(cfg).Vault()} {
			for i, request := range seen {
				if bytes.Contains(vault.Answer(request).Body, newest) {
					t.Errorf("yesterday's request %d reads the newest checkpoint", i)
				}
			}
		}
	})
}
