//go:build !linux

package household

import "net/netip"

type batches struct{}

func (s *socket) prepare() error { return nil }

func (s *socket) read(packets [][]byte, sizes []int, from []netip.AddrPort) (n int, err error) {
	sizes[0], from[0], err = s.ReadFromUDPAddrPort(packets[0])
	if err != nil {
		return 0, err
	}
	return 1, nil
}

func (s *socket) write(packets [][]byte, to netip.AddrPort) error { return s.writeEach(packets, to) }
