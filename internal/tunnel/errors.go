package tunnel

import (
	"errors"
	"net"
	"os"
	"syscall"
)

var (
	// ErrDown means that a [Client] has no connection at present.
	ErrDown = errors.New("the tunnel is down")

	errWrongPortal  = errors.New("something other than the portal answered")
	errPeerClosed   = errors.New("the other end closed the session, or no longer has it")
	errNoConnection = errors.New("the session was left too long without a relay")
	errProtocol     = errors.New("the other end broke the tunnel's protocol")
)

// A Stage is how far a [Dial] has come.
type Stage int

const (
	ReachedNothing Stage = iota
	ReachedAddress       // TCP connected, or a datagram came back under the secret
	ReachedRelay         // the relay proved its key
	ReachedPortal        // the portal proved its key
)

// anonymous strips the addresses that package net puts in its errors.
func anonymous(err error) error {
	for {
		op, ok := errors.AsType[*net.OpError](err)
		if !ok || op.Err == nil {
			return err
		}
		err = op.Err
	}
}

// A Refusal is the portal's reason for not connecting a stream. It travels as
// the error code of the stream's reset, where zero means only that it broke.
type Refusal uint32

const (
	ErrNotAllowed Refusal = 1 + iota
	ErrNoSuchHost
	ErrRefused
	ErrUnreachable
	ErrNoRoom
)

func (r Refusal) Error() string {
	switch r {
	case ErrNotAllowed:
		return "the portal does not allow that destination"
	case ErrNoSuchHost:
		return "the portal found no host of that name"
	case ErrRefused:
		return "the destination refused the connection"
	case ErrNoRoom:
		return "the portal has no room for another of this client's connections"
	}
	return "the portal could not reach the destination"
}

func refusalFor(err error) Refusal {
	if r, ok := errors.AsType[Refusal](err); ok {
		return r
	}
	if _, ok := errors.AsType[*net.DNSError](err); ok && !os.IsTimeout(err) {
		return ErrNoSuchHost
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return ErrRefused
	}
	return ErrUnreachable
}
