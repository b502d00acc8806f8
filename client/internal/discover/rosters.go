package discover

import (
	"context"
	"math"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
)

// Bootstrap is New for a network of which only the link is known. It asks the link's gateways
// for the rosters, and from then on uses only the gateways that the newest roster lists.
func Bootstrap(ctx context.Context, cfg Config, link record.Link) (*Client, error) {
	c := &Client{clock: cfg.Clock, onKey: cfg.OnKey}
	c.gateways = newGateways(line.NewMeter(cfg.Host.Dial), cfg, fixed(link.Gateways))
	c.gateways.notePassed(link.Passed())
	var update message.Update
	ask, inParts := message.AskUpdate{Fronts: true}, c.gateways.mayFreeze()
	err := c.gateways.sendForUpdate(ctx, ask, inParts, timing{}, func(a *attempt) (err error) {
		update = message.Update{}
		if err = a.reply.Decode(&update); err == nil {
			c.network, err = record.NamedNetwork(link.Network, update.Rosters)
		}
		return err
	})
	if err == nil {
		c.updateRosters(ctx) // a long chain takes more than one request
	}
	if err == nil && inParts { // The fronts come once no roster is lacking.
		err = c.askUpdate(ctx, c.gateways, ask, true, timing{}, func(last *message.Update) error {
			if len(last.Rosters) > 0 {
				return errIncomplete
			}
			return nil
		})
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	update.AddFrontsTo(c.network, true)
	c.gateways.mu.Lock()
	defer c.gateways.mu.Unlock()
	c.gateways.list = follow(c.network, cfg.Experience, link.Gateways)
	return c, nil
}

func (g *Gateways) mayFreeze() bool { return g.experience.MayFreeze() }

// sendForUpdate is send for an update. One that comes in parts is whole by the time that accept has it.
func (g *Gateways) sendForUpdate(ctx context.Context, ask message.AskUpdate, inParts bool, t timing, accept func(*attempt) error) error {
	if inParts {
		ask.Part, t.sequel = 1, func(ctx context.Context, a *attempt) error { return a.gather(ctx, ask) }
	}
	return g.send(ctx, &ask, t, accept)
}

// gather follows the reply to ask. It fetches the other parts from the same gateway, and leaves the whole as the reply's body.
func (a *attempt) gather(ctx context.Context, ask message.AskUpdate) error {
	var whole []byte
	for a.reply.Status == message.OK {
		var part message.UpdatePart
		if err := a.reply.Decode(&part); err != nil {
			return err
		}
		if whole = append(whole, part.Bytes...); !part.More || ask.Part == math.MaxUint8 {
			a.reply.Body = whole
			break
		}
		ask.Part++
		if err := a.run(ctx, wire.Marshal(message.Encode(&ask)), 0); err != nil {
			return err
		}
	}
	return nil
}

// askUpdate asks one of g's gateways for new rosters, and for any headers that ask names.
// It tries other gateways until accept takes an answer, which has fronts only if some were new.
// Only someone who follows a link has a use for proposals.
func (c *Client) askUpdate(ctx context.Context, g *Gateways, ask message.AskUpdate, forLink bool, t timing, accept func(*message.Update) error) error {
	request := message.AskHeaders(c.network, ask.Epoch, ask.Epochs)
	request.Fronts = ask.Fronts || g.hiding() // Then nobody waits, and a portal cannot withhold them for long.
	return g.sendForUpdate(ctx, *request, g.mayFreeze() && !g.hiding(), t, func(a *attempt) error {
		var update message.Update
		if err := a.reply.Decode(&update); err != nil {
			return err
		}
		if err := c.network.Extend(update.Rosters...); err != nil {
			return err
		}
		if !update.AddFrontsTo(c.network, forLink) {
			update.Fronts, update.Countersigned = nil, nil
		}
		return accept(&update)
	})
}

// fetchRosters asks g's gateways for new rosters or fronts, until one has any. It reports whether one had.
func (c *Client) fetchRosters(ctx context.Context, g *Gateways, forLink bool) bool {
	have := c.network.Roster()
	err := c.askUpdate(ctx, g, message.AskUpdate{Fronts: true}, forLink, timing{}, func(update *message.Update) error {
		if c.network.Roster() == have && update.Fronts == nil && update.Countersigned == nil {
			return errIncomplete
		}
		return nil
	})
	return err == nil
}

// FetchRosters tries to fetch any new ones, though nobody has said that there are some.
func (c *Client) FetchRosters(ctx context.Context) {
	if c.askUpdate(ctx, c.gateways, message.AskUpdate{}, false, timing{}, func(*message.Update) error { return nil }) == nil {
		c.updateRosters(ctx)
	}
}

// updateRosters tries to fetch new rosters, if a gateway or the council has said that there are any.
func (c *Client) updateRosters(ctx context.Context) {
	for c.rosterIsStale() || c.gateways.report.Load().roster > c.network.Roster().Version {
		if !c.fetchRosters(ctx, c.gateways, false) {
			return
		}
	}
}

// rejoin asks a council of one whether a restore has replaced any of the client's rosters, which the versions in replies would not show.
// It shows the member its era, in case that was restored with a clock so slow that its own seems earlier.
func (c *Client) rejoin(ctx context.Context) {
	ours := c.network.Roster()
	if c.network.Settled() > ours.Version {
		return
	}
	ask := message.AskRosters(c.network)
	if ours.Era != 0 {
		ask.Began = c.network.AtEraStart().Roster()
	}
	r := &round{request: ask, servers: peers(ours.Members), want: 1, timing: timing{usual: 200 * time.Millisecond, most: time.Second}}
	_ = c.sendRound(ctx, r, func(_ int, reply message.Reply, _ timebound.Sample) { // It asks again before each puzzle.
		if update := new(message.Update); reply.Decode(update) == nil {
			_ = c.network.Extend(update.Rosters...)
		}
	})
}

// rosterIsStale reports whether the council has a roster that the client has not received.
func (c *Client) rosterIsStale() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.newestRoster > c.network.Roster().Version
}

