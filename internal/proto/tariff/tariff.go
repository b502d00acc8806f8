// Package tariff says what a client's puzzles buy: a place on one of the rungs of a
// ladder, and time in the home that it is given there. It also has the rule by which
// an honest client spends its processor, so that the model and the client share it.
//
// It is pure arithmetic, and trusts its caller to have verified the vouchers.
// Efforts are multiples of the least that the roster allows. Periods are in epochs,
// and the comments give them for one of 6 hours.
package tariff

import "example.com/hopscotch/internal/wire"

// Only vouchers of one rung share an open home. The first two take the least
// effort: one is for those who have not been blocked, and one for those who have.
const (
	Newcomers = iota
	Blocked
	FirstDear
	Top   = Rungs - 1
	Rungs = 5
)

// Effort returns the least effort of a rung's vouchers.
func Effort(rung int) int { return [Rungs]int{1, 1, 16, 64, 256}[rung] }

// Rung returns the highest rung that an effort reaches by itself.
func Rung(effort int) int {
	for rung := Top; rung >= FirstDear; rung-- {
		if effort >= Effort(rung) {
			return rung
		}
	}
	return Newcomers
}

const (
	// Entry is the time that comes with a new home. It is as long as lookups go on
	// without the council: 72 hours, even from the last moment of an epoch.
	Entry = 13
	// PerPuzzle is the time that each puzzle of dues adds: a day and a half.
	PerPuzzle = 6
	// MaxAhead is how far ahead dues can be paid: three weeks.
	MaxAhead = 84
)

// An Account is how far an identity has paid its dues.
//
// Dues are vouchers for the identity's own key. Each must be for a later challenge
// than the last, and none counts that is older than the account. So no list of
// spent ones is needed, and puzzles that were saved up pay no dues.
type Account struct {
	Paid uint32 // the last epoch that is paid for
	Next uint32 // the earliest epoch for which a voucher would count
}

func (a *Account) Code(c *wire.Codec) {
	c.U32(&a.Paid)
	c.U32(&a.Next)
}

// Open returns the account of an identity that is given a home in an epoch.
func Open(epoch uint32) Account { return Account{Paid: epoch + Entry, Next: epoch} }

// Pay counts a voucher for an epoch's challenge, unless that is too early.
func (a *Account) Pay(epoch uint32, effort int) {
	if epoch < a.Next {
		return
	}
	bought := uint32(min(effort, MaxAhead)) * PerPuzzle
	a.Paid = max(a.Paid, min(a.Paid+bought, epoch+MaxAhead))
	a.Next = epoch + 1
}

// KeyPeriod is how often a home's keys change: daily. Members are given them only
// for the periods that they have paid into.
const KeyPeriod = 4

// LastKeyed returns the last epoch whose registrations the identity can open.
func (a Account) LastKeyed() uint32 { return a.Paid - a.Paid%KeyPeriod + KeyPeriod - 1 }
