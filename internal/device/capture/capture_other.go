//go:build !linux

package capture

import (
	"context"
	"errors"
	"net/netip"

	"example.com/hopscotch/internal/device"
)

var errSystem = errors.New("--tun works only on Linux, since on this system it could not keep traffic from leaking; leave it out, and set programs to use the proxy")

// Start refuses.
func Start([]netip.Prefix, func(error)) (device.TUN, error) { return nil, errSystem }

// Release has nothing to do.
func Release() error { return nil }

// Abandoned finds nothing.
func Abandoned() Remains { return Nothing }

// Unsealed is false.
func Unsealed() bool { return false }

// Running is false.
func Running() bool { return false }

// Protect refuses.
func Protect(uintptr) error { return errSystem }

// NameServers knows none.
func NameServers() []netip.Addr { return nil }

// CanOutlastRestart leaves it to Start to refuse.
func CanOutlastRestart() error { return nil }

// OutlastRestart refuses.
func OutlastRestart([]netip.Prefix) error { return errSystem }

// Hold refuses.
func Hold([]netip.Prefix) error { return errSystem }

// ListedAtBoot knows none.
func ListedAtBoot() []netip.Prefix { return nil }

// OutlastKill refuses.
func OutlastKill() error { return errSystem }

// Follow has nothing to do.
func Follow(context.Context) {}
