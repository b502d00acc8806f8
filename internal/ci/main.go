// Ci runs everything that must pass before a change lands. Start it with .ci/run, which installs what it needs.
//
// The work is cut into stages, and those into jobs. Each job says how many cores it keeps busy, and waits until
// that many are free. So the stages of a shift run side by side on a large machine, and in turn on a small one.
package main

import (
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
)

func main() {
	log.SetFlags(0)
	only := flag.String("only", "", "run only the jobs whose names match `REGEXP`")
	logs := flag.String("logs", "", "keep the logs in `DIR` (default a new temporary one)")
	list := flag.Bool("list", false, "list the jobs, and run none")
	flag.Usage = func() {
		log.Print("usage: .ci/run [FLAG...] [STAGE...]")
		flag.PrintDefaults()
		for _, s := range stages {
			log.Printf("%-9s %s", s.name, s.about)
		}
	}
	flag.Parse()
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(stages, func(s stage) bool { return s.name == name }) {
			flag.Usage()
			log.Fatalf("there is no stage %q", name)
		}
	}
	if !run(flag.Args(), must(regexp.Compile(*only)), *logs, *list) {
		os.Exit(1)
	}
}

func run(names []string, only *regexp.Regexp, logs string, list bool) (passed bool) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	packages := must(readPackages())
	scratch := must(os.MkdirTemp(inMemory(), "ci"))
	work := filepath.Join(scratch, "built")
	must(0, errors.Join(os.Chmod(scratch, 0o711), os.Mkdir(work, 0o755))) // Some tests run programs as another user.
	defer func() {
		if os.RemoveAll(work); passed {
			os.RemoveAll(scratch)
		} else if os.Remove(scratch) != nil {
			log.Printf("what the tests left behind is in %s", scratch)
		}
	}()
	p := newPlan(work, runtime.NumCPU(), packages)

	var jobs []*job
	for _, s := range stages {
		for _, j := range s.jobs(p) {
			if j.stage, j.shift = s.name, s.shift; (len(names) == 0 || slices.Contains(names, s.name)) && only.MatchString(j.name) {
				jobs = append(jobs, j)
			}
		}
	}
	if len(jobs) == 0 {
		log.Print("no job matches")
		return false
	}
	if list {
		for _, j := range jobs {
			fmt.Println(j)
		}
		return true
	}

	if logs == "" {
		logs = must(os.MkdirTemp("", "hopscotch-ci-"))
	}
	skipped := must(filepath.Abs(filepath.Join(logs, "skipped"))) // see package knownbug
	must(0, os.MkdirAll(logs, 0o755))
	must(0, os.WriteFile(skipped, nil, 0o644))
	os.Setenv("SKIPPED", skipped)
	os.Setenv("TMPDIR", scratch)
	fmt.Printf("%d jobs on %d cores; the logs are in %s\n", len(jobs), p.cores, logs)
	r := newReport(os.Stdout, jobs)
	runAll(ctx, jobs, p.cores, logs, r.note)
	return r.finish(string(must(os.ReadFile(skipped))))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