// A LinkFault is what is wrong with the link that a client was given. The client does not use the gateway concerned.
type LinkFault string

// LinkUnlisted says that it names a front that the client's list lacks. Whether that is old or forged
// cannot be told, and does not matter: anyone may have taken over a name that was given up.
const LinkUnlisted LinkFault = "unlisted"

// WatchLink fetches the rosters that a link is to be judged by. It calls report once CheckLink's answer
// should be shown, and again whenever it has fetched more. It returns when it can do no more, or ctx ends.
//
// A gateway that no known roster lists is either new or a forger's. The council's replies
// name the newest roster, so they settle which. If the listed gateways cannot reach the
// council or supply that roster, the unlisted gateway is asked for rosters, and for nothing
// else. That reveals the client's address to it, but it is how someone whose gateways
// are all blocked gets back in with a fresh link. So report is called first.
func (c *Client) WatchLink(ctx context.Context, link record.Link, report func()) {
	for reported := false; ctx.Err() == nil; reported = true {
		_, unlisted := c.CheckLink(link)
		confirmed := len(unlisted) > 0 && c.ConfirmRoster(ctx)
		if _, unlisted = c.CheckLink(link); confirmed && len(unlisted) > 0 {
			c.fetchRosters(ctx, c.gateways, true) // The council's replies say nothing of fronts.
		}
		if _, unlisted = c.CheckLink(link); confirmed || len(unlisted) == 0 {
			report()
			return
		}
		if ctx.Err() != nil {
			return
		}
		if !reported {
			report()
		}
		g := c.gateways.beside(unlisted)
		grew := c.fetchRosters(ctx, g, true)
		g.Close()
		if grew {
			report()
		} else {
			host.Sleep(ctx, line.Patience(c.Line().RTT()))
		}
	}
}

// ConfirmRoster fetches any new rosters, and reports whether the council confirms, in time, that the client has its newest.
func (c *Client) ConfirmRoster(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, line.Patience(c.Line().RTT()))
	defer cancel()
	c.rejoin(ctx)
	for ok := true; ok; ok = host.Sleep(ctx, time.Second) {
		if c.askTime(ctx) && !c.rosterIsStale() {
			return true
		}
	}
	return false
}

// CheckLink returns what is wrong with a link by the rosters and fronts now known, and those of its fronts that
// may have been listed since. One that the council has removed is among them only if the link is newer than that roster.
func (c *Client) CheckLink(link record.Link) (fault LinkFault, unlisted []record.Gateway) {
	newer := link.Passed().After(c.network.Params().Start(c.network.Roster().Since + 1))
	for _, g := range link.Gateways {
		if c.network.Listed(g) {
			continue
		}
		fault = LinkUnlisted
		if newer || !c.network.Retired(g) {
			unlisted = append(unlisted, g)
		}
	}
	return fault, unlisted
}
