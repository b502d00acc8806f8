// Package tariff says what a client's puzzles buy.
package tariff

import (
	"os"
	"strconv"
	"strings"
)

// Knob reads a setting that is being explored from the environment.
func Knob(name string, def int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return def
}

// Knobs is Knob for a list.
func Knobs(name string, def ...int) (list []int) {
	for f := range strings.SplitSeq(os.Getenv(name), ",") {
		if n, err := strconv.Atoi(f); err == nil {
			list = append(list, n)
		}
	}
	if list == nil {
		return def
	}
	return list
}

var (
	Entry     = uint32(Knob("ENTRY", 13))
	PerPuzzle = uint32(Knob("PER", 6))
	MaxAhead  = uint32(Knob("AHEAD", 84))
	KeyPeriod = uint32(4)
	Efforts   = Knobs("EFFORTS", 1, 1, 16, 64, 256)
)

const SpareRung = 1

// Rung returns the highest rung that an effort pays for.
func Rung(effort int) (rung int) {
	if effort < Efforts[2] {
		return 0
	}
	for rung+1 < len(Efforts) && Efforts[rung+1] <= effort {
		rung++
	}
	return rung
}

// An Account is how far an identity has paid its dues.
type Account struct {
	Paid uint32 // the last epoch that is paid for
	Next uint32 // the earliest epoch of a voucher that has not been counted
}

// Open returns the account of an identity that is given a home in an epoch.
func Open(epoch uint32) Account { return Account{Paid: epoch + Entry, Next: epoch} }

// Pay counts a voucher, unless it is older than the account or than one already counted.
func (a *Account) Pay(epoch uint32, effort int) {
	if epoch >= a.Next {
		a.Paid = max(a.Paid, min(a.Paid+uint32(effort)*PerPuzzle, epoch+MaxAhead))
		a.Next = epoch + 1
	}
}

// LastKeyed returns the last epoch for which the identity is given its home's keys.
func (a Account) LastKeyed() uint32 { return a.Paid - a.Paid%KeyPeriod + KeyPeriod - 1 }
