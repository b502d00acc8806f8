package directory

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// FetchRosters asks every member, and some gateways, for later rosters.
func (s *Source) FetchRosters(ctx context.Context) {
	q := message.AskRosters(s.Network)
	s.Fetch(ctx, q, record.MaxMembers+maxGateways, func(reply message.Reply) error {
		_, err := s.takeUpdate(reply)
		return err
	})
	s.SaveRosters()
}

// Published asks every gateway for later rosters and for its directories, since any
// one may lie or have lost its disk. It fails unless all answer, but for those whose
// URLs are in without.
func (s *Source) Published(ctx context.Context, without []string) ([]*placement.Table, error) {
	roster, tables := s.Network.Roster(), map[uint32]*placement.Table{}
	var failures error
	for _, g := range roster.Gateways {
		if slices.Contains(without, g.URL) {
			continue
		}
		if err := s.collect(ctx, g, tables); err != nil {
			failures = errors.Join(failures, fmt.Errorf("gateway %s: %w", g.URL, err))
		}
	}
	if s.Network.Roster() != roster {
		return s.Published(ctx, without) // it may list other gateways
	}
	return slices.Collect(maps.Values(tables)), failures
}

// collect adds to tables those that a gateway has beyond them.
func (s *Source) collect(ctx context.Context, g record.Gateway, tables map[uint32]*placement.Table) error {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	roster := s.Network.Roster()
	first := max(roster.Params.EpochAt(s.Clock.Now()), 1) - 1
	reply, err := s.askGateway(ctx, g, message.AskHeaders(s.Network, first, message.MaxUpdateHeaders))
	if err != nil {
		return err
	}
	headers, err := s.takeUpdate(reply)
	if err != nil {
		return err
	}
	for _, h := range headers {
		for tables[h.Epoch] == nil && !h.Void(s.Network) {
			if reply, err = s.askGateway(ctx, g, &control.AskDirectory{Epoch: h.Epoch}); err != nil {
				return err
			}
			if reply.Status == message.Retry {
				host.Sleep(ctx, time.Second)
				continue
			}
			table, err := verifyDirectory(s.Network, h.Epoch, reply.Body)
			if err != nil {
				return err
			}
			tables[h.Epoch] = table
		}
	}
	return nil
}
