package gather

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// meetingPlace is an address that no other test has, at a port that systems do not choose.
func meetingPlace() string {
	return fmt.Sprintf("127.%d.%d.%d:%d", 1+rand.N(250), 1+rand.N(250), 1+rand.N(250), 2100+rand.N(800))
}

func TestNoMachineLeavesAMeetingBeforeTheLastComesAndAllLearnOneTime(t *testing.T) {
	const machines, meetings = 5, 3
	var (
		addr = meetingPlace()
		came [meetings]atomic.Int64
		told [meetings][machines]time.Time
		all  sync.WaitGroup
	)
	for machine := range machines {
		all.Go(func() {
			for i := range meetings {
				time.Sleep(rand.N(50 * time.Millisecond))
				came[i].Add(1)
				met, err := Meet(t.Context(), addr, machine, machines)
				if told[i][machine] = met; err != nil || came[i].Load() < machines {
					t.Errorf("machine %d left meeting %d when %d had come: %v", machine, i, came[i].Load(), err)
				}
			}
		})
	}
	all.Wait()
	for _, times := range told {
		for _, met := range times {
			if !met.Equal(times[0]) || time.Since(met).Abs() > time.Hour {
				t.Fatalf("the machines were told %v", times)
			}
		}
	}
}

func TestAMeetingThatIsGivenUpNamesTheMissing(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	if _, err := Meet(ctx, meetingPlace(), 0, 3); err == nil || !strings.Contains(err.Error(), "[1 2]") {
		t.Fatal(err)
	}
}
