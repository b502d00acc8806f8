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
	kPow    = Knob("POW", 1)
	kLeft   = Knob("LEFT", 0)
	kProven = Knob("PROVEN", 0)
)
