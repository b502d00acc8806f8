package uplink

import (
	"context"
	"encoding/binary"
	"net"

	"example.com/hopscotch/internal/limit/quota"
)

// ClientGroups open a carrier's stream. They stand for its client's network, site and
// address, and are equal where the relay wants carriers to count as one
// client's. A relay that lies in them only shares out its own part badly.
type ClientGroups [quota.Levels]GroupID

// A GroupID is random.
type GroupID [8]byte

// Owner returns the client's place below its relay.
func (l ClientGroups) Owner() quota.Owner {
	owner := make(quota.Owner, len(l))
	for i, label := range l {
		owner[i] = string(label[:])
	}
	return owner
}

// OpenForward opens a stream for a client's carrier.
func (t *Uplink) OpenForward(ctx context.Context, groups ClientGroups) (net.Conn, error) {
	stream, err := t.Open(ctx, Forward)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(stream, binary.BigEndian, groups); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// ReadClientGroups reads the beginning of a stream whose purpose is Forward.
func ReadClientGroups(stream net.Conn) (groups ClientGroups, err error) {
	err = readOpening(stream, &groups)
	return groups, err
}
