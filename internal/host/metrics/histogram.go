package metrics

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// bucketBounds are in seconds. The last is beyond the deadline of any request.
var bucketBounds = [...]float64{0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30}

// A Histogram records how long things take. What it publishes changes only once in
// every Bin observations, so that one person's request is not visible.
type Histogram struct {
	mu                  sync.Mutex
	observed, published durations
}

type durations struct {
	count   int64
	seconds float64
	within  [len(bucketBounds)]int64 // how many took no longer than each bound
}

// Histogram returns a new Histogram, whose name should end in "_seconds".
func (r *Registry) Histogram(name, help string, labels ...string) *Histogram {
	h := new(Histogram)
	r.add(series{name: prefix + name, kind: "histogram", help: help, labels: labels, histogram: h})
	return h
}

// ObserveSince records something that began at start and has just ended.
func (h *Histogram) ObserveSince(start time.Time) {
	seconds := time.Since(start).Seconds()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.observed.count++
	h.observed.seconds += seconds
	for i, bound := range bucketBounds {
		if seconds <= bound {
			h.observed.within[i]++
		}
	}
	if h.observed.count%Bin == 0 {
		h.published = h.observed
	}
}

func (h *Histogram) write(w io.Writer, name string, labels []string) {
	h.mu.Lock()
	d := h.published
	h.mu.Unlock()
	bucket := func(bound string, count int64) {
		fmt.Fprintf(w, "%s_bucket%s %d\n", name, renderLabels(slices.Concat(labels, []string{"le", bound})), count)
	}
	for i, bound := range bucketBounds {
		bucket(fmt.Sprint(bound), d.within[i])
	}
	bucket("+Inf", d.count)
	fmt.Fprintf(w, "%s_sum%s %.3f\n", name, renderLabels(labels), d.seconds)
	fmt.Fprintf(w, "%s_count%s %d\n", name, renderLabels(labels), d.count)
}
