package host

// GrowStack gives a new goroutine a deep stack at once, while there is nothing on it to copy.
//
//go:noinline
func GrowStack() {
	var room [20 << 10]byte
	keep(&room)
}

//go:noinline
func keep(*[20 << 10]byte) {}
