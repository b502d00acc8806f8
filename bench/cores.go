package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
)

// confine gives servers the first n of this process's cores to share, and keeps this process to the rest until release.
func confine(n int, servers ...process) (release func()) {
	var cores []string
	allowed := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	for span := range strings.SplitSeq(string(allowed), ",") {
		ends := strings.Split(span, "-")
		for core := must(strconv.Atoi(ends[0])); core <= must(strconv.Atoi(ends[len(ends)-1])); core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	pin := func(pid int, cores []string) {
		until(func() error { // It fails if a thread ends meanwhile.
			return exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores, ","), strconv.Itoa(pid)).Run()
		})
	}
	for _, p := range servers {
		pin(p.Process.Pid, cores[:n])
	}
	pin(os.Getpid(), cores[n:])
	return func() { pin(os.Getpid(), cores) }
}
