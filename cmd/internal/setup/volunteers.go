package setup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding/inventory"
	"example.com/hopscotch/internal/uplink"
)

const (
	// linkEnrollers keeps a volunteers' link short. Relays learn the other portals from these.
	linkEnrollers = 8
	// enrollerWait is how long an enroller has to answer. To another operator's secret it never does.
	enrollerWait = 10 * time.Second
)

// volunteersLink returns the link of one party's portals. They prove their operator's key, since the inventory's may have leaked and been replaced.
func volunteersLink(ctx context.Context, h *host.Host, n *record.Network, portals []*inventory.Server) (uplink.Link, error) {
	operators := make([]record.Key, len(portals))
	var asking sync.WaitGroup
	for i, s := range portals {
		asking.Go(func() { operators[i] = operatorAt(ctx, h, n, s.Address.String()) })
	}
	asking.Wait()

	first := slices.IndexFunc(operators, func(k record.Key) bool { return k != record.Key{} })
	if first < 0 {
		return uplink.Link{}, fmt.Errorf(`no portal of %+q answered with a listed operator's key: start one, or use "hopscotchd link"`, portals[0].Party)
	}
	link := uplink.Link{Network: n.ID(), Operator: operators[first]}
	for i, s := range portals {
		if operators[i] != (record.Key{}) && operators[i] != link.Operator {
			return uplink.Link{}, fmt.Errorf("%s and %s have different operator's keys: if one has leaked, replace the rest of its portals first", portals[first].Name, s.Name)
		}
		if i < linkEnrollers {
			link.Enrollers = append(link.Enrollers, s.Address.String())
		}
	}
	return link, nil
}

// operatorAt returns the listed operator whose key an enroller has, or zero.
func operatorAt(ctx context.Context, h *host.Host, n *record.Network, enroller string) record.Key {
	ctx, cancel := context.WithTimeout(ctx, enrollerWait)
	defer cancel()
	listed := map[record.Key]bool{}
	for _, p := range n.Roster().Portals {
		listed[p.Operator] = true
	}
	proved := make(chan record.Key, len(listed))
	var dials sync.WaitGroup
	for operator := range listed {
		dials.Go(func() {
			if conn, err := uplink.Dial(ctx, h, uplink.Enroller(n.ID(), operator, enroller), record.NewSeed().Signer(), h.Now()); err == nil {
				conn.Close()
				proved <- operator
				cancel()
			}
		})
	}
	dials.Wait()
	close(proved)
	return <-proved
}
