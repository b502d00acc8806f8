package directory_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

// councilOfOne returns what a gateway needs for a network whose only member has that seed.
func councilOfOne(t *testing.T, seed record.Seed) directory.Config {
	n, err := record.NewNetwork(record.Roster{
		Params: record.DefaultParams(time.Now()), Threshold: 1, Members: []record.Member{{ID: 1, Peer: seed.Peer("192.0.2.1:1")}},
		Gateways: []record.Gateway{{URL: "https://gateway.example/"}}, Portals: []record.Portal{{Key: record.Key{1}, Operator: record.Key{2}}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return directory.Config{Dir: t.TempDir(), Network: n, Clock: new(host.Host).NewClock(), Log: slog.New(slog.DiscardHandler)}
}

// A hostile gateway passes on the deposits that it was sent, each just before the member's own.
func TestReplayedDepositsKeepOutNoDraft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seed := record.Seed{1}
		cfg := councilOfOne(t, seed)
		vault := directory.Open(cfg).Vault()
		leave := func(d control.Deposit) (held control.Deposit, err error) {
			reply := vault.Answer(message.Encode(control.Sign(cfg.Network.EraID(), seed.Signer(), time.Now(), &d)))
			err = reply.Decode(&held)
			return held, err
		}
		for height := range uint64(20) {
			leave(control.Deposit{Height: height})
		}
		draft := *cfg.Network.Roster()
		draft.Version++
		if held, err := leave(control.Deposit{Height: 20, Draft: &draft}); err != nil || held.Draft == nil {
			t.Fatalf("the draft is not kept: %v", err)
		}
		draft.Version++
		if _, err := leave(control.Deposit{Height: 21, Draft: &draft}); err == nil {
			t.Error("a member can force a write with every request")
		}
	})
}

func TestAVault(t *testing.T) {
	seed, stranger := record.Seed{1}, record.Seed{2}
	cfg := councilOfOne(t, seed)
	n, vault := cfg.Network, directory.Open(cfg).Vault()
	expect := func(what string, from record.Seed, d control.Deposit, want string) {
		t.Helper()
		reply, held := vault.Answer(message.Encode(control.Sign(n.EraID(), from.Signer(), time.Now(), &d))), control.Deposit{}
		if reply.Decode(&held); string(held.Checkpoint) != want || (reply.Status == message.Retry) != (want == "") {
			t.Errorf("%s: status %d and checkpoint %q, want %q", what, reply.Status, held.Checkpoint, want)
		}
	}
	expect("the first", seed, control.Deposit{Height: 5, Checkpoint: []byte("a")}, "a")
	expect("an older one", seed, control.Deposit{Height: 4, Checkpoint: []byte("b")}, "a")
	expect("a stranger", stranger, control.Deposit{}, "")
	expect("a roster that it lacks", seed, control.Deposit{Roster: 1}, "")
	expect("a later era", seed, control.Deposit{Era: 1, Height: 1, Checkpoint: []byte("c")}, "c")
	vault = directory.Open(cfg).Vault()
	expect("a restart", seed, control.Deposit{}, "c")

	file := filepath.Join(cfg.Dir, "deposit-1")
	os.Remove(file)
	os.MkdirAll(filepath.Join(file, "in the way"), 0o700)
	expect("a failed write", seed, control.Deposit{Era: 1, Height: 2, Checkpoint: []byte("d")}, "")
	expect("after it", seed, control.Deposit{}, "c")
	vault = directory.Open(cfg).Vault()
	expect("a failed read", seed, control.Deposit{}, "")
}
