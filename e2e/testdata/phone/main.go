// Command phone plays an app on Linux: phone LINK DIR NAMESERVER. Its VPN's descriptor is 3.
package main

import (
	"log"
	"os"
	"syscall"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/mobile"
)

type service struct{}

func (service) Protect(fd int) bool {
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_MARK, 1) == nil
}

func (service) NameServers() string { return os.Args[3] }

func main() {
	tunnel.LimitMemory() // as package mobile does on a phone
	if _, err := mobile.StartVPN(&mobile.Config{Link: os.Args[1], Dir: os.Args[2]}, nil, 3, service{}); err != nil {
		log.Fatal(err)
	}
	select {}
}
