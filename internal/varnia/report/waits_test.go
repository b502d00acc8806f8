package report

import (
	"encoding/xml"
	"math"
	"strings"
	"testing"
)

func TestThePlotOfWaitsShowsFailures(t *testing.T) {
	crowd := Distribution{Name: "a <crowd>", Waits: []Wait{{Seconds: 1}, {Seconds: 2, Stranded: true}, {Seconds: 3}, {Seconds: math.Inf(1)}}}
	if got := crowd.connectedBy(1e9); got != 0.75 {
		t.Errorf("the curve ends at %v, want 0.75", got)
	}
	r := Report{Void: []string{"late"}, Distributions: []Distribution{{Name: "nobody"}, crowd}}
	svg := r.WaitsSVG()
	if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"FAILED RUN", "p99 ∞ s", "75.00% connected", "25.00% stranded"} {
		if !strings.Contains(svg, want) {
			t.Errorf("the plot does not say %q", want)
		}
	}
	for _, unwanted := range []string{"nobody", "NaN", "Inf"} {
		if strings.Contains(svg, unwanted) {
			t.Errorf("the plot has %q", unwanted)
		}
	}
}
