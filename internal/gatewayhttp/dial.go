package gatewayhttp

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier/browser"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

var (
	errResting = errors.New("handshakes at its address keep being cut, so another name is being tried there")
	errDropped = errors.New("nobody was waiting for the dial")
)

// A dial is a [schedule.Dial] that is being carried out. It is under the lock of the Experience, until it is done.
type dial struct {
	*schedule.Dial
	client *Client
	done   chan struct{}
	conn   *conn // nil if it has failed
	err    error // of the trial that got furthest
}

type trial struct {
	*schedule.Trial
	conn *conn
	stop context.CancelFunc
}

// connect returns a new connection, by whichever way the scheduler finds. Otherwise it says how far that got.
func (c *Client) connect(ctx context.Context) (*conn, schedule.Fault, error) {
	e, d := c.experience, &dial{client: c, done: make(chan struct{}), err: errResting}
	e.tell(func(s *schedule.Scheduler, now time.Time) {
		d.Dial = s.Dial(&c.target, now)
		e.dials[d.Dial] = d
	})
	var fault schedule.Fault
	defer context.AfterFunc(ctx, func() {
		e.tell(func(s *schedule.Scheduler, now time.Time) {
			if e.dials[d.Dial] != nil {
				fault, d.err = d.Waiting(), net.ErrClosed
				s.Cancel(d.Dial, now)
				d.end(nil)
			}
		})
	})()
	<-d.done
	if d.conn != nil {
		return d.conn, schedule.NoFault, nil
	}
	if d.Dropped {
		d.err = errDropped
	}
	return nil, max(fault, d.Fault), d.err
}

// end stops whatever trials the dial still has, so that none can end it again.
func (d *dial) end(cn *conn) {
	e := d.client.experience
	delete(e.dials, d.Dial)
	for order := range e.trials {
		if order.Dial == d.Dial {
			e.stopTrial(order)
		}
	}
	d.conn = cn
	close(d.done)
}

// await counts a caller who wants a connection, until leave is called.
func (c *Client) await(wide bool) (leave func()) {
	add := func(n int) {
		c.experience.tell(func(*schedule.Scheduler, time.Time) {
			c.target.Callers += n
			if wide {
				c.target.Wide += n
			}
		})
	}
	add(1)
	return func() { add(-1) }
}

// begin starts a trial, which tells the scheduler how it goes unless that has stopped it.
func (d *dial) begin(order *schedule.Trial) *trial {
	c, e := d.client, d.client.experience
	ctx, stop := context.WithCancel(context.Background())
	t := &trial{order, &conn{way: order.Way, padding: newPadding()}, stop}
	go func() {
		defer stop()
		var found []netip.Addr
		var err error
		reached := false
		if t.Way.IsLookup() {
			found, err = c.lookUp(ctx, t.Way)
		} else {
			err = c.open(ctx, t.conn, func(at netip.Addr) {
				reached = true
				e.tell(func(s *schedule.Scheduler, now time.Time) { s.Reached(order, at, now) })
			})
		}
		e.tell(func(s *schedule.Scheduler, now time.Time) {
			wanted := e.trials[order] != nil
			delete(e.trials, order)
			switch {
			case !wanted && t.conn.ClientConn != nil:
				go t.conn.Close()
			case !wanted:
			case err != nil:
				fault := faultOf(t.Way, err, reached)
				if fault > d.Fault {
					d.err = err
				}
				s.Failed(order, fault, now)
			case t.Way.IsLookup():
				s.Found(order, found, now)
			default:
				failed, late := s.Connected(order, now)
				if c.kind == censored {
					t.conn.noteTried(failed, late)
				}
				d.end(t.conn)
			}
		})
	}()
	return t
}

// faultOf returns the step at which a trial has failed.
func faultOf(way schedule.Way, err error, reached bool) schedule.Fault {
	switch {
	case errors.As(err, new(*net.DNSError)):
		return schedule.NoName
	case !reached:
		return schedule.NoConnection
	case isBusyAlert(err) && way.Front.Pin != record.Hash{}: // Only our own servers mean that by it, and they have pins.
		return schedule.Overloaded
	case errors.Is(err, browser.ErrDate):
		return schedule.Expired
	case errors.Is(err, errWrongKey), errors.As(err, new(x509.HostnameError)), errors.As(err, new(x509.UnknownAuthorityError)), errors.As(err, new(x509.CertificateInvalidError)):
		return schedule.Impostor
	case errors.Is(err, line.ErrStalled):
		return schedule.Silent
	}
	return schedule.Cut
}
