package discover

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Ping returns nil once a gateway has answered, which shows that the line works. It is for a client whose relay has failed.
// Wide is for one that has reason to think that its gateways ignore pings. Some of those in a row show its address to all the others.
func (c *Client) Ping(ctx context.Context, wide bool) error { return c.gateways.ping(ctx, wide) }

// ping asks one gateway after another, for as long as the line is silent. It keeps to fixed times and direct paths,
// so that neither the relay nor a hostile gateway can prolong the silence. One that ignores it loses its place.
func (g *Gateways) ping(ctx context.Context, wide bool) error {
	answered := errors.New("a gateway has answered")
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	began, gap := time.Now(), g.line.Read().PingGap()
	direct := slices.DeleteFunc(g.pathsTo(record.MaxGateways, false), func(p path) bool { return !p.isDirect() })
	if rest := direct[min(line.Pings, len(direct)):]; wide {
		rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		direct = direct[:min(len(direct), line.Pings+g.widen())]
	}
	var refused atomic.Int32 // A gateway that sheds its callers is no reason to wait, nor to leave the next unasked.
	for i, p := range direct {
		if i >= line.Pings && !host.Sleep(ctx, g.line.Read().Slack) {
			break
		}
		g.start(func() {
			_, err := p.Ask(ctx, &message.Ping{})
			if busy, ok := errors.AsType[*gatewayhttp.BusyError](err); (err == nil || ok && !busy.Unproven) && ctx.Err() == nil {
				g.line.Note() // The answer may be too short to count by itself.
				g.heardFrom(p.route.URL)
				end(answered)
			} else {
				refused.Add(1)
			}
		})
		if i < line.Pings && !host.Sleep(ctx, gap) {
			break
		}
		heard, awaited := g.line.Read().Heard.After(began), int(refused.Load()) <= i
		if heard && !awaited && (i+1 == len(direct) || !wide && i+1 == line.Pings) {
			return &RetryError{Cause: Offline}
		}
		if !wide && (i+1 == line.Pings || heard && awaited) {
			break
		}
	}
	if host.Sleep(ctx, line.Patience(g.line.RTT())); context.Cause(ctx) == answered {
		return nil
	}
	if r := g.line.Read(); len(direct) > 0 && r.Heard.Sub(began) > r.PingLimit() {
		g.reorder(false, direct[0].route.URL, record.MaxGateways)
	}
	return &RetryError{Cause: Offline}
}

// widen returns how many more gateways a wide ping asks. Each that fails doubles that, unless this machine is short of
// processors: to such a machine every gateway seems silent, and each further handshake slows the rest.
func (g *Gateways) widen() int {
	if g.line.Read().Slack > 0 {
		return line.Pings
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unheard = min(g.unheard+1, record.MaxGateways/line.Pings)
	return line.Pings << g.unheard
}

// heardFrom makes a gateway that has answered a ping the first choice.
func (g *Gateways) heardFrom(url string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.unheard = 0
	g.ranking.Move(false, url, 0)
}

// Gauge is [gatewayhttp.Client.Gauge], at the first of the usual gateways to answer.
func (c *Client) Gauge(ctx context.Context, within time.Duration) bool {
	if c.Ping(ctx, false) != nil {
		return false
	}
	paths := c.gateways.pathsTo(record.MaxGateways, false)
	i := slices.IndexFunc(paths, path.isDirect)
	return i >= 0 && paths[i].route.direct.Gauge(ctx, within)
}
