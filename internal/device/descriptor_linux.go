package device

import "golang.zx2c4.com/wireguard/tun"

// adopt leaves the interface unwatched, since Android keeps netlink from apps.
func adopt(fd int) (TUN, error) {
	adopted, _, err := tun.CreateUnmonitoredTUNFromFD(fd)
	return adopted, err
}
