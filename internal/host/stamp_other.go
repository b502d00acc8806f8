//go:build !linux

package host

// On other systems a copy of a stamp is not noticed.
func birth(string) string { return "" }

// Touched is empty here: nothing shows that a file has been left alone.
func Touched(string) string { return "" }
