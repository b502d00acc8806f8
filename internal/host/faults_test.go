package host

import (
	"io"
	"testing"
	"testing/synctest"
)

func TestAChangeThatHangsFailsAndIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var disk Faults
		thaw := make(chan struct{})
		if disk.Try(func() error { <-thaw; return nil }) == nil || disk.Check() == nil {
			t.Error("a disk that hangs counts as sound")
		}
		if disk.Try(func() error { t.Error("a later change began"); return nil }) == nil {
			t.Error("a later change succeeded")
		}
		close(thaw)
		synctest.Wait()
		if err := disk.Try(func() error { return io.EOF }); err != io.EOF || disk.Check() != nil {
			t.Errorf("once the disk works, a change gives %v, and the check %v", err, disk.Check())
		}
	})
}
