package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/testbed/programs"
	"example.com/hopscotch/internal/testbed/tier"
)

// tags are all the build tags that hide tests.
const tags = "live,audit"

// A stage is a kind of check, which can be run by its name.
type stage struct {
	shift       shift
	name, about string
	jobs        func(*plan) []*job
}

// A shift is some stages that may share the machine. It begins once the last has ended.
//
// Counting cores is not enough for checks that hold real processes to promises about time. On a virtual machine,
// compilers and the race detector have made processes on other cores stand still for seconds. Such jobs also count about
// three times the cores that they use, since a host can take two thirds of them for minutes.
type shift int

const (
	building shift = iota
	auditing
	secondClient
	networks
	country
	inProcess
)

// Stages start in this order. In each shift, those that must wait out real time come first, and short jobs fill the gaps.
var stages = []stage{
	{building, "release", "a release for every system", (*plan).release},
	{building, "lint", "gofmt, vet and staticcheck", (*plan).lint},
	{auditing, "cases", "the audit's cases, on real processes", (*plan).cases},
	{auditing, "scripts", "hostile peers, against real processes", (*plan).scripts},
	{secondClient, "outsider", "the second client, against real servers under faults", (*plan).outsider},
	{networks, "e2e", "networks of real processes", (*plan).e2e},
	{country, "varnia", "short live runs of the simulated country", (*plan).varnia},
	{inProcess, "quick", "the README's command, and the same in the other modules", (*plan).quick},
	{inProcess, "race", "the quick tests of concurrent packages, under the race detector", (*plan).race},
	{inProcess, "slow", "the other tests that the README's command skips or shortens", (*plan).slow},
}

var (
	// modules are the directories that have a go.mod.
	modules = []string{".", "bench", "outsider"}
	// scenarios are those of outsider that CI runs, the longest first.
	scenarios = []string{"liars", "greedy", "unnoticed", "restore", "stall", "carriers", "tls", "cuts"}
	// liveRuns are the packages whose slow tests are the stage varnia.
	liveRuns = []string{"cmd/varnia", "internal/varnia/trial"}
	// longRuns are the trees whose slow tests would take too long under the race detector. It sees their quick ones.
	longRuns = []string{"internal/portal", "internal/testbed", "internal/varnia", "internal/seating", "internal/council/state", "internal/council/sharedkey", "client/internal/connect/moves"}
)

// A plan is what jobs are made from.
type plan struct {
	work     string // a directory for what is built
	disk     string // the usual temporary directory
	cores    int
	packages []*pkg
	programs *build
	binaries map[string]*build // of tests, by path
	// noNamespaces says why network and PID namespaces cannot be made here, if so.
	noNamespaces string
}

func newPlan(work string, cores int, packages []*pkg) *plan {
	p := &plan{work: work, disk: os.TempDir(), cores: cores, packages: packages, binaries: map[string]*build{}}
	p.programs = &build{script: fmt.Sprintf("go build -o %q ./cmd/...; go build -C outsider -o %[1]q .", work)}
	try := asRoot(nil, []string{"unshare", "--net", "--pid", "--fork", "true"})
	if out, err := exec.Command(try[0], try[1:]...).CombinedOutput(); err != nil {
		p.noNamespaces = fmt.Sprintf("namespaces cannot be made here: %v: %s", err, strings.TrimSpace(string(out)))
	}
	return p
}

// shell returns a job that only computes. It is held to its cores, and yields to tests.
func shell(name, dir string, cores int, script string) *job {
	return &job{name: name, dir: dir, cores: cores, env: []string{fmt.Sprint("GOMAXPROCS=", cores)}, args: []string{"nice", "bash", "-ec", script}}
}

func (p *plan) lint() []*job {
	cores := max(2, p.cores/5)
	jobs := []*job{shell("gofmt", "", 1, `files=$(gofmt -l .); [ -z "$files" ] || { echo "run gofmt -w on" $files; exit 1; }`)}
	for _, dir := range modules {
		jobs = append(jobs, shell("vet "+dir+"/...", dir, cores, "go vet -tags "+tags+" ./..."), shell("staticcheck "+dir+"/...", dir, cores, "staticcheck -tags "+tags+" ./..."))
	}
	return jobs
}

func (p *plan) release() []*job {
	return []*job{
		shell("desktops", "", (p.cores+1)/2, fmt.Sprintf("RELEASE_KEY=none deploy/release %q/release", p.work)),
		shell("android", "", 1, "CGO_ENABLED=0 GOOS=android GOARCH=arm64 go build ./client ./mobile"),
	}
}

func (p *plan) quick() (jobs []*job) {
	for _, dir := range modules {
		j := &job{name: "go test " + dir + "/...", dir: dir, cores: 1, args: []string{"go", "test", "./...", "-count=1", "-v"}, judge: p.noneIsLeftOut}
		if dir == "." {
			j.cores = min(16, p.cores)
		}
		j.env = []string{fmt.Sprint("GOMAXPROCS=", max(2, j.cores/2)), "TMPDIR=" + p.disk} // It alone uses the disk, as it would for a user.
		jobs = append(jobs, j)
	}
	return jobs
}

// noneIsLeftOut checks that each test which skipped itself as slow is one that another stage runs.
func (p *plan) noneIsLeftOut(output string) (err error) {
	var known []string
	for _, pkg := range p.packages {
		known = append(known, pkg.slow()...)
	}
	for test, lines := range byTest(output) {
		if strings.Contains(strings.Join(lines, ""), tier.Skipped) && !slices.Contains(known, test) {
			err = errors.Join(err, fmt.Errorf("no stage runs %s: call tier.Slow from its own package's test files, in the main module", test))
		}
	}
	return err
}

