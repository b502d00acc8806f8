// Package capture makes Linux send all of a machine's traffic to a TUN interface, but that of protected sockets.
//
// Routes and marks lead packets to the interface. A firewall drops whatever is about to leave by another all the same,
// so a mistake in the first, or a change of routes, shows nothing. Both outlive the process until [Release] is called.
//
// It trusts the machine's privileged programs, which can alter the firewall or write past it.
package capture

// Interface is the TUN interface's name.
const Interface = "hopscotch0"
