//go:build linux

// Delay puts real delay and loss under the clients of a live run, so that the
// kernel's own TCP meets them, with its slow start and its timers. It does what
// netem would, but only to clients' connections, and on a kernel without netem.
//
// It needs root and iptables. Run it on every machine of the run, or in the network
// namespace of a run on one, and give varnia "--outside client_rtt,loss". It takes
// its rules away when it is interrupted.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/florianl/go-nfqueue/v2"
)

// Varnia gives clients' packets the class CS1. These rules mark their connections,
// hold them to Ethernet's segments, and queue the packets of both directions as they
// arrive. Packets held as they left would count against the sender's socket.
var rules = []string{
	"PREROUTING -m dscp --dscp-class CS1 -j CONNMARK --set-mark 1",
	"OUTPUT -m dscp --dscp-class CS1 -j CONNMARK --set-mark 1",
	"INPUT -m connmark --mark 1 -p tcp --tcp-flags SYN SYN -j TCPMSS --set-mss 1460",
	"INPUT -m connmark --mark 1 -j NFQUEUE --queue-num 0",
}

// maxHeld bounds the packets on their way.
const maxHeld = 1 << 18

func main() {
	rtt := flag.Duration("rtt", 150*time.Millisecond, "the round trip")
	// Zero, so that delay is measured alone; set it for a rough line. At 1% a crowd's p99 went from 1.97 s to 2.10 s
	// (journal 323).
	loss := flag.Float64("loss", 0, "the `share` of packets lost, each way")
	iptables := flag.String("iptables", "iptables", "the `program` that sets the rules")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, *rtt/2, *loss, *iptables); err != nil {
		log.Fatal(err)
	}
}

type packet struct {
	id  uint32
	due time.Time
}

func run(ctx context.Context, delay time.Duration, loss float64, iptables string) error {
	queue, err := nfqueue.Open(&nfqueue.Config{MaxQueueLen: maxHeld, Copymode: nfqueue.NfQnlCopyMeta})
	if err != nil {
		return err
	}
	defer queue.Close()
	if err := queue.Con.SetReadBuffer(256 << 20); err != nil {
		return err
	}

	var seen, lost, failures atomic.Int64
	failed := func(err error) int {
		if err != nil && ctx.Err() == nil {
			failures.Add(1)
		}
		return 0
	}
	held := make(chan packet, maxHeld)
	arrive := func(a nfqueue.Attribute) int {
		seen.Add(1)
		if rand.Float64() < loss {
			lost.Add(1)
			return failed(queue.SetVerdict(*a.PacketID, nfqueue.NfDrop))
		}
		held <- packet{*a.PacketID, time.Now().Add(delay)}
		return 0
	}
	if err := queue.RegisterWithErrorFunc(ctx, arrive, failed); err != nil {
		return err
	}
	defer setRules(iptables, "-D")
	if err := setRules(iptables, "-A"); err != nil {
		return err
	}

	var worst time.Duration
	for {
		select {
		case <-ctx.Done():
			fmt.Printf("%d packets, %d lost on purpose, %d failures of the queue; the latest was %v late\n",
				seen.Load(), lost.Load(), failures.Load(), worst.Round(time.Millisecond))
			return nil
		case p := <-held:
			time.Sleep(time.Until(p.due))
			worst = max(worst, time.Since(p.due))
			failed(queue.SetVerdict(p.id, nfqueue.NfAccept))
		}
	}
}

func setRules(iptables, action string) (err error) {
	for _, rule := range rules {
		args := append([]string{"-t", "mangle", action}, strings.Fields(rule)...)
		if text, failed := exec.Command(iptables, args...).CombinedOutput(); failed != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w: %s", rule, failed, text))
		}
	}
	return err
}
