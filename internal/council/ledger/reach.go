package ledger

import "context"

// Reach checks that the holder of a key listens at an address. Neither side need be a member
// yet: this side's handshake ends before the other has decided whether to let it in.
func (l *Ledger) Reach(ctx context.Context, p Peer) error {
	conn, err := l.dial(ctx, p, protocolHTTP)
	if err == nil {
		conn.NetConn().Close()
	}
	return err
}