// test returns a job that runs some of a package's tests in full or, if none is named, its quick ones.
func (p *plan) test(pkg *pkg, race bool, names []string, flags ...string) *job {
	binary := filepath.Join(p.work, fmt.Sprintf("%s-%t.test", strings.ReplaceAll(pkg.dir, "/", "-"), race))
	if p.binaries[binary] == nil {
		p.binaries[binary] = &build{script: fmt.Sprintf("go test -c -vet=off -race=%t -o %q ./%s", race, binary, pkg.dir)}
	}
	args := append([]string{binary, "-test.v", p.timeout()}, flags...)
	if len(names) > 0 {
		args = append(args, "-test.run=^("+strings.Join(names, "|")+")$")
	}
	return &job{name: pkg.dir, dir: pkg.dir, cores: 3, needs: []*build{p.binaries[binary]}, args: args, judge: ranSome}
}

// timeout only has to catch a hang. A small machine runs fewer of a job's tests at once.
func (p *plan) timeout() string {
	return fmt.Sprintf("-test.timeout=%dm", max(40, 360/max(2, p.cores)))
}

func ranSome(output string) error {
	if !verdict.MatchString(output) {
		return errors.New("it ran no test")
	}
	return nil
}

func runsLong(pkg *pkg) bool {
	return slices.ContainsFunc(longRuns, func(tree string) bool { return strings.HasPrefix(pkg.dir+"/", tree+"/") })
}

func (p *plan) race() (jobs []*job) {
	for _, long := range []bool{true, false} {
		for _, pkg := range p.packages {
			if pkg.concurrent && runsLong(pkg) == long {
				jobs = append(jobs, p.test(pkg, true, nil, fmt.Sprint("-test.cpu=", max(2, min(4, p.cores))), "-test.parallel=2"))
			}
		}
	}
	return jobs
}

func (p *plan) slow() (jobs []*job) {
	for _, pkg := range p.packages {
		if pkg.dir == "e2e" || slices.Contains(liveRuns, pkg.dir) {
			continue
		}
		for _, name := range pkg.slow() {
			race := pkg.concurrent && !runsLong(pkg) && !pkg.reaches(name, "knownbug.MeasuresMemory")
			j := p.test(pkg, race, []string{name}, fmt.Sprint("-test.cpu=", min(4, p.cores)), "-test.parallel=2")
			j.name, jobs = pkg.dir+" "+name, append(jobs, j)
		}
	}
	return jobs
}

// withPrograms makes a job one that starts the built programs, and keeps so many cores busy.
func (p *plan) withPrograms(cores int, j *job) *job {
	j.cores, j.needs = cores, append(j.needs, p.programs)
	j.env = append(j.env, programs.Built+"="+p.work, "AUDIT_BIN="+p.work)
	return j
}

// e2e deals the tests out to several processes, since in one those that have subtests would run in turn. Their networks mostly wait.
func (p *plan) e2e() (jobs []*job) {
	const shards = 14
	for _, pkg := range p.packages {
		if pkg.dir != "e2e" {
			continue
		}
		var hands [shards][]string
		for i, name := range pkg.slow() {
			hands[i%shards] = append(hands[i%shards], name)
		}
		for i, names := range hands {
			j := p.withPrograms(5, p.test(pkg, true, names, "-test.parallel=2"))
			j.name, jobs = fmt.Sprint("e2e ", i+1), append(jobs, j)
		}
	}
	return jobs
}

func (p *plan) varnia() (jobs []*job) {
	for _, pkg := range p.packages {
		if slices.Contains(liveRuns, pkg.dir) {
			jobs = append(jobs, p.withPrograms(6, p.test(pkg, false, pkg.slow())))
		}
	}
	return jobs
}

// inNamespaces is withPrograms for a job that makes namespaces, and so needs root.
func (p *plan) inNamespaces(name, dir string, cores int, args ...string) *job {
	j := p.withPrograms(cores, &job{name: name, dir: dir, skip: p.noNamespaces})
	if j.args = asRoot(append(j.env, "TMPDIR="+filepath.Dir(p.work)), args); args[0] == "go" {
		j.judge = ranSome
	}
	return j
}

func asRoot(env, args []string) []string {
	if os.Geteuid() == 0 {
		return args
	}
	return slices.Concat([]string{"sudo", "--preserve-env=CI,SKIPPED", "env", "PATH=" + os.Getenv("PATH")}, env, args)
}

func (p *plan) outsider() (jobs []*job) {
	for _, name := range scenarios {
		jobs = append(jobs, p.inNamespaces(name, "", 9, filepath.Join(p.work, "outsider"), "-only", name, filepath.Join(p.work, "hopscotchd")))
	}
	return jobs
}

func (p *plan) cases() []*job {
	return []*job{p.inNamespaces("outsider", "outsider", 12,
		"go", "test", "-tags=audit", "-count=1", "-v", "-short", p.timeout(), fmt.Sprint("-parallel=", min(8, (p.cores+1)/2)), "-run=TestCase|TestAuditDoctored")}
}

func (p *plan) scripts() []*job {
	const longest = "TestScriptAbandonedConnections" // It takes as long as the rest together.
	some := func(name string, which ...string) *job {
		return p.inNamespaces("internal/portal "+name, "", 2,
			append([]string{"go", "test", "./internal/portal", "-tags=live", "-count=1", "-v", p.timeout(), "-parallel=1"}, which...)...)
	}
	return []*job{some(longest, "-run="+longest), some("others", "-run=TestScript", "-skip="+longest)}
}
