//go:build linux

package main

import (
	"fmt"
	"io"
	"net"
	"time"
)

// peerMemory follows a client through ever harder use.
func peerMemory() {
	eachSystem(false, 99, func(s *system) {
		s.settle(borderPath(100, 0))
		u := s.user(0)
		defer u.stop()
		report := func(when string) {
			time.Sleep(6 * time.Second)
			mib := func(name string) float64 { return procField(u.pid, "status", name) / 1024 }
			fmt.Printf("%-12s %-22s MiB: %.0f at the peak, %.0f now, of which %.0f is the program's file\n", s.name, when, mib("VmHWM"), mib("VmRSS"), mib("RssFile")+mib("RssShmem"))
		}
		_, stopDownload := u.bulk(false)
		report("a download")
		_, stopUpload := u.bulk(true)
		report("and an upload")
		stopDownload()
		stopUpload()
		stalled := make([]net.Conn, 250)
		stall := func(i int, after int64) {
			stalled[i] = u.dial()
			ask(stalled[i], endless, 0)
			io.CopyN(io.Discard, stalled[i], after)
		}
		// The worst case is that a few first take all that streams share.
		for _, large := range []int{0, 3} {
			for i := range large {
				stall(i, 30e6>>(2*i))
			}
			inParallel(len(stalled)-large, len(stalled), func(i int) { stall(large+i, 100e3) })
			time.Sleep(8 * time.Second)
			report(fmt.Sprintf("250 stalled, %d large", large))
			for _, conn := range stalled {
				conn.Close()
			}
		}
	})
}
