package council

import (
	"time"

	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/proto/message"
)

const (
	// maxInFlight bounds the requests in progress, most of which wait for a block or a
	// portal. The kinds share maxWaiting of those places, so a flood of one kind leaves
	// room for the others. That is under half, which is the most that one caller gets.
	maxInFlight = 1 << 17
	maxWaiting  = 3 * maxInFlight / 8
	// maxJoins bounds the Joins in progress, each of which calls a node back.
	maxJoins = 1024
	// shardsPerSecond bounds the sending of whole directories, at about 30 MB/s.
	shardsPerSecond = 50_000
	// declineLife is how long a decision against a client stands for its retries.
	declineLife = time.Second
)

// waveRoom lets a wave of complaints wait for a processor nearly as long as a gateway waits for them.
var waveRoom = admission.Room{Jobs: 80_000, Wait: 8 * time.Second}

// tooManyDirectories charges a request for a whole directory by its size.
func (m *member) tooManyDirectories() bool {
	t := m.table(m.epoch())
	return t != nil && !m.directoryRate.AllowN(time.Now(), int(t.Header().Shards))
}

func (m *member) busy() message.Reply {
	m.counts.shed.Inc()
	return message.Later(admission.Hint(), "the council is busy")
}
