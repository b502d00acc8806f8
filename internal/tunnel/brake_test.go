package tunnel

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPortalThatHasRefusedGetsClientsOnlyAsItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 100
		var b brake
		expect := func(when string, want int) {
			got := 0
			for range crowd {
				if b.lets() {
					got++
				}
			}
			if got != want {
				t.Errorf("%s: %d were forwarded, want %d", when, got, want)
			}
		}
		expect("at first", crowd)
		b.answered(false)
		expect("after a refusal", 0)
		time.Sleep(8 * holdOff)
		expect("after the pause", 3)
		b.answered(true)
		expect("after an answer", 2)
		time.Sleep(waryFor)
		expect("though some are never answered", crowd)
	})
}
