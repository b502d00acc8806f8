package fakeclock

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestATestThatGoesWrongFailsAndSaysWhy(t *testing.T) {
	const inChild = "FAKECLOCK_TEST_CASE"
	cases := map[string]func(*testing.T){
		"its own failure":           func(t *testing.T) { t.Fatal("its own failure") },
		"blocked goroutines remain": func(*testing.T) { go func() { select {} }() },
		"the fake clock cannot move": func(*testing.T) {
			var mu sync.Mutex
			mu.Lock()
			time.AfterFunc(time.Second, mu.Unlock)
			mu.Lock()
		},
	}
	if test := cases[os.Getenv(inChild)]; test != nil {
		checkEvery = 50 * time.Millisecond
		Run(t, test)
		return
	}
	for want := range cases {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"="+want)
		if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("want a failure with %q, got %v:\n%s", want, err, out)
		}
	}
}
