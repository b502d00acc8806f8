package device

import (
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"example.com/hopscotch/internal/host"
)

const (
	// maxConns has room for a portal's 256 streams, and for some that are direct or are ending.
	maxConns = 320
	// They share sharedBuffer each way. The least has two packets, since a program may wait to acknowledge one.
	sharedBuffer, leastBuffer, mostBuffer = 2 << 20, 2 * MTU, 256 << 10
)

// windows follows how much each program will take, which the stack knows but does not tell. It is given no more than
// that, so a program that has stopped reading costs nothing here: its bytes stay in the tunnel, which has a bound for all.
type windows struct {
	// turns holds one for each copy to a program that is under way, and will not have to wait. If all ran at once,
	// each would queue for the link with a buffer, and their acknowledgements behind them all.
	turns chan struct{}

	mu   sync.Mutex
	open map[stack.TransportEndpointID]*window
}

func newWindows() *windows {
	return &windows{turns: make(chan struct{}, 2), open: map[stack.TransportEndpointID]*window{}}
}

type window struct {
	scale   int
	changed chan struct{}

	known       bool   // the handshake has ended
	next, acked uint32 // sequence numbers
	size        int
}

// add takes note of a program's SYN. It reports whether that is new, and has got a place.
func (ws *windows) add(id stack.TransportEndpointID, syn header.TCP) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.open[id] != nil || len(ws.open) >= maxConns {
		return false
	}
	ws.open[id] = &window{scale: max(0, header.ParseSynOptions(syn.Options(), false).WS), changed: make(chan struct{}, 1)}
	return true
}

func (ws *windows) get(id stack.TransportEndpointID) *window {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.open[id]
}

func (ws *windows) remove(id stack.TransportEndpointID) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.open, id)
}

// see takes note of any other segment from a program.
func (ws *windows) see(ip header.Network, segment header.TCP) {
	if len(segment) < header.TCPMinimumSize || !segment.Flags().Contains(header.TCPFlagAck) {
		return
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	id := stack.TransportEndpointID{
		LocalAddress: ip.DestinationAddress(), LocalPort: segment.DestinationPort(), RemoteAddress: ip.SourceAddress(), RemotePort: segment.SourcePort(),
	}
	w, acked := ws.open[id], segment.AckNumber()
	if w == nil || w.known && int32(acked-w.acked) < 0 {
		return
	}
	if !w.known {
		w.known, w.next = true, acked
	}
	w.acked, w.size = acked, int(segment.WindowSize())<<w.scale
	host.Wake(w.changed)
}

// room returns how much the stack may be given for w, after so many more bytes. It is given
// one byte beyond a window that is full, so that it finds out if the news of an opening is lost.
func (ws *windows) room(w *window, given int) int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w.next += uint32(given)
	held := int(int32(w.next - w.acked))
	if held == 0 && w.size == 0 {
		return 1
	}
	return min(w.size, ws.shareLocked()) - held
}

// unacknowledged reports whether the stack still holds bytes for w.
func (ws *windows) unacknowledged(w *window) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return int32(w.next-w.acked) > 0
}

// share returns what each connection may now hold.
func (ws *windows) share() int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return ws.shareLocked()
}

func (ws *windows) shareLocked() int {
	return min(max(sharedBuffer/max(len(ws.open), 1), leastBuffer), mostBuffer)
}
