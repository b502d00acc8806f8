package main

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// timedSuite holds real processes to promises about time, and so needs a quiet machine.
//
// Its jobs count about three times the cores that they use, since a host can take two thirds of them for minutes.
var timedSuite = []stage{
	{"tests", "the tests that call tier.Timed", (*plan).timedTests},
	{"cases", "the audit's cases", (*plan).cases},
	{"scripts", "hostile peers, against real processes", (*plan).scripts},
	{"outsider", "the second client, against real servers under faults", (*plan).outsider},
	{rotation, "its other scenarios, the audit's schedules and the trials: as many as there is time for, the oldest first", (*plan).rotation},
}

const rotation = "rotation"

// scenarios are those of outsider that run every time.
var scenarios = []string{"liars", "greedy", "unnoticed", "restore", "stall", "tickets", "carriers", "tls", "cuts"}

func runTimed(ctx context.Context, o options, p *plan, jobs []*job) *report {
	commit, results := must(cleanCommit()), must(readResults(resultsFile))
	if len(o.stages) == 0 && o.only.String() == "" {
		results.keepOnly(jobs)
	}
	for _, j := range jobs {
		j.takes = cmp.Or(results[j.String()].took, j.takes)
	}
	jobs = fill(jobs, results, p.cores, o.within)
	p.compileTrials(jobs)
	r := newReport(os.Stdout, jobs, p.cores, o.logs)
	buildAll(ctx, jobs, p.cores)
	stalls := watchStalls(ctx)
	runAll(ctx, jobs, p.cores, o.logs, func(j *job) {
		r.note(j)
		if j.skip != "" || ctx.Err() != nil {
			return
		}
		seen := stalls.between(j.began, j.ended)
		if j.err != nil {
			fmt.Printf("the host's stalls meanwhile: %v\n", seen)
		}
		results.note(j, commit, longest(seen))
		must(0, results.write(resultsFile))
	})
	fmt.Printf("\nthe verdicts are in %s: commit it. %s\n", resultsFile, results.summary())
	return r
}

// fill returns the jobs that run every time, and those of the rotation that have waited longest and fit beside them.
func fill(jobs []*job, last results, cores int, within time.Duration) (chosen []*job) {
	const packing = 0.85 // Cores lie idle while a wide job waits, and at the end.
	room := packing * float64(cores) * within.Seconds()
	mixed := func(j *job) uint32 { return crc32.ChecksumIEEE([]byte(j.name)) }
	waiting := slices.SortedFunc(slices.Values(jobs), func(a, b *job) int {
		return cmp.Or(last[a.String()].judged().Compare(last[b.String()].judged()), cmp.Compare(mixed(a), mixed(b)))
	})
	for _, always := range []bool{true, false} {
		for _, j := range waiting {
			size := float64(min(j.cores, cores)) * j.takes.Seconds()
			if always == (j.stage != rotation) && (always || size <= room && j.takes <= within) {
				chosen, room = append(chosen, j), room-size
			}
		}
	}
	return chosen
}

func (p *plan) timedTests() (jobs []*job) {
	for _, pkg := range p.packages {
		for _, name := range pkg.timed() {
			j := p.test(pkg, name)
			j.cores, j.takes = 2, time.Minute
			if strings.Contains(pkg.dir, "varnia") {
				j.cores = 6
			}
			jobs = append(jobs, j)
		}
	}
	return jobs
}

// inNamespaces returns a job that makes namespaces, and so needs root.
func (p *plan) inNamespaces(name, dir string, cores int, args ...string) *job {
	j := p.withPrograms(&job{name: name, dir: dir, cores: cores, takes: 4 * time.Minute, skip: p.noNamespaces})
	j.args = asRoot(append(j.env, "TMPDIR="+filepath.Dir(p.work)), args)
	return j
}

