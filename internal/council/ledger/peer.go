package ledger

import (
	"encoding/hex"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// A cometPeer shows a link to CometBFT's reactor, whose own transport can dial
// neither from a given address nor through a proxy. The embedded nil interface
// stands for methods that the reactor never calls.
type cometPeer struct {
	p2p.Peer
	engine  *engine
	link    *link
	values  sync.Map
	stopped atomic.Bool
}

type noTransport struct{ p2p.Transport }

func (noTransport) Cleanup(p2p.Peer) {}

func (e *engine) attach(k *link) *cometPeer {
	p := &cometPeer{engine: e, link: k}
	e.reactor.InitPeer(p)
	if e.peers.Add(p) != nil {
		k.close()
	}
	e.reactor.AddPeer(p)
	return p
}

func (p *cometPeer) detach() {
	p.stopped.Store(true)
	p.engine.peers.Remove(p)
}

func (p *cometPeer) receive(channel byte, body []byte) (err error) {
	defer func() {
		// Like CometBFT's own transport, blame the sender for a panic.
		if r := recover(); r != nil {
			err = fmt.Errorf("bad consensus message: %v", r)
		}
	}()
	var wrapped cmtcons.Message
	if err := wrapped.Unmarshal(body); err != nil {
		return err
	}
	if v := wrapped.GetVote().GetVote(); v != nil && p.engine.signer.withhold(v, p.engine.consensus.GetRoundState) {
		return nil
	}
	msg, err := wrapped.Unwrap()
	if err == nil {
		p.engine.reactor.Receive(p2p.Envelope{Src: p, ChannelID: channel, Message: msg})
	}
	return err
}

func (p *cometPeer) Send(e p2p.Envelope) bool {
	wrapped := e.Message.(p2p.Wrapper).Wrap().(*cmtcons.Message)
	if p.IsRunning() && !p.link.send(frame(e.ChannelID, encode(wrapped))) {
		p.stopped.Store(true)
	}
	return p.IsRunning()
}

func (p *cometPeer) Stop() error {
	p.stopped.Store(true)
	p.link.close()
	return nil
}

func (p *cometPeer) Get(key string) any {
	value, _ := p.values.Load(key)
	return value
}

func (p *cometPeer) Set(key string, value any)   { p.values.Store(key, value) }
func (p *cometPeer) TrySend(e p2p.Envelope) bool { return p.Send(e) }
func (p *cometPeer) ID() p2p.ID                  { return p2p.ID(hex.EncodeToString(p.link.key[:])) }
func (p *cometPeer) String() string              { return string(p.ID()) }
func (p *cometPeer) IsRunning() bool             { return !p.stopped.Load() }
func (p *cometPeer) IsPersistent() bool          { return false }
func (p *cometPeer) SetRemovalFailed()           {}
func (p *cometPeer) GetRemovalFailed() bool      { return false }
