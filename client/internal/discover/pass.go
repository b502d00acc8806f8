package discover

import (
	"context"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/pass"
	"example.com/hopscotch/internal/proto/record"
)

// Pass has the council certify an identity's pass for the present week. If the
// week was wrong the replies set the clock, so the next call may succeed.
func (c *Client) Pass(ctx context.Context, identity record.Seed, home record.Home) (*pass.Held, error) {
	roster := c.network.Roster()
	request, p := pass.Ask(c.network.ID(), identity, home, pass.WeekOf(c.Epoch()))
	statement := p.Statement(c.network.ID())
	err := c.askCouncil(ctx, roster, councilQuery{
		timing:     timing{usual: time.Second, most: message.MaxDeadline},
		fixedEpoch: true,
		request:    func() message.Request { return request },
		take: func(m record.Member, reply message.Reply) bool {
			vote := record.Vote{Member: m.ID}
			signed := reply.Decode(&vote.Signature) == nil && m.Key.Verify(statement, vote.Signature)
			if signed {
				p.Votes = append(p.Votes, vote)
			}
			return signed
		},
		missing: func(int, bool) int { return max(0, int(roster.Threshold)-len(p.Votes)) },
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}
