package ledger

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/testbed/tier"
)

// Every write fails for a while, at every member at once, so none can be carried
// along by the others. A limit on file size stands for the full disk; it holds for
// a whole process, so the test runs in one of its own.
func TestFullDisk(t *testing.T) {
	tier.Slow(t)
	const inChild = "LEDGER_TEST_FULL_DISK"
	if os.Getenv(inChild) == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestFullDisk$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}

	var roomy syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &roomy); err != nil {
		t.Fatal(err)
	}
	c := started(t, 4)
	stop := c.load()
	for _, size := range []uint64{0, 1024} {
		c.advance(0, 12)
		syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: size, Max: roomy.Max})
		time.Sleep(2 * reopenDelay)
		syscall.Setrlimit(syscall.RLIMIT_FSIZE, &roomy)
	}
	stop()
	c.agree(c.all()...)
	c.honest()
}
