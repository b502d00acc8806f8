package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Kademlia connects nearly every pair, so these take 16,000 file descriptors.
	benchNodes   = 98
	benchClients = 32
	// inFlight keeps the cores busy, so that little CPU goes on waking them.
	inFlight = 16
)

func lookups() {
	gets, stop := kademlia(benchNodes, benchClients)
	kad := perCPUSecond(gets)
	stop()
	fmt.Printf("kad-dht GetValue, Quorum(1)  %6.0f per CPU-second\n", kad)
}

// perCPUSecond has the clients take turns, and counts the CPU of the whole
// process, which holds every server too.
func perCPUSecond(clients []func()) float64 {
	drive(clients, 2*time.Second) // to warm the connections
	before := cpuTime()
	done := drive(clients, 8*time.Second)
	return float64(done) / (cpuTime() - before).Seconds()
}

func drive(clients []func(), d time.Duration) int64 {
	turns := make(chan func(), len(clients))
	for _, lookup := range clients {
		turns <- lookup
	}
	var done atomic.Int64
	var workers sync.WaitGroup
	for range inFlight {
		workers.Go(func() {
			for end := time.Now().Add(d); time.Now().Before(end); done.Add(1) {
				lookup := <-turns
				lookup()
				turns <- lookup
			}
		})
	}
	workers.Wait()
	return done.Load()
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
