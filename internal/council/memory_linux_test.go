package council

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

const memberDirVariable = "COUNCIL_BENCHMARK_DIR"

// BenchmarkMemory gives a lone member, in a process of its own, all of Varnia,
// a registration for every home, and moves until it has taken two snapshots.
func BenchmarkMemory(b *testing.B) {
	p := varniaParams()
	if dir := os.Getenv(memberDirVariable); dir != "" {
		serveParent(b, must(record.ParseNetwork(must(os.ReadFile(filepath.Join(dir, "network"))))).Params(), dir)
		return
	}
	w := newWorld(b, 1, p)
	m := w.members[0]
	w.install(10_000, 40_000, varnia(0))
	os.WriteFile(filepath.Join(m.dir, "network"), w.network.File(), 0o600)
	child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkMemory$", "-test.benchtime=1x")
	child.Env = append(os.Environ(), memberDirVariable+"="+m.dir)
	defer child.Wait()
	defer must(child.StdinPipe()).Close()
	if err := child.Start(); err != nil {
		b.Fatal(err)
	}
	w.await("the member listens", func() bool {
		port, _ := os.ReadFile(filepath.Join(m.dir, "port"))
		w.ports.Store(m.Addr, string(port))
		return len(port) > 0
	})

	signers := map[record.Key]record.Signer{}
	for i := range 40_000 {
		signers[keyOf("relay", i)] = seedOf("relay", i).Signer()
	}
	for _, e := range w.grants(m, seedOf("portal", 0)) {
		// As large as under a council of seven.
		r := record.Registration{Grant: e.Grant, Endorsements: slices.Repeat([]record.Vote{e.Endorsement}, 7), Expires: time.Now().Add(p.Lease)}
		r.Sealed = must(contact.Seal(w.network.ID(), r.Grant))
		w.get(m, w.signed(seedOf("portal", 0), &control.Report{Registrations: [][]byte{r.Sign(w.network.ID(), signers[e.Grant.Relay])}}), nil)
	}
	for i := range 4200 {
		seed := seedOf("spare", i)
		w.home(m, w.homeRequest(seed, w.voucher(seed.Signer().Key()), nil))
	}
	for line := range strings.Lines(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", child.Process.Pid))))) {
		var kib float64
		if _, err := fmt.Sscanf(line, "VmHWM: %f", &kib); err == nil {
			b.ReportMetric(kib/1024, "peak-MiB")
		}
	}
}

func serveParent(b *testing.B, p record.Params, dir string) {
	w := newWorld(b, 1, p)
	m := w.members[0]
	m.dir = dir
	w.start(m)
	w.await("the member listens", func() bool {
		port, ok := w.ports.Load(m.Addr)
		return ok && os.WriteFile(filepath.Join(dir, "port"), []byte(port.(string)), 0o600) == nil
	})
	io.Copy(io.Discard, os.Stdin)
}
