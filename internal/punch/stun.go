package punch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tailscale.com/net/stun"

	"example.com/hopscotch/internal/host"
)

// firstRepeat is the wait before a STUN request is sent again. It doubles each time.
const firstRepeat = 250 * time.Millisecond

// dissentWait is how long the others have to contradict enough that agree, since liars may be the nearest. It covers one repeat.
const dissentWait = 2 * firstRepeat

// bindingRequest begins one that has no attributes, like a browser's. The library's own would name its maker.
const bindingRequest = "\x00\x01\x00\x00\x21\x12\xa4\x42"

// ErrNoSTUN means that too few STUN servers answered alike. They may be down, or the line may pass no UDP.
var ErrNoSTUN = errors.New("too few STUN servers answer")

// ErrSilence is the case that no one server can bring about.
var ErrSilence = fmt.Errorf("%w: several were asked, and none did", ErrNoSTUN)

// ErrUnconfirmed is the case that two agree, and a third is needed. So the line does pass UDP.
var ErrUnconfirmed = fmt.Errorf("%w: only two do", ErrNoSTUN)

// A Mapping is how a socket looks from outside.
type Mapping struct {
	Addr netip.AddrPort
	// Steady says that two servers saw the same port. Otherwise each saw a different one, and a relay will probably see yet another.
	Steady bool
}

// A Resolver is [net.Resolver.LookupNetIP].
type Resolver func(ctx context.Context, network, name string) ([]netip.Addr, error)

// Locate asks STUN servers for a socket's mapping, in the family of the address like. It returns once
// the rest could not change the result, or have had their time, or ctx ends.
//
// Servers that are believed could name their own address, have the relay send to it, and so learn the relay. So it takes
// a quorum, and most of those that answer. Two will do for the address known, which an earlier result gave, or is zero.
func Locate(ctx context.Context, socket net.PacketConn, servers []string, resolve Resolver, like, known netip.Addr) (Mapping, error) {
	voters := &quorum{listed: listed(servers, like)}
	var asked sync.Map    // each server's netip.Addr, by transaction
	var sent atomic.Int32 // how many of them the first request left for
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer socket.SetReadDeadline(time.Time{})
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() {
		<-ctx.Done()
		socket.SetReadDeadline(time.Now())
	})
	for _, server := range servers {
		tasks.Go(func() {
			to, ok := find(ctx, server, resolve, like)
			if ok && isOnIPv6(server) == like.Is6() {
				voters.found(to.Addr())
			}
			transaction := stun.NewTxID()
			asked.Store(transaction, to.Addr())
			for wait := firstRepeat; ok; wait *= 2 {
				_, err := socket.WriteTo(append([]byte(bindingRequest), transaction[:]...), net.UDPAddrFromAddrPort(to))
				if err == nil && wait == firstRepeat {
					sent.Add(1)
				}
				ok = host.Sleep(ctx, wait)
			}
		})
	}

	seen, buf := map[netip.Addr]netip.AddrPort{}, make([]byte, 1500)
	for answers := 0; answers < len(servers) && ctx.Err() == nil; {
		n, _, err := socket.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			break
		}
		transaction, addr, err := stun.ParseResponse(buf[:n])
		if err != nil {
			continue
		}
		server, ours := asked.LoadAndDelete(transaction)
		if !ours {
			continue
		}
		answers++
		seen[server.(netip.Addr)] = addr
		if m := agreed(seen, len(servers)-answers, voters.size(), known); m.Steady {
			return m, nil
		} else if agreed(seen, 0, voters.size(), known).Steady {
			defer time.AfterFunc(dissentWait, cancel).Stop()
		}
	}
	switch best := agreed(seen, 0, voters.size(), known); {
	case best.Addr.IsValid():
		return best, nil
	case len(seen) == 0 && sent.Load() >= 2:
		return best, ErrSilence
	case agreed(seen, 0, 2, known).Steady:
		return best, ErrUnconfirmed
	default:
		return best, ErrNoSTUN
	}
}

// agreed returns the mapping whose IP most servers saw, even if so many more were to name another, or zero.
func agreed(seen map[netip.Addr]netip.AddrPort, more, enough int, known netip.Addr) (m Mapping) {
	mostAtAPort := 0
	for _, addr := range seen {
		sameIP, samePort := 0, 0
		for _, other := range seen {
			if other.Addr() == addr.Addr() {
				sameIP++
			}
			if other == addr {
				samePort++
			}
		}
		believed := 2*sameIP > len(seen)+more && (sameIP >= enough || addr.Addr() == known)
		// If two ports were enough to show that they change, one liar could make a dial fail.
		if believed && samePort > mostAtAPort && (samePort >= 2 || sameIP >= 3) {
			m, mostAtAPort = Mapping{addr, samePort >= 2}, samePort
		}
	}
	return m
}

func find(ctx context.Context, server string, resolve Resolver, like netip.Addr) (_ netip.AddrPort, ok bool) {
	if addr, err := netip.ParseAddrPort(server); err == nil {
		return addr, addr.Addr().Is4() == like.Is4()
	}
	name, digits, _ := net.SplitHostPort(server)
	port, _ := strconv.ParseUint(digits, 10, 16)
	family := "ip6"
	if like.Is4() {
		family = "ip4"
	}
	ips, _ := resolve(ctx, family, name)
	if len(ips) == 0 {
		return netip.AddrPort{}, false
	}
	return netip.AddrPortFrom(ips[0].Unmap(), uint16(port)), true
}
