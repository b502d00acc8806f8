package host

import (
	"bytes"
	"testing"
	"time"
)

func TestAClockOutlastsItsProcessButNotItsMachine(t *testing.T) {
	if bootID() == "" {
		t.Skip("this system does not name its boots")
	}
	wrong := &Host{NowFunc: func() time.Time { return time.Now().AddDate(-3, 0, 0) }}
	first := new(Host).NewClock()
	first.Set(time.Now())
	saved := first.Save()

	restored := wrong.NewClock()
	if restored.Restore(saved); time.Since(restored.Now()).Abs() > time.Minute || !restored.Span().Before(time.Now().Add(time.Minute)) {
		t.Errorf("after a restart of the process: %+v", restored.Span())
	}
	rebooted := wrong.NewClock()
	if rebooted.Restore(bytes.Replace(saved, []byte("-"), []byte("x"), 1)); rebooted.IsSet() {
		t.Error("a clock from another boot was believed")
	}
}
