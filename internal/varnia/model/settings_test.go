package model

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/seating"
)

func TestBadSettings(t *testing.T) {
	for name, spoil := range map[string]func(*seating.Settings){
		"epoch":   func(s *seating.Settings) { s.Epoch = 0 },
		"reserve": func(s *seating.Settings) { s.Reserve = seating.Whole },
		"budget":  func(s *seating.Settings) { s.Refills.Rate = 0 },
		"width":   func(s *seating.Settings) { s.Width = 0 },
	} {
		set := seating.Defaults(0, 6*time.Hour, 13)
		spoil(&set)
		if checkSettings(set) == nil {
			t.Errorf("a bad %s was accepted", name)
		}
	}
}
