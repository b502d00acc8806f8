package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/testbed/programs"
	"example.com/hopscotch/internal/testbed/tier"
)

// A stage is a kind of check, which can be run by its name.
type stage struct {
	name, about string
	jobs        func(*plan) []*job
}

// longRuns are the trees whose slow tests would take too long under the race detector. It sees their quick ones.
var longRuns = []string{"cmd/varnia", "internal/portal", "internal/testbed", "internal/varnia", "internal/seating", "internal/council/state", "internal/council/sharedkey", "internal/ask/client"}

// A plan is what jobs are made from.
type plan struct {
	work      string // a directory for what is built
	disk      string // the usual temporary directory
	cores     int
	packages  []*pkg
	programs  *build
	libraries map[bool]*build   // by whether they have the race detector
	binaries  map[string]*build // of tests, by path
	overlay   string            // if set, the flag by which tests are built with seeded.toml
	// noNamespaces says why network and PID namespaces cannot be made here, if so.
	noNamespaces string
}

func newPlan(work string, cores int, packages []*pkg) *plan {
	p := &plan{work: work, disk: os.TempDir(), cores: cores, packages: packages, binaries: map[string]*build{}}
	p.libraries = map[bool]*build{false: {script: "go build ./..."}, true: {script: "go build -race ./..."}}
	p.programs = &build{after: p.libraries[false], script: fmt.Sprintf("go build -o %q ./cmd/...; go build -C outsider -o %[1]q .", work)}
	try := asRoot(nil, []string{"unshare", "--net", "--pid", "--fork", "true"})
	if out, err := exec.Command(try[0], try[1:]...).CombinedOutput(); err != nil {
		p.noNamespaces = fmt.Sprintf("namespaces cannot be made here: %v: %s", err, strings.TrimSpace(string(out)))
	}
	return p
}

// binary returns the program that has a package's tests, and its build.
func (p *plan) binary(dir string, race bool, tags string) (string, *build) {
	binary := filepath.Join(p.work, fmt.Sprintf("%s-%t%s.test", strings.ReplaceAll(dir, "/", "-"), race, tags))
	if p.binaries[binary] == nil {
		script := fmt.Sprintf("go test -C %q %s -c -vet=off -race=%t -tags=%q -o %q", dir, p.overlay, race, tags, binary)
		p.binaries[binary] = &build{after: p.libraries[race], script: script}
	}
	return binary, p.binaries[binary]
}

// testArgs returns the command that runs some tests in full.
func (p *plan) testArgs(binary string, tests []string, flags ...string) []string {
	// The timeout only has to catch a hang. A small machine runs fewer of a job's tests at once.
	timeout := fmt.Sprintf("-test.timeout=%dm", max(40, 360/max(2, p.cores)))
	return append([]string{binary, "-test.v", timeout, "-test.run=^(" + strings.Join(tests, "|") + ")$"}, flags...)
}

// tests returns a job that runs some of a package's tests in full.
func (p *plan) tests(pkg *pkg, race bool, tests ...string) *job {
	binary, built := p.binary(pkg.dir, race, "")
	j := &job{name: pkg.dir + " " + tests[0], dir: pkg.dir, cores: 1, needs: []*build{built}, judge: ranSome}
	j.args = p.testArgs(binary, tests, "-test.parallel=2", fmt.Sprint("-test.cpu=", max(2, min(4, p.cores))))
	return j
}

// test returns the job of one slow or timed test. It is under the race detector where that can find something, and is not too slow.
func (p *plan) test(pkg *pkg, name string) *job {
	long := slices.ContainsFunc(longRuns, func(tree string) bool { return strings.HasPrefix(pkg.dir+"/", tree+"/") })
	j := p.tests(pkg, pkg.concurrent && !long && !pkg.reaches(name, "knownbug.MeasuresMemory"), name)
	j.judge = ranInFull
	return p.withPrograms(j)
}

// withPrograms lets a job start the built programs.
func (p *plan) withPrograms(j *job) *job {
	j.needs = append(j.needs, p.programs)
	j.env = append(j.env, programs.Built+"="+p.work, "AUDIT_BIN="+p.work)
	return j
}

func ranSome(output string) error {
	if !verdict.MatchString(output) {
		return errors.New("it ran no test")
	}
	return nil
}

func ranInFull(output string) error {
	if strings.Contains(output, tier.Skipped) {
		return errors.New("it skipped itself as slow, though it was asked for by name")
	}
	return ranSome(output)
}

func asRoot(env, args []string) []string {
	if os.Geteuid() == 0 {
		return args
	}
	return slices.Concat([]string{"sudo", "--preserve-env=CI,SKIPPED," + metrics.CrashOnPanic, "env", "PATH=" + os.Getenv("PATH")}, env, args)
}
