//go:build !linux

package host

import "time"

// On other systems a Clock does not outlast its process, and only the wall clock
// shows that the machine was suspended.

func bootID() string { return "" }

func uptime() (total, suspended time.Duration) { return 0, 0 }
