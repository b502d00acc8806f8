package user

import (
	"context"
	"errors"
	"slices"

	"example.com/hopscotch/cmd/internal/cli"
	releases "example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/update"
)

// A running client or relay lends its ways to "hopscotch update", which may be run by root, or
// from a copy of the program in another folder. The borrower verifies all that comes.
type loanRequest struct {
	Way string // empty to ask only for the list
	Ask releases.Ask
}

type loanReply struct {
	Ways  []releases.Way
	Piece []byte
	Busy  bool
	Error string
}

// lendWays answers borrowWays until ctx ends.
func lendWays(ctx context.Context, p cli.Process, ways func() []releases.Way) {
	serveRequests(ctx, p, "update", func(ctx context.Context, request loanRequest) loanReply {
		reply, err := loanReply{Ways: ways()}, errors.New("that way has closed")
		i := slices.IndexFunc(reply.Ways, func(w releases.Way) bool { return w.Name == request.Way })
		if i >= 0 {
			reply.Piece, err = reply.Ways[i].Get(ctx, request.Ask)
		}
		if err != nil {
			reply.Busy, reply.Error = errors.Is(err, releases.ErrBusy), err.Error()
		}
		return reply
	})
}

// borrowWays returns a Fetcher that uses the client or relay in dir, or an error if none answers.
func borrowWays(ctx context.Context, dir string) (*update.Fetcher, error) {
	list := func() ([]releases.Way, error) {
		reply, err := askClient[loanReply](ctx, dir, "update", loanRequest{})
		for i, way := range reply.Ways {
			reply.Ways[i].Get = func(ctx context.Context, a releases.Ask) ([]byte, error) {
				return borrowPiece(ctx, dir, loanRequest{way.Name, a})
			}
		}
		return reply.Ways, err
	}
	_, err := list()
	return &update.Fetcher{Keys: self.Keys, Ways: func() []releases.Way {
		ways, _ := list() // If it has stopped, there are none.
		return ways
	}}, err
}

func borrowPiece(ctx context.Context, dir string, request loanRequest) ([]byte, error) {
	reply, err := askClient[loanReply](ctx, dir, "update", request)
	switch {
	case reply.Busy:
		err = releases.ErrBusy
	case reply.Error != "":
		err = errors.New(reply.Error)
	}
	return reply.Piece, err
}
