//go:build !linux

package border

import "net"

// deafen does nothing, since only a portal on Linux sees acknowledgements.
func deafen(net.Conn) {}
