package ledger

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/libs/service"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cosmos/gogoproto/proto"
)

// A peer is another member as CometBFT's reactors see it, straight on the TLS connection that has proved its key.
// CometBFT's own has a second handshake, which must end within 3 s, and pads each message to a kilobyte.
type peer struct {
	service.BaseService
	id       p2p.ID
	socket   net.Conn
	channels *conn.MConnection
	values   sync.Map
	removed  atomic.Bool

	// See gossip.go.
	engine  *engine
	told    atomic.Int64 // the last height at which it said which parts it has
	awaited step
	bustle  bustle
}

// addPeer links to a member, in place of any earlier link. It calls ended if the link fails or is closed.
func (e *engine) addPeer(id p2p.ID, link *tls.Conn, ended func()) p2p.Peer {
	links, key := e.comet.Switch().(*p2p.Switch), peerKey(link.ConnectionState())
	var all []*conn.ChannelDescriptor
	receivers := map[byte]p2p.Reactor{}
	for _, reactor := range links.Reactors() {
		for _, channel := range reactor.GetChannels() {
			all, receivers[channel.ID] = append(all, channel), reactor
		}
	}
	p := &peer{id: id, engine: e, socket: &linkConn{link, ended, func() time.Duration { return e.lagOf(key) / lagTrips }}}
	p.BaseService = *service.NewBaseService(nil, "peer", p)
	// The MConnection passes on only the channels that it was given, and turns a panic here into an error.
	receive := func(channel byte, data []byte) {
		for _, c := range all {
			if c.ID == channel {
				m, err := unwrap(proto.Clone(c.MessageType), data)
				if err != nil {
					ended()
					return
				}
				receivers[channel].Receive(p2p.Envelope{ChannelID: channel, Src: p, Message: m})
				if word, ok := m.(*cmtcons.NewValidBlock); ok {
					p.told.Store(word.Height)
				}
				p.used(channel)
			}
		}
	}
	p.channels = conn.NewMConnectionWithConfig(p.socket, all, receive, func(any) { ended() }, p2p.MConnConfig(e.config.P2P))
	p.channels.SetLogger(p.Logger) // its channels have none by default

	e.linking.Lock()
	defer e.linking.Unlock()
	if old := links.Peers().Get(id); old != nil {
		links.StopPeerGracefully(old)
	}
	for _, reactor := range links.Reactors() {
		reactor.InitPeer(p)
	}
	_ = p.Start() // which fails only a second time
	p2p.AddPeerToSwitchPeerSet(links, p)
	for _, reactor := range links.Reactors() {
		reactor.AddPeer(p)
	}
	return p
}

// removePeer ends a link, unless that has been done.
func (e *engine) removePeer(p p2p.Peer) {
	e.linking.Lock()
	defer e.linking.Unlock()
	if p.IsRunning() {
		e.comet.Switch().StopPeerGracefully(p)
	}
}

func unwrap(m proto.Message, data []byte) (proto.Message, error) {
	if err := proto.Unmarshal(data, m); err != nil {
		return nil, err
	}
	return m.(p2p.Unwrapper).Unwrap()
}

func (p *peer) send(e p2p.Envelope, send func(byte, []byte) bool) bool {
	if part, ok := e.Message.(*cmtcons.BlockPart); ok {
		p.awaitWord(part)
	}
	p.used(e.ChannelID)
	data, err := proto.Marshal(e.Message.(p2p.Wrapper).Wrap())
	return err == nil && send(e.ChannelID, data)
}

func (p *peer) used(channel byte) {
	if channel != mempool.MempoolChannel {
		p.bustle.note()
	}
}

func (p *peer) Send(e p2p.Envelope) bool    { return p.send(e, p.channels.Send) }
func (p *peer) TrySend(e p2p.Envelope) bool { return p.send(e, p.channels.TrySend) }

func (p *peer) OnStart() error   { return p.channels.Start() }
func (p *peer) OnStop()          { _ = p.channels.Stop() } // it may have stopped by itself
func (p *peer) FlushStop()       { p.channels.FlushStop() }
func (p *peer) CloseConn() error { return p.socket.Close() }

func (p *peer) ID() p2p.ID                    { return p.id }
func (p *peer) NodeInfo() p2p.NodeInfo        { return p2p.DefaultNodeInfo{DefaultNodeID: p.id} }
func (p *peer) Status() conn.ConnectionStatus { return p.channels.Status() }
func (p *peer) RemoteAddr() net.Addr          { return p.socket.RemoteAddr() }
func (p *peer) RemoteIP() net.IP              { return nil }
func (p *peer) SocketAddr() *p2p.NetAddress   { return &p2p.NetAddress{ID: p.id} }
func (p *peer) IsOutbound() bool              { return false }
func (p *peer) IsPersistent() bool            { return false }
func (p *peer) SetRemovalFailed()             { p.removed.Store(true) }
func (p *peer) GetRemovalFailed() bool        { return p.removed.Load() }
func (p *peer) Set(key string, value any)     { p.values.Store(key, value) }

func (p *peer) Get(key string) any {
	value, _ := p.values.Load(key)
	return value
}

// A linkConn is a link's connection.
type linkConn struct {
	*tls.Conn
	ended func()
	trip  func() time.Duration
}

// Close does not wait to tell the other end, which may have stopped reading.
func (c *linkConn) Close() error {
	c.ended()
	return c.NetConn().Close()
}

// Write gathers small messages for a distant member into few packets. Each that is lost holds up all after it for two round trips.
func (c *linkConn) Write(data []byte) (int, error) {
	n, err := c.Conn.Write(data)
	if trip := c.trip(); trip > pollInterval && n < 1024 {
		time.Sleep(min(trip/16, pollInterval))
	}
	return n, err
}
