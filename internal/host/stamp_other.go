//go:build !linux && !darwin && !windows

package host

// On other systems a copy of a stamp is not noticed.
func birth(string) string { return "" }
