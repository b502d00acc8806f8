//go:build android || ios

package mobile

import "example.com/hopscotch/internal/tunnel"

// In an app, Go's heap is the client's alone.
func init() { tunnel.LimitMemory() }
