package relay

import (
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// The limit on file size holds for a whole process, and would break the log that "go test" keeps. So the test runs in one of its own.
func TestAFullDiskKeepsNoOldStatus(t *testing.T) {
	const inChild = "RELAY_TEST_FULL_DISK"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestAFullDiskKeepsNoOldStatus$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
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
