// Ci runs the two suites. Start it with .ci/run or .ci/timed, which install what it needs.
//
// The gate has every check whose verdict does not depend on how fast the host is. The timed suite has the others, and keeps
// its verdicts in a file that the gate reads. A suite is cut into stages, and those into jobs, which share one pool of cores.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

// options are what the command line asks for.
type options struct {
	timed, list bool
	stages      []string // none means all
	only        *regexp.Regexp
	logs        string
	within      time.Duration
	seed        uint64 // of the tests on the fake clock
	repeat      int
	cores       int
}

func main() {
	log.SetFlags(0)
	var o options
	flag.BoolVar(&o.timed, "timed", false, "run the timed suite, and not the gate")
	only := flag.String("only", "", "run only the jobs whose names match `REGEXP`")
	flag.StringVar(&o.logs, "logs", "", "keep the logs in `DIR` (default a new temporary one)")
	flag.BoolVar(&o.list, "list", false, "list the jobs, and run none; for the timed suite, with each one's last verdict and its age")
	flag.DurationVar(&o.within, "within", 30*time.Minute, "take as much of the timed suite's rotation as ends within this `TIME`")
	flag.Uint64Var(&o.seed, "seed", 0, "the `NUMBER` that decides the gate's tests on the fake clock (default one that follows from the tree's Go files)")
	flag.IntVar(&o.repeat, "repeat", 1, "run each job `N` times, with that seed and those after it")
	flag.IntVar(&o.cores, "cores", runtime.NumCPU(), "share a pool of `N` cores among the jobs; more than the machine has runs more at once, and risks void runs")
	flag.Usage = func() {
		log.Print("usage: .ci/run|.ci/timed [FLAG...] [STAGE...]")
		flag.PrintDefaults()
		for _, s := range o.suite() {
			log.Printf("%-9s %s", s.name, s.about)
		}
	}
	flag.Parse()
	o.only, o.stages = must(regexp.Compile(*only)), flag.Args()
	for _, name := range o.stages {
		if !slices.ContainsFunc(o.suite(), func(s stage) bool { return s.name == name }) {
			flag.Usage()
			log.Fatalf("there is no stage %q", name)
		}
	}
	if !run(o) {
		os.Exit(1)
	}
}

func (o *options) suite() []stage {
	if o.timed {
		return timedSuite
	}
	return gate
}

// jobs returns those that were asked for.
func (o *options) jobs(p *plan) (jobs []*job) {
	for _, s := range o.suite() {
		if len(o.stages) > 0 && !slices.Contains(o.stages, s.name) {
			continue
		}
		for _, j := range s.jobs(p) {
			j.stage = s.name
			if o.only.MatchString(j.name) {
				jobs = append(jobs, j.withSeeds(o.seed, o.repeat)...)
			}
		}
	}
	return jobs
}

func run(o options) (ok bool) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	scratch := must(os.MkdirTemp(inMemory(), "ci"))
	work := filepath.Join(scratch, "built")
	must(0, errors.Join(os.Chmod(scratch, 0o711), os.Mkdir(work, 0o755))) // Some tests run programs as another user.
	defer func() {
		os.RemoveAll(work)
		if ok {
			os.RemoveAll(scratch)
		} else if os.Remove(scratch) != nil {
			log.Printf("what the tests left behind is in %s", scratch)
		}
	}()
	p := newPlan(work, max(1, o.cores), must(readPackages(".")))
	if !o.timed {
		o.seed = cmp.Or(o.seed, must(seedOf(".")))
		p.seed()
	}
	jobs := o.jobs(p)
	if len(jobs) == 0 {
		log.Print("no job matches")
		return false
	}
	if o.list {
		list(jobs, o.timed)
		return true
	}

	if o.logs == "" {
		o.logs = must(os.MkdirTemp("", "hopscotch-ci-"))
	}
	skipped := must(filepath.Abs(filepath.Join(o.logs, "skipped"))) // see package knownbug
	must(0, os.MkdirAll(o.logs, 0o755))
	must(0, os.WriteFile(skipped, nil, 0o644))
	os.Setenv("SKIPPED", skipped)
	os.Setenv("TMPDIR", scratch)
	runSuite := runGate
	if o.timed {
		runSuite = runTimed
	}
	return runSuite(ctx, o, p, jobs).finish(string(must(os.ReadFile(skipped))))
}

func list(jobs []*job, timed bool) {
	last := must(readResults(resultsFile))
	for _, j := range jobs {
		if timed {
			fmt.Printf("%v: %s\n", j, last[j.String()].age())
		} else {
			fmt.Println(j)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
