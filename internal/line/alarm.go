package line

import "time"

// An Alarm lets a loop that compares many deadlines with the present sleep until
// the first of them that is still to come.
type Alarm struct{ now, next time.Time }

// NewAlarm reads the clock. The alarm rings after longest, or sooner if it is asked about
// an earlier deadline.
func NewAlarm(longest time.Duration) Alarm {
	now := time.Now()
	return Alarm{now, now.Add(longest)}
}

// Past reports whether a deadline had come when the alarm was made. If it had not,
// the alarm will ring by then.
func (a *Alarm) Past(deadline time.Time) bool {
	if !deadline.After(a.now) {
		return true
	}
	if deadline.Before(a.next) {
		a.next = deadline
	}
	return false
}

// Ring returns where the alarm rings.
func (a *Alarm) Ring() <-chan time.Time { return time.After(time.Until(a.next)) }
