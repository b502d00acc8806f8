//go:build !linux

package exit

import "net/netip"

// Only on Linux does a route give the machine addresses that no interface lists.
func isRoutedLocally(netip.Addr) (bool, error) { return false, nil }