// behindTag returns a job for each test that a build tag hides, and that wanted accepts.
func (p *plan) behindTag(tag string, cores int, wanted func(test string) bool) (jobs []*job) {
	tests := testsBehind(hidden[tag], tag)
	for _, dir := range slices.Sorted(maps.Keys(tests)) {
		binary, built := p.binary(dir, false, tag)
		for _, name := range tests[dir] {
			if wanted(name) {
				j := p.inNamespaces(dir+" "+name, dir, cores, p.testArgs(binary, []string{name}, "-test.parallel=2")...)
				j.needs, j.judge = append(j.needs, built), ranSome
				jobs = append(jobs, j)
			}
		}
	}
	return jobs
}

func isCase(test string) bool {
	return !strings.HasPrefix(test, "TestAudit") || test == "TestAuditDoctored"
}

// TestJudgeAgain is a command, which needs the records of earlier runs.
func (p *plan) cases() []*job {
	return p.behindTag("audit", 3, func(test string) bool { return isCase(test) && test != "TestJudgeAgain" })
}

func (p *plan) scripts() []*job { return p.behindTag("live", 2, func(string) bool { return true }) }

func (p *plan) scenario(name string) *job {
	return p.inNamespaces("scenario "+name, "", 6, filepath.Join(p.work, "outsider"), "-only", name, filepath.Join(p.work, "hopscotchd"))
}

func (p *plan) outsider() (jobs []*job) {
	for _, name := range scenarios {
		jobs = append(jobs, p.scenario(name))
	}
	return jobs
}

func (p *plan) rotation() []*job {
	jobs := p.behindTag("audit", 4, func(test string) bool { return !isCase(test) })
	for _, j := range jobs {
		if strings.HasSuffix(j.name, "Soak") {
			j.takes = 23 * time.Minute
		}
	}
	for _, name := range linesOf("go", "run", "-C", "outsider", ".", "-list") {
		if !slices.Contains(scenarios, name) {
			jobs = append(jobs, p.scenario(name))
		}
	}
	for _, line := range linesOf("go", "run", "./cmd/varnia", "promises", "--list", "--random", "0") {
		var name, lasts string
		var size int
		must(fmt.Sscan(line, &name, &lasts, &size))
		jobs = append(jobs, p.trial(name, must(time.ParseDuration(lasts)), size))
	}
	return append(jobs, p.trial(randomTrial, 5*time.Minute, 1))
}

const (
	trialPrefix = "trial "
	randomTrial = "random" // stands for one schedule with a fresh seed
)

func (p *plan) trial(name string, lasts time.Duration, size int) *job {
	const startAndCheck = 90 * time.Second
	out := filepath.Join(filepath.Dir(p.work), "trial-"+name)
	return &job{name: trialPrefix + name, cores: 3 * size, takes: lasts + startAndCheck, args: append(p.trials(name), "--out", out)}
}

// trials returns the command that chooses some trials.
func (p *plan) trials(names ...string) []string {
	var patterns []string
	for _, name := range names {
		if name == randomTrial {
			patterns = append(patterns, randomTrial+"-.*")
		} else {
			patterns = append(patterns, regexp.QuoteMeta(name))
		}
	}
	return []string{filepath.Join(p.work, "varnia"), "promises", "--random", "1", "--programs", filepath.Join(p.work, "trials"), "--only", "^(" + strings.Join(patterns, "|") + ")$"}
}

// compileTrials gives the trials among some jobs one build, of only the programs that they need.
func (p *plan) compileTrials(jobs []*job) {
	compile := &build{after: p.programs}
	var names []string
	for _, j := range jobs {
		if name, isTrial := strings.CutPrefix(j.name, trialPrefix); isTrial {
			names, j.needs = append(names, name), append(j.needs, compile)
		}
	}
	compile.script = "'" + strings.Join(p.trials(names...), "' '") + "' --compile"
}

func linesOf(command ...string) []string {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		log.Fatalf("%s: %v", command, err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}
