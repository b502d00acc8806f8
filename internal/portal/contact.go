package portal

import (
	"context"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
)

// hasQuorum reports whether enough members to commit a report have answered
// lately. The caller holds p.mu.
func (p *portal) hasQuorum(roster *record.Roster, now time.Time) bool {
	heard := 0
	for _, m := range roster.Members {
		if now.Sub(p.pinged[m.ID]) < quorumGap {
			heard++
		}
	}
	return heard >= int(roster.Threshold)
}

func (p *portal) keepInTouch(ctx context.Context, m *member) {
	for wait := time.Duration(0); host.Sleep(ctx, wait); wait = pingEvery {
		if p.pingMember(ctx, m) {
			p.mu.Lock()
			p.pinged[m.ID] = time.Now()
			p.mu.Unlock()
		}
	}
}

func (p *portal) pingMember(ctx context.Context, m *member) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return p.client.Ping(ctx, m.Addr) == nil
}
