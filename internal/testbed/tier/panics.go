package tier

import (
	"os"

	"example.com/hopscotch/internal/host/metrics"
)

// No server of a test or of a suite survives a panic, in this process or in one that it starts.
func init() { os.Setenv(metrics.CrashOnPanic, "1") }
