package exit

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// localZones hold names that mean something only on the operator's own machine or network.
var localZones = []string{"arpa", "corp", "home", "internal", "lan", "local", "localdomain", "localhost"}

// openNameServer returns a socket that answers one DNS query, for a client that carries a whole device.
func (e *Exit) openNameServer(ctx context.Context) net.Conn {
	socket, server := net.Pipe()
	go func() { // It ends when socket is closed.
		defer server.Close()
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		server.SetDeadline(time.Now().Add(exitTimeout))
		buf := make([]byte, tunnel.MaxDatagram)
		n, _ := server.Read(buf)
		go func() {
			server.Read(make([]byte, 1))
			cancel()
		}()
		var query dnsmessage.Message
		if query.Unpack(buf[:n]) == nil && len(query.Questions) == 1 {
			if tunnel.WriteAnswer(server, *e.answer(ctx, &query)) == nil {
				<-ctx.Done() // A socket that closed first would reset its stream.
			}
		}
	}()
	return socket
}

// answer passes on only the question, and brings back only what the whole internet may know. The machine's name server
// also knows the operator's network, and will name the ingress if asked for the machine's name, or for that address's.
//
// Records are left out for their names, or for private addresses, but never for the portal's own: the gap would show those.
func (e *Exit) answer(ctx context.Context, query *dnsmessage.Message) *dnsmessage.Message {
	reply := &dnsmessage.Message{Questions: query.Questions, Header: dnsmessage.Header{
		ID: query.ID, Response: true, RecursionDesired: query.RecursionDesired, RecursionAvailable: true,
	}}
	q, signed := query.Questions[0], false
	for _, r := range query.Additionals {
		if r.Header.Type == dnsmessage.TypeOPT {
			signed = r.Header.DNSSECAllowed()
			reply.Additionals = extension(signed)
		}
	}
	const firstMetaType = 128 // such as transfers of zones
	if query.OpCode != 0 || q.Class != dnsmessage.ClassINET || q.Type >= firstMetaType && q.Type <= dnsmessage.TypeALL {
		reply.RCode = dnsmessage.RCodeNotImplemented
	} else if e.denied().name(plainName(q.Name.String())) || isLocal(ctx, q.Name, q.Type) {
		reply.RCode = dnsmessage.RCodeNameError
	} else if told, err := e.ask(ctx, q, signed); err != nil {
		reply.RCode = dnsmessage.RCodeServerFailure
	} else {
		withheld := func(r dnsmessage.Resource) bool {
			private := func(ip netip.Addr) bool { return !e.mayName(e.plain(ip)) }
			return isLocal(ctx, r.Header.Name, r.Header.Type) || slices.ContainsFunc(addressesIn(r), private)
		}
		reply.RCode, reply.Answers, reply.Authorities = told.RCode, slices.DeleteFunc(told.Answers, withheld), slices.DeleteFunc(told.Authorities, withheld)
		for _, r := range reply.Answers {
			for _, ip := range addressesIn(r) {
				e.noteResolved(ctx, plainName(q.Name.String()), ip)
			}
		}
	}
	return reply
}

func (e *Exit) mayName(ip netip.Addr) bool { return host.IsPublic(ip) || within(e.policy.Allow, ip) }

// isLocal reports whether such a record could be the machine's or its network's own.
func isLocal(ctx context.Context, owner dnsmessage.Name, kind dnsmessage.Type) bool {
	name := plainName(owner.String())
	if kind == dnsmessage.TypePTR || slices.Contains(localZones, name[strings.LastIndexByte(name, '.')+1:]) {
		return true
	}
	if kind != dnsmessage.TypeA && kind != dnsmessage.TypeAAAA {
		return false
	}
	machine, _ := os.Hostname()
	return !strings.Contains(name, ".") || name == plainName(machine) || len(inHostsFile(ctx, name)) > 0
}
