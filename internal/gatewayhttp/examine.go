package gatewayhttp

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/schedule"
)

// Examine sends a request by one way alone, whatever e has held against that, and returns the step at which it fails.
// If it took a public resolver, e is told so, and later dials need not wait for all that has failed.
func (e *Experience) Examine(ctx context.Context, way schedule.Way, dial Dialer, passed time.Time) schedule.Fault {
	s := &showing{all: &e.showings, name: way.Front.ServerName()}
	return s.end(e.examine(ctx, way, s.dialer(dial), passed))
}

// HasWorked reports whether any way through a front has lately served.
func (e *Experience) HasWorked(front record.Gateway) (worked bool) {
	e.Locked(func() { worked = e.scheduler.HasWorked(front) })
	return worked
}

func (e *Experience) examine(ctx context.Context, way schedule.Way, dial Dialer, passed time.Time) schedule.Fault {
	fresh := NewExperience(nil, e.lookup, nil)
	fresh.SetClock(e.now)
	c := newClient(way.Front, dial, fresh, plain)
	defer c.Close()
	c.SetPassed(passed)
	c.target.Ways = []schedule.Way{way}
	if way.Method == schedule.ByName && e.lookup != nil && schedule.Name(way.Front) != "" {
		c.target.Ways = append(c.target.Ways, schedule.Way{Front: way.Front, Method: schedule.ByLookup})
	}
	defer c.await(false)()
	cn, fault, err := c.connect(ctx)
	if err != nil {
		return fault
	}
	defer cn.Close()
	if cn.Reserve() != nil {
		return schedule.NotPassedOn
	}
	resp, reply, err := c.exchange(ctx, cn, wire.Marshal(message.Encode(&message.Ping{})), maxReply, cn.padding)
	if err == nil {
		reply, err = interpret(resp, reply)
	}
	if errors.As(err, new(*BusyError)) {
		return schedule.Overloaded
	} else if err != nil || wire.Unmarshal(reply, new(message.Reply)) != nil {
		return schedule.NotPassedOn
	}
	if way.Method == schedule.ByHTTPS {
		e.resolver.Store(fresh.resolver.Load())
		e.tell(func(s *schedule.Scheduler, now time.Time) {
			s.Answered(&schedule.Target{Gateway: way.Front.URL}, way, false, now)
		})
	}
	return schedule.NoFault
}
