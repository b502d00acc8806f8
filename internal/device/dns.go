package device

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

const (
	// While maxWaiting queries wait, maxAsking have a place and a stream each. One that is overdue keeps
	// its stream but gives up its place, and ends if maxOverdue later ones are overdue too.
	maxWaiting, maxAsking, maxOverdue = 224, 32, 96
	overdueAfter, queryTimeout        = 500 * time.Millisecond, 15 * time.Second
	// plainAnswer is the most that a program takes over UDP unless it says otherwise.
	plainAnswer = 512
)

// providersOwn are private too, though netip does not say so. The last has [NameServer].
var providersOwn = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("192.0.0.0/24"), netip.MustParsePrefix("198.18.0.0/15")}

// isNameServer reports whether the portal answers in target's place. Any other name server is reached as a site is.
func (d *Stack) isNameServer(target netip.AddrPort) bool {
	ip := target.Addr()
	return target.Port() == 53 && (!ip.IsGlobalUnicast() || ip.IsPrivate() ||
		slices.ContainsFunc(providersOwn, func(p netip.Prefix) bool { return p.Contains(ip) }) || slices.Contains(d.NameServers(), ip))
}

// ask returns the portal's answer to a query.
func (d *Stack) ask(query []byte) ([]byte, error) {
	return d.askInTurn(d.turns.join(d.ctx, query), query)
}

func (d *Stack) askInTurn(t *turn, query []byte) ([]byte, error) {
	defer d.turns.leave(t)
	ctx := t.ctx
	select {
	case <-t.come:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	conn, err := d.Tunnel(ctx, "udp", tunnel.NameServer)
	if err != nil {
		return nil, err
	}
	go func() {
		defer conn.Close()
		if host.Sleep(ctx, overdueAfter) {
			d.overdue.Add(ctx, t.cancel)
			defer d.overdue.Remove(ctx)
			d.turns.makeWay(t)
			<-ctx.Done()
		}
	}()
	conn.Write(query) // If that fails, so does the reading.
	return tunnel.ReadAnswer(conn)
}

// answerOverUDP is called for one query at a time, and does not wait.
func (d *Stack) answerOverUDP(query []byte, reply func([]byte)) {
	if !d.begin() {
		return
	}
	t := d.turns.join(d.ctx, query) // This ends another, or itself, if too many wait.
	go func() {
		defer d.running.Done()
		if answer, err := d.askInTurn(t, query); err == nil {
			reply(fitToUDP(answer, query))
		}
	}()
}

func (d *Stack) answerOverTCP(program net.Conn) {
	messages := tunnel.Datagrams(program) // DNS frames its messages in the same way.
	for buf := make([]byte, tunnel.MaxDatagram); ; {
		program.SetDeadline(time.Now().Add(2 * queryTimeout))
		n, err := messages.Read(buf)
		if err != nil {
			return
		}
		answer, err := d.ask(buf[:n])
		if err != nil {
			return
		}
		program.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)) // It may be longer than a datagram.
	}
}

// fitToUDP empties an answer that is larger than its query allows, so that the program asks again over TCP.
func fitToUDP(answer, query []byte) []byte {
	var m dnsmessage.Message
	if len(answer) <= plainAnswer || m.Unpack(query) != nil {
		return answer
	}
	for _, r := range m.Additionals {
		if r.Header.Type == dnsmessage.TypeOPT && int(r.Header.Class) >= len(answer) {
			return answer
		}
	}
	m.Response, m.Truncated, m.RecursionAvailable = true, true, true
	answer, _ = m.Pack()
	return answer
}
