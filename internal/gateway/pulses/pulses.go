// Package pulses remembers which portals a gateway has just heard, so that one which is cut off from the council
// and its peers is not taken for dead.
//
// It trusts nobody. A pulse that is replayed only makes a dead portal's peers wait for it.
package pulses

import (
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A Log is safe for concurrent use.
type Log struct {
	network *record.Network
	opened  time.Time
	heard   sync.Map // of time.Time, for each portal that has been listed
}

// New returns one that has heard nobody.
func New(network *record.Network) *Log { return &Log{network: network, opened: time.Now()} }

// Answer takes a listed portal's Pulse.
func (l *Log) Answer(req *message.RawRequest) message.Reply {
	var signed control.Signed
	var pulse control.Pulse
	err := req.Decode(&signed)
	if _, listed := l.network.Roster().Portal(signed.From); err != nil || !listed || signed.Verify(l.network.ID(), &pulse) != nil {
		return message.Decline(message.Refused, "that is not from a listed portal")
	}
	l.heard.Store(signed.From, time.Now())
	if time.Since(l.opened) < control.PulseLife {
		return message.Later(control.PulseLife, "this gateway has only just started")
	}
	var running control.Pulses
	for _, portal := range pulse.Doubted {
		if at, ok := l.heard.Load(portal); ok && time.Since(at.(time.Time)) < control.PulseLife {
			running = append(running, portal)
		}
	}
	return message.Answer(&running)
}
