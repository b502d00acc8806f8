package main

import (
	"fmt"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

func packageOf(source string) *pkg {
	p := &pkg{uses: map[string][]string{}}
	p.read(must(parser.ParseFile(token.NewFileSet(), "", "package p\n"+source, 0)), true)
	return p
}

func TestEverySlowTestIsFoundOrMissed(t *testing.T) {
	p := packageOf(`
		var sizes = func() int { return tier.Pick(1, 9) }
		func (w *world) begin() { tier.Slow(w.t) }
		func TestMarked(t *T)   { tier.Slow(t) }
		func TestByHelper(t *T) { newWorld(t).begin() }
		func TestBySize(t *T)   { sizes() }
		func TestQuick(t *T)    { newWorld(t) }`)
	if got := p.slow(); !slices.Equal(got, []string{"TestMarked", "TestByHelper", "TestBySize"}) {
		t.Errorf("found %v", got)
	}
	for test, found := range map[string]bool{"TestMarked": true, "TestMarked/part": true, "TestQuick/part": false} {
		err := (&plan{packages: []*pkg{p}}).noneIsLeftOut("=== RUN   " + test + "\n    x_test.go:1: " + tier.Skipped + "\n")
		if (err == nil) != found {
			t.Errorf("%s skipped itself: %v", test, err)
		}
	}
}

func TestEveryFailureIsReportedAndStopsNoOtherJob(t *testing.T) {
	if _, err := exec.LookPath("nice"); err != nil {
		t.Skip("needs a Unix shell")
	}
	jobs := []*job{
		shell("test", "", 9, `printf '=== RUN   TestA\n    a_test.go:1: wrong\n--- FAIL: TestA (0s)\n'; exit 1`),
		shell("build", "", 1, "true"),
		shell("empty", "", 2, "echo PASS"),
		shell("good", "", 1, `echo '--- PASS: TestB (0s)'`),
	}
	jobs[1].needs, jobs[2].judge = []*build{{script: "echo no such package; false"}}, ranSome
	var out strings.Builder
	r := newReport(&out, jobs)
	runAll(t.Context(), jobs, 2, t.TempDir(), r.note)
	if r.finish("") {
		t.Error("it passed")
	}
	for _, want := range []string{"a_test.go:1: wrong", "[TestA]", "no such package", "it ran no test", "\n1 passed, 3 failed, 0 skipped\n"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	for i, j := range jobs[1:] {
		if j.began.Before(jobs[i].ended) {
			t.Errorf("%v began while its cores were in use", j)
		}
	}
}

func TestAShiftHasTheMachineToItself(t *testing.T) {
	if _, err := exec.LookPath("nice"); err != nil {
		t.Skip("needs a Unix shell")
	}
	built := filepath.Join(t.TempDir(), "built")
	first, second := shell("first", "", 1, fmt.Sprintf("test -e %q", built)), shell("second", "", 1, "true")
	second.shift, second.needs = auditing, []*build{{script: fmt.Sprintf("touch %q", built)}}
	runAll(t.Context(), []*job{second, first}, 8, t.TempDir(), func(*job) {})
	if first.err != nil {
		t.Errorf("a job began before everything was built: %v", first.err)
	}
	if second.began.Before(first.ended) {
		t.Error("a job began during the shift before its own")
	}
}
