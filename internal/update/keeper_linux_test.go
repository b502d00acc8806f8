package update

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/update/updatetest"
)

// What a release does as a role, in the shell.
const (
	beating = `for i in $(seq 2000); do printf "$((i % 10))\\00$works" | dd status=none conv=nocreat,notrunc of="$HOPSCOTCH_PULSE" 2>/dev/null; sleep 0.01; done`
	sound   = "works=1; " + beating
)

func acting(role string) updatetest.Files {
	return updatetest.Release("v2.0.0", build, fmt.Appendf(nil, "#!/bin/sh\n[ $1 = role ] || exec echo hopscotch v2.0.0 go1 test/64\n%s\n", role), publisher)
}

// keep runs a program's keeper, and ends a child that has proved itself.
func keep(ctx context.Context, p Program, patience time.Duration) Verdict {
	v := p.Keep(ctx, Keeper{
		Patience: patience, Probation: 60 * time.Millisecond, beatEvery: 20 * time.Millisecond,
		Prepare: func() error { return nil }, Clean: func(*os.ProcessState) bool { return false },
		Start: func(program, variable string) (*exec.Cmd, error) {
			child := exec.Command("/bin/sh", program, "role")
			child.Env = append(os.Environ(), variable)
			return child, child.Start()
		},
	})
	if v.Proved != nil {
		v.Proved.Kill()
		<-v.Done
	}
	return v
}

func TestOnlyAVersionThatProvesItselfGetsTheName(t *testing.T) {
	for name, c := range map[string]struct {
		role     string
		patience time.Duration
		starts   int // until it is given up
	}{
		"an error":             {"exit 1", time.Minute, struckOut},
		"an unknown flag":      {"exit 64", time.Minute, struckOut},
		"an end for no reason": {"exit 0", time.Minute, struckOut},
		"a panic":              {"exit 2", time.Minute, 1},
		"a kill":               {"kill -9 $$", time.Minute, struckOut},
		"a hang":               {"exec sleep 60", 100 * time.Millisecond, struckOut},
		"a later hang":         {`printf '1\001' 1<>"$HOPSCOTCH_PULSE"; kill -STOP $$`, 100 * time.Millisecond, struckOut},
	} {
		p := installed(t, "")
		check(t, p.take(t, acting(c.role)))
		for start := range struckOut + 1 {
			v := keep(t.Context(), p, c.patience)
			if v.Ran != (start < c.starts) || v.Proved != nil || v.Ended != nil || p.Setback() == nil {
				t.Errorf("with %s, start %d gives %+v", name, start+1, v)
			}
			p.is(t, script("v1.0.0"))
		}
		if p.files() != "hopscotch hopscotch.old-v1.0.0" {
			t.Errorf("%s leaves %s", name, p.files())
		}
	}
}

func TestAVersionThatIsStoppedOrHasReachedNoServerStaysOnTrial(t *testing.T) {
	p := installed(t, "")
	check(t, p.take(t, acting("works=0; "+beating)))
	for range struckOut + 1 {
		ctx, stop := context.WithTimeout(t.Context(), 200*time.Millisecond)
		v := keep(ctx, p, time.Minute)
		stop()
		if v.Ended == nil || p.Successor() == "" {
			t.Fatalf("it gives %+v", v)
		}
	}
	Program{Path: p.Path}.is(t, script("v1.0.0"))
}

func TestARoleThatStartsBesideAnotherTakesItForNoPowerCut(t *testing.T) {
	p := installed(t, "")
	check(t, p.take(t, acting(`works=0; `+beating)))
	ctx, stop := context.WithCancel(t.Context())
	verdicts := make(chan Verdict)
	for range 3 {
		go func() { verdicts <- keep(ctx, p, time.Minute) }()
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	for range 3 {
		if v := <-verdicts; v.Ended == nil {
			t.Errorf("it gives %+v", v)
		}
	}
	if now, _ := p.load(); now.Stage != ready || now.Strikes > 0 {
		t.Errorf("it has %+v", now)
	}
}

// Each change to the disk is in turn lost, saved but reported as failed, and followed by a kill or a power cut.
func TestAnUpdateOutlastsAKillOrAFailedWriteAtEveryStep(t *testing.T) {
	for _, role := range []string{sound, "exit 1", "exit 2"} {
		for _, fault := range []string{"lost", "saved", "killed before", "killed after"} {
			t.Run(fault, func(t *testing.T) {
				t.Parallel()
				for step := 1; survives(t, role, fault, step); step++ {
				}
			})
		}
	}
}

// survives reports whether an update has so many steps.
func survives(t *testing.T, role, fault string, step int) bool {
	p, files, changes := installed(t, ""), acting(role), 0
	faulty, killed := p, fault == "killed before" || fault == "killed after"
	faulty.around = func(change func() error) error {
		changes++
		if changes < step || changes > step && !killed {
			return change()
		} else if changes == step && (fault == "saved" || fault == "killed after") {
			change()
		}
		return syscall.EIO
	}
	faulty.step(func(now trial) (trial, error) { return now.heard(verify(t, files), time.Hour), nil })
	faulty.take(t, files)
	keep(t.Context(), faulty, time.Minute)

	// Whatever has the name works, and from there a sound release is taken, and a bad one is given up.
	named, err := os.ReadFile(p.Path)
	isOld := bytes.Equal(named, script("v1.0.0"))
	if err != nil || !isOld && (role != sound || !bytes.Contains(named, []byte(sound))) {
		t.Fatalf("after step %d the name has %q: %v", step, named, err)
	}
	if isOld && !p.ownTrial().hasChance() && p.Setback() == nil {
		check(t, p.take(t, files))
	}
	runs := 0
	for start := 0; isOld && start < 2*struckOut; start++ {
		v := keep(t.Context(), p, time.Minute)
		isOld = v.Proved == nil
		if v.Ran {
			runs++
		}
	}
	if isOld != (role != sound) || runs > struckOut || isOld && p.Successor() != "" {
		t.Errorf("after step %d of %q, the old version has the name: %v, after %d failures", step, role, isOld, runs)
	}
	if !isOld {
		p.Version = "v2.0.0"
		p.removeEarlier()
		now, err := p.load()
		if now != (trial{}) || p.files() != "hopscotch" {
			t.Errorf("step %d leaves %+v, among %s: %v", step, now, p.files(), err)
		}
	}
	return changes >= step
}

func TestAnotherUsersVersionIsNeverRun(t *testing.T) {
	p := installed(t, "")
	check(t, p.take(t, acting(sound)))
	if errors.Is(os.Chown(p.beside("trial"), 1234, 1234), os.ErrPermission) {
		t.Skip("this needs root")
	}
	if v := keep(t.Context(), p, time.Minute); p.Successor() != "" || v != (Verdict{}) {
		t.Errorf("it gives %+v", v)
	}
}
