package testbed_test

import (
	"context"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/release"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/update"
)

func TestADormantClientThatIsAskedToUpdateShowsNoGatewayItsAddress(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{People: 1, Lifelines: 1}, func(w *testbed.World) {
		p := w.People[0]
		p.Rest()
		w.Await("dormancy", 10*time.Minute, func() bool { return p.Client.Status().Dormant })
		list := p.Client.ReleaseWays()
		f := &update.Fetcher{Ways: func() []release.Way {
			ways := list()
			for i, way := range ways {
				if way.Direct && way.Name != "the relay" {
					ways[i].Get = func(ctx context.Context, a release.Ask) ([]byte, error) {
						w.T.Errorf("it asked %s directly", way.Name)
						return way.Get(ctx, a)
					}
				}
			}
			return ways
		}}
		_, err := f.Newest(context.Background(), "v1.0.0", false)
		if err != nil {
			w.T.Error(err)
		}
	})
}
