package seating

import (
	"os"
	"strconv"
)

func knob(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return def
}

var (
	kSmooth = knob("SM", 0)
	kTop    = knob("TOP", 0) // top rung's homeful; 1 = fair
	kThird  = knob("R3", 0)  // likewise for the rung below
	kSpent  = knob("SPENT", 114)
	kShift  = knob("SHIFT", 2)
	kMem    = knob("MEM", 16_000_000)
	kRetire = knob("RET", 1)
	kNew    = knob("NEW", 1)
	kAlike  = knob("ALIKE", 0)
	kTrace  = knob("TRACE", 0)
	KBurst  = knob("BURST", 6)
	KCap    = knob("CAP", 0)
)

func (s *State) trace() {
	if kTrace == 0 || s.turns%40 != 0 {
		return
	}
	var n [3]int
	for _, w := range s.identities.values {
		n[w.status]++
	}
	println("day", s.turns/4, "active", n[0], "idle", n[1], "moved", n[2], "all", len(s.identities.values))
}
