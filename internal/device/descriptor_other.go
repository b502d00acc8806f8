//go:build !linux && !darwin

package device

import "errors"

// FromDescriptor is for Android, iOS and their kin.
func FromDescriptor(int) (TUN, error) {
	return nil, errors.New("this system's TUN interfaces have no descriptor")
}
