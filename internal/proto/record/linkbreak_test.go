package record_test

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestALinkThatIsBrokenInItsSchemeOpens(t *testing.T) {
	const scheme = "hopscotch-invite://"
	link := scheme + record.EncodeLink(new(record.Link))
	for i := range len(scheme) + 1 {
		for _, gap := range []string{"\n", " \r\n> "} {
			pasted := "Hopscotch - use " + link[:i] + gap + link[i:]
			if _, _, err := record.FindLink(pasted, scheme); err != nil {
				t.Errorf("%.30q: %v", pasted, err)
			}
		}
	}
}
