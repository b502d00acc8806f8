package relay

import (
	"log/slog"
	"syscall"
	"testing"
)

func TestAFullDiskKeepsNoOldStatus(t *testing.T) {
	r := &relay{Config: Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, saved: new(store), meter: new(meter)}
	rep := &reporter{relay: r, status: Status{State: Serving}}
	rep.publish()
	if s, err := ReadStatus(r.Dir); s.State != Serving {
		t.Fatal(s, err)
	}

	var limit syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit)
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max})
	rep.status.State = Resting
	rep.publish()
	syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)

	if s, _ := ReadStatus(r.Dir); s.State == Serving {
		t.Error("it still says that it is serving")
	}
}
