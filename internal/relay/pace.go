package relay

import (
	"context"
	"slices"
	"time"

	"example.com/hopscotch/internal/limit/quota"
)

const (
	// handshakeBytes is more than a handshake or a probe needs.
	handshakeBytes = 8 << 10
	// They count as such only for handshakeTime, or idle clients would queue with a crowd that is dialling, and join it.
	handshakeTime = 2 * time.Second
	// Connections take turns by turnBytes, so that datagrams get the same share as large records.
	turnBytes = 2 << 10
	// leastShare is the bytes a second that a connection gets, whoever its neighbours are. Half of the rate
	// gives that to every user whom the caps bear. A client takes under half of it for a stall.
	leastShare = userRate / 2
	// A client whose handshake would wait longer than maxQueue for each turn is told that there is no room.
	maxQueue = 300 * time.Millisecond
)

// A turn is some bytes that a connection is waiting to send.
type turn struct {
	client    quota.Owner
	bytes     int
	handshake bool
	due       time.Time // by when they must go, if the connection is to have leastShare
}

// A pace is a limit on rate. A client that is kept waiting takes its relay for blocked, and pays to leave.
// So handshakes do not wait behind downloads, and a turn that is overdue waits behind neither.
// They have limits of their own, each a part of the rate, and are also charged to the whole.
type pace struct {
	whole, handshakes, overdue *quota.Rate
	dialling                   quota.Counter[string] // by address, the turns of handshakes that may become overdue
}

func (p *pace) wait(ctx context.Context, t turn) error {
	lane, owner, canBeOverdue := p.whole, t.client, true
	if t.handshake {
		// A flood of handshakes must not crowd out other overdue turns. So each address
		// has one at a time that can be overdue, and all of those have one share.
		lane, owner = p.handshakes, slices.Concat(quota.Owner{"dialling"}, owner)
		if address := t.client[quota.Levels-1]; p.dialling.Add(address, 1) == 1 {
			defer p.dialling.Add(address, -1)
		} else {
			p.dialling.Add(address, -1)
			canBeOverdue = false
		}
	}
	var err error
	if !canBeOverdue {
		err = lane.Wait(ctx, t.client, t.bytes)
	} else if !lane.WaitUntil(ctx, t.client, t.bytes, t.due) {
		if lane, err = p.overdue, ctx.Err(); err == nil {
			err = lane.Wait(ctx, owner, t.bytes)
		}
	}
	if err == nil && lane != p.whole {
		p.whole.Charge(t.client, t.bytes)
	}
	return err
}
