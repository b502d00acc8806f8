package discover

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
)

// Ping has a gateway send something over the line, for its meter to hear. It is for a client whose relay has failed.
func (c *Client) Ping(ctx context.Context) { c.gateways.ping(ctx) }

// ping asks one gateway after another, for as long as the line is silent. It keeps to fixed times and
// direct paths, so that neither the relay nor a hostile gateway can prolong the silence.
func (g *Gateways) ping(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, gap := time.Now(), g.line.Read().PingGap()
	for _, p := range g.pathsTo(line.Pings, false) {
		if !p.isDirect() {
			continue
		}
		g.start(func() {
			_, err := p.Ask(ctx, &message.Ping{})
			if _, busy := errors.AsType[*gatewayhttp.BusyError](err); err == nil || busy {
				g.line.Note() // The answer may be too short to count by itself.
				cancel()
			}
		})
		if !host.Sleep(ctx, gap) {
			return
		}
		if g.line.Read().Heard.After(began) {
			break
		}
	}
	host.Sleep(ctx, line.Patience(g.line.RTT()))
}
