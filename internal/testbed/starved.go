package testbed

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/host"
)

// StarveDials has the person's dials over UDP send nothing for some time, as if they waited for a processor. Open connections go on.
func (p *Person) StarveDials(d time.Duration) {
	p.world.logf("the dials of %s wait for %v", p, d)
	p.starvedUntil.Store(new(time.Now().Add(d)))
}

func (p *Person) starving(dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if until := p.starvedUntil.Load(); until != nil && time.Until(*until) > 0 {
			host.Sleep(ctx, time.Until(*until))
		}
		return dial(ctx, addr)
	}
}
