package trial

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/varnia/report"
)

func TestAMarkForLongWaitsExcusesNoOtherFigure(t *testing.T) {
	knownbug.Open(t, 1224, "ten thousand moves were excused")
	all, err := loadTerms()
	if err != nil {
		t.Fatal(err)
	}
	marked := &trial{terms: all["overload-short-portal"], report: new(report.Report)}
	if marked.judge([]byte(`{"asks": [{"p99": 40}], "figures": {"rehops": 10000}}`)) == nil {
		t.Error("ten thousand moves were excused")
	}
}
