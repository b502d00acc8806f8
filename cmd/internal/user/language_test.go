package user

import (
	"errors"
	"regexp"
	"testing"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/phrase"
)

func TestWarningsAboutTheWholeDeviceAreTranslatedWhole(t *testing.T) {
	refusal := new(connection).refuseOpenRestart(errors.New("systemd does not start its network"))
	english := regexp.MustCompile(`\b(the|this|its|and)\b`)
	for _, l := range phrase.Languages[1:] {
		for _, err := range []error{errors.Join(refusal, errKeptOffline), errUnsealed, host.ErrCaptured} {
			if said := l.Repeat(err.Error()); english.MatchString(said) {
				t.Errorf("in %s: %s", l.Tag, said)
			}
		}
	}
}
