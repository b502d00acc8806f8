package model

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// What a client does with its processor. The choices are made by package ladder,
// as in the real client.

const (
	puzzleTime = 30 * time.Second // on a phone, at the least effort
	subPuzzles = 16
	// session is how long the app stays open after an ask, and can work on spares.
	session = 10 * time.Minute
)

// A spare is a voucher that is kept for the next move.
type spare struct{ effort, until uint16 } // until is an epoch; zero for none

type phone struct {
	climb  ladder.Climb
	work   ladder.Work
	worked time.Duration // when it last did
	due    time.Duration // when it may begin the next spare
	spares [ladder.Spares + 1]spare

	effort   uint16  // of the spare in progress
	progress float32 // on it, in seconds
}

// foundPhone returns a phone that has long been in use.
func (w *world) foundPhone() (p phone) {
	for i := range ladder.Spares {
		p.spares[i] = spare{1, uint16(1 + w.rng.Uint32N(w.params.VoucherLife))}
	}
	return p
}

// efforts drops the spares that have expired, and appends the efforts of the rest.
func (p *phone) efforts(epoch uint32, to []int) []int {
	for _, s := range slices.DeleteFunc(p.spares[:], func(s spare) bool { return uint32(s.until) <= epoch }) {
		to = append(to, int(s.effort))
	}
	return to
}

// takeSpare returns the effort of a spare that is now used up, or 0 if there is none.
func (w *world) takeSpare(p *phone) int {
	epoch := uint32(w.epoch())
	efforts := p.efforts(epoch, nil)
	i := p.climb.Choose(epoch, efforts)
	if i < 0 {
		return 0
	}
	p.spares[i] = spare{}
	return efforts[i]
}

// earnSpares works on spares for one session.
func (w *world) earnSpares(p *phone) {
	epoch := uint32(w.epoch())
	var room [len(p.spares)]int
	for left := session; w.servers.councilUp(); {
		efforts := p.efforts(epoch, room[:0])
		effort := p.climb.NextSpare(epoch, efforts)
		left = min(left, w.now+session-p.due)
		if effort == 0 || left <= 0 {
			return
		}
		need := time.Duration(effort)*puzzleTime - p.resume(effort)
		step := min(need, left, p.work.Left(w.date(), ladder.DailyCap, false))
		w.addWork(p, step)
		if left -= step; step < need {
			p.effort, p.progress = uint16(effort), float32((time.Duration(effort)*puzzleTime - need + step).Seconds())
			return
		}
		p.spares[min(len(efforts), len(p.spares)-1)] = spare{uint16(effort), uint16(epoch + w.params.VoucherLife)}
		w.rest(p, session-left)
	}
}

// rest puts off the next spare, after a move or a voucher that comes so long from now.
func (w *world) rest(p *phone, after time.Duration) {
	draw := func(limit time.Duration) time.Duration { return time.Duration(w.rests.Int64N(int64(limit))) }
	p.due = w.now + after + p.climb.Rest(uint32(w.epoch()), w.params.Epoch, draw)
}

// resume returns the work already done on a puzzle of some effort. Any on another is lost.
func (p *phone) resume(effort int) (done time.Duration) {
	if int(p.effort) == effort {
		done = time.Duration(p.progress) * time.Second
	}
	p.effort, p.progress = 0, 0
	return done
}

// solve has someone wait for a puzzle of the ask's effort, and then redeem it.
func (w *world) solve(a *ask) {
	var need time.Duration
	for range subPuzzles {
		need += w.exponential(float64(puzzleTime) * float64(a.effort) / subPuzzles)
	}
	w.toil(a, max(0, need-w.clients[a.client].resume(a.effort)))
}

// toil does the rest of a puzzle's work, on as many days as the cap makes it take.
func (w *world) toil(a *ask, need time.Duration) {
	p, today := &w.clients[a.client].phone, ladder.Tomorrow(w.date()).Sub(w.date())
	step := min(need, today, p.work.Left(w.date(), ladder.DailyCap, true))
	w.addWork(p, step)
	if a.puzzle += step; step == need {
		w.after(step, func() { w.redeem(a) })
	} else {
		w.after(today, func() { w.toil(a, need-step) })
	}
}

func (w *world) addWork(p *phone, spent time.Duration) {
	if p.worked/day != w.now/day {
		w.closeDay(p)
	}
	p.work.Add(w.date(), spent)
	p.worked = w.now
}

// closeDay records the last day on which a phone worked.
func (w *world) closeDay(p *phone) {
	if spent := p.work.Spent(time.UnixMilli(p.worked.Milliseconds())); spent > 0 && p.worked >= w.meter.from {
		w.meter.phoneDays = append(w.meter.phoneDays, spent.Seconds())
	}
}
