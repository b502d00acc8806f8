package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/history"
)

func TestAFloodIsCountedOverAllItsSenders(t *testing.T) {
	for senders, void := range map[int]bool{0: true, 9: true, 10: false} {
		s := newStory(t)
		s.Add(history.Flooded{Planned: 1000})
		for range senders {
			s.Add(history.Flooded{Sent: 99, Skipped: 1})
		}
		if s.voidBecause(t, "flood") != void {
			t.Errorf("%d of 10 senders logged their part: want void to be %t", senders, void)
		}
	}
}

func TestABadStartIsReported(t *testing.T) {
	s, dir := newStory(t), t.TempDir()
	s.Add(history.BadStart{Warmup: 9 * time.Second, Late: 3})
	r := s.judge(t)
	if err := r.Write(dir); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(filepath.Join(dir, "report.html"))
	for _, text := range []string{r.String(), string(page)} {
		if !strings.Contains(text, "3 relays were not ready after a warm-up of 9 s") {
			t.Errorf("no word of it in:\n%.400s", text)
		}
	}
}
