//go:build !unix

package host

// Touched is empty here: nothing shows that a file has been left alone.
func Touched(string) string { return "" }
