// Package handoff passes accepted TCP connections from one process to another, so that
// two can share a port. Each then has the socket itself, with its peer's true address.
//
// Each process trusts the other. It works only on Linux.
package handoff

import (
	"net"
	"os"
)

// Env names the variable that tells a process the address whose connections it will be handed. They come on its file 3.
const Env = "HOPSCOTCH_HANDED_OFF"

// MaxRead is the most that may have been read of a connection before it is passed on.
const MaxRead = 8 << 10

// A Chute leads to one process, and to any that is started in its place.
type Chute struct {
	End *os.File // for that process
	top *net.UnixConn
}

// Close drops the connections that wait in it, once the process has ended too.
func (c *Chute) Close() {
	c.End.Close()
	c.top.Close()
}
