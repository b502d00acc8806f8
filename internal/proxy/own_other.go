//go:build !linux

package proxy

import "net/netip"

const knowsOwnSockets = false

func isOwnSocket(netip.AddrPort) bool { return false }
