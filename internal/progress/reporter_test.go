package progress

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 5452.
func TestAReportThatCouldNotBeWrittenIsSoonTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "later")
		go NewReporter(dir, "", func(string) {}).Run(t.Context(), time.Now)
		synctest.Wait()
		os.Mkdir(dir, 0o700)
		time.Sleep(2 * time.Second)
		if _, err := os.Stat(reportFile(dir)); err != nil {
			t.Error(err)
		}
	})
}
