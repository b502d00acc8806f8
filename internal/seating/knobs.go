package seating

import (
	"os"
	"strconv"
)

func Knob(name string, def int) int {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return v
	}
	return def
}

var (
	kPow1   = Knob("POW1", 1)
	kCap    = Knob("CAP", 1000)
	kShare  = Knob("SH", 0)
	kPow    = Knob("POW", 1)
	kLeft   = Knob("LEFT", 0)
	kProven = Knob("PROVEN", 0)
)
