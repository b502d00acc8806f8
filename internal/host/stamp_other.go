//go:build !linux

package host

// On other systems a copy of a stamp is not noticed.
func birth(string) string { return "" }
