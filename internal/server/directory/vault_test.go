package directory_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

func TestAVaultKeepsItsNameAndOnlyItsOwnNetworksDeposits(t *testing.T) {
	restartAndLeave := func(cfg directory.Config, seed record.Seed, height uint64) (held control.HeldDeposit) {
		request := control.Sign(cfg.Network.EraID(), seed.Signer(), time.Now(), &control.Deposit{Height: height})
		if err := directory.Open(cfg).Vault().Answer(message.Encode(request)).Decode(&held); err != nil {
			t.Fatal(err)
		}
		return held
	}
	first, second := record.Seed{1}, record.Seed{2}
	old, refounded := councilOfOne(t, first), councilOfOne(t, second)
	refounded.Dir = old.Dir
	os.WriteFile(filepath.Join(old.Dir, "deposit-1"), wire.Marshal(&control.Deposit{Height: 8}), 0o600)
	if held := restartAndLeave(old, first, 1); held.Height != 8 {
		t.Errorf("a file that names no network was lost: %+v", held)
	}
	if a, b := restartAndLeave(old, first, 9), restartAndLeave(old, first, 1); b.Height != 9 || a.Vault != b.Vault || a.Vault == (control.VaultName{}) {
		t.Errorf("before a restart %+v, and after it %+v", a, b)
	}
	if held := restartAndLeave(refounded, second, 1); held.Height != 1 {
		t.Errorf("the new network is shown the old one's deposit: %+v", held)
	}
}
