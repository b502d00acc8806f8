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
	warm, cold := hopscotchLookups()
	gets, stop := kademlia(benchNodes, benchClients)
	defer stop()
	kad := perCPUSecond(gets)
	fmt.Printf("kad-dht GetValue, Quorum(1), warm  %5.0f per CPU-second\n", kad)
	fmt.Printf("Hopscotch, a new client each time  %5.0f per CPU-second, %.2f times\n", cold, cold/kad)
	fmt.Printf("Hopscotch, warm                    %5.0f per CPU-second, %.2f times\n", warm, warm/kad)
}

// hopscotchLookups measures clients that, like Kademlia's, keep their
// connections and ask again for the same record; and then clients that start
// from their saved state, shake hands with the gateway and ask once.
func hopscotchLookups() (warm, cold float64) {
	o := newOverlay(benchNodes)
	defer o.stop()
	var again, once []func()
	for home := range benchClients {
		o.register(home)
		state := o.state(home)
		c := open(state, nil)
		defer c.Close()
		until(func() error { return o.lookup(c) })
		again = append(again, func() { check(o.lookup(c)) })
		once = append(once, func() {
			c := open(state, nil)
			defer c.Close()
			check(o.lookup(c))
		})
	}
	return perCPUSecond(again), perCPUSecond(once)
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
