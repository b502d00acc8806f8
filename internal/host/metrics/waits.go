package metrics

import (
	"iter"
	"time"
)

// WaitsFunc publishes how many people wait, and how many of those have for over some times. Waits is read at each scrape.
func (r *Registry) WaitsFunc(name, help string, waits iter.Seq[time.Duration]) {
	for _, over := range []time.Duration{0, 15 * time.Second, time.Minute, 5 * time.Minute} {
		r.GaugeFunc(name, help, func() (n int64) {
			for waited := range waits {
				if waited >= over {
					n++
				}
			}
			return n
		}, "over", over.String())
	}
}
