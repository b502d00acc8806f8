//go:build !linux

package household

type batches struct{}

func (s *socket) prepare() error { return nil }

func (s *socket) read(packets [][]byte, sizes []int, from []sender) (n int, err error) {
	from[0].index = s.Index
	sizes[0], from[0].AddrPort, err = s.ReadFromUDPAddrPort(packets[0])
	if err != nil {
		return 0, err
	}
	return 1, nil
}

func (s *socket) write(packets [][]byte, to endpoint) error {
	return s.writeEach(packets, nil, to.AddrPort)
}
