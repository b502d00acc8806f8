package discover

import (
	"context"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
)

// Bootstrap fetches the rosters of the network that a link names. That is all that
// the link's gateways are asked: from then on g has only those of the newest roster.
func Bootstrap(ctx context.Context, g *Gateways, link record.Link) (*record.Network, error) {
	g.Use(link.Gateways, nil)
	var network *record.Network
	more := false
	err := g.post(ctx, &message.AskBulletin{}, timing{}, func(x exchange) error {
		var b message.Bulletin
		if err := x.reply.Decode(&b); err != nil {
			return err
		}
		if len(b.Rosters) == 0 || b.Rosters[0].Hash() != link.Network {
			return record.ErrForged
		}
		var err error
		network, err = record.NewNetwork(b.Rosters[0], b.Rosters[1:]...)
		more = len(b.Rosters) == message.MaxBulletinRosters
		return err
	})
	if err != nil {
		return nil, err
	}
	for more {
		more, _ = extend(ctx, g, network)
	}
	g.Use(network.Roster().Gateways, nil)
	return network, nil
}

// extend asks g's gateways for the next rosters. It reports whether it got any,
// and which gateways answered.
func extend(ctx context.Context, g *Gateways, network *record.Network) (grew bool, answered []record.Gateway) {
	have := network.Roster().Version
	err := g.post(ctx, &message.AskBulletin{Roster: have + 1}, timing{}, func(x exchange) error {
		var b message.Bulletin
		if err := x.reply.Decode(&b); err != nil {
			return err
		}
		answered = append(answered, x.gateway)
		if network.Extend(b.Rosters...) != nil || network.Roster().Version == have {
			return errLacking
		}
		return nil
	})
	return err == nil, answered
}

// AskUnlisted asks some gateways that the client's roster does not list for newer
// rosters, and for nothing else. It returns those that have answered. One that
// the council has signed for can prove it so; the others have learned the client's address.
func (r *Runner) AskUnlisted(ctx context.Context, unlisted []record.Gateway) (answered []record.Gateway) {
	g := &Gateways{Meter: r.gateways.Meter, tunnel: r.gateways.tunnel}
	defer g.Close()
	g.Use(unlisted, nil)
	for grew := true; grew; {
		var more []record.Gateway
		grew, more = extend(ctx, g, r.network)
		answered = append(answered, more...)
	}
	r.gateways.Use(r.network.Roster().Gateways, nil)
	return answered
}

// FetchRosters asks a listed gateway for new rosters, whatever it has said of them.
func (r *Runner) FetchRosters(ctx context.Context) error {
	err := r.bulletin(ctx, 0, 0, func() bool { return true })
	r.Refresh(ctx)
	return err
}

// Refresh tries to fetch new rosters, if a gateway or the council has said that there are any.
func (r *Runner) Refresh(ctx context.Context) {
	for {
		have := r.network.Roster().Version
		if _, rumoured := r.gateways.rumours(); rumoured <= have && !r.Behind() {
			return
		}
		if r.bulletin(ctx, 0, 0, func() bool { return r.network.Roster().Version > have }) != nil {
			return
		}
	}
}

// Behind reports whether the council has a roster that the client has not been shown.
func (r *Runner) Behind() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.newest > r.network.Roster().Version
}
