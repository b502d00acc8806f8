package knownbug

import "testing"

func TestOnlyTheExpectedFailureIsExcused(t *testing.T) {
	const failed = "    pay_test.go:9: it paid at 3s\n"
	for out, excused := range map[string]bool{
		failed:                   true,
		"panic: it paid twice\n": true,
		"    pay_test.go:7: connection refused\n":       false,
		"panic: test timed out after 10m0s\n":           false,
		failed + "panic: runtime error\n":               false,
		failed + "fatal error: concurrent map writes\n": false,
		failed + "        WARNING: DATA RACE\n":         false,
	} {
		if why := unexpected(out, "it paid"); (why == "") != excused {
			t.Errorf("%q: got %q", out, why)
		}
	}
	if unexpected(failed, "") == "" {
		t.Error("an empty message excuses any failure")
	}
}
