package hostile

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/argon2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
)

const (
	// JamCores is how many processors the censor spends on jam_vouchers, and
	// JamPuzzles the puzzles a second that they solve at the shipped price. Where
	// puzzles are cheap it is held to the same number of them.
	JamCores   = 4
	JamPuzzles = 0.4

	// jamRate is how many solutions a second each member is sent. Those that
	// are not new are replays, which cost the censor no work.
	jamRate = 100
	// jamByGateway is how often one goes through a gateway instead of directly.
	jamByGateway = 5
	// maxJamStock bounds the solutions that are kept to replay.
	maxJamStock = 1 << 16
)

// A JamResult counts the solutions that were made, and each member's answers.
type JamResult struct {
	Made                                int
	Signed, Refused, Hinted, Unanswered int64
}

type jam struct {
	network  *record.Network
	client   *rpc.Client
	gateways []*gatewayhttp.Client
	dice     *dice
	counts   [unanswered + 1]atomic.Int64

	mu    sync.Mutex
	stock []*message.Vouch
	sent  int // how many of the stock have been sent once
}

// JamVouchers sends the council the solutions that cost it most for the least
// work, until ctx ends.
func JamVouchers(ctx context.Context, network *record.Network, dial dialer, seed int64) JamResult {
	j := &jam{
		network: network, client: rpc.NewClient(network, rpc.PoolConfig{Dial: dial}),
		dice: newDice(seed),
	}
	defer j.client.Close()
	for _, g := range network.Roster().Gateways {
		gateway := gatewayhttp.New(g, dial)
		defer gateway.Close()
		j.gateways = append(j.gateways, gateway)
	}
	var tasks errgroup.Group
	tasks.SetLimit(maxSending)
	tasks.Go(func() error { j.forge(ctx); return nil })
	pace := rate.NewLimiter(jamRate, jamRate/10)
	for pace.Wait(ctx) == nil {
		if vouch := j.next(); vouch != nil {
			tasks.Go(func() error { j.send(ctx, vouch); return nil })
		}
	}
	tasks.Wait()
	return JamResult{len(j.stock), j.counts[served].Load(), j.counts[refused].Load(), j.counts[hinted].Load(), j.counts[unanswered].Load()}
}

// next returns a solution that is new if there is one, and otherwise any.
func (j *jam) next() *message.Vouch {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch {
	case j.sent < len(j.stock):
		j.sent++
		return j.stock[j.sent-1]
	case len(j.stock) > 0:
		return j.stock[j.dice.roll(len(j.stock))]
	}
	return nil
}

func (j *jam) keep(vouch *message.Vouch) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.stock) < maxJamStock {
		j.stock = append(j.stock, vouch)
	}
}

// send gives one solution to every member, so that the same work loads them all.
func (j *jam) send(ctx context.Context, vouch *message.Vouch) {
	ctx, cancel := context.WithTimeout(ctx, junkTimeout)
	defer cancel()
	if j.dice.roll(jamByGateway) > 0 {
		for a := range j.client.AskAll(ctx, j.client.Council(), vouch) {
			j.counts[judge(a.Reply, a.Err)].Add(1)
		}
		return
	}
	batch := &message.Batch{Epoch: j.network.Params().EpochAt(time.Now()), Deadline: junkTimeout / 2}
	var replyKeys []*message.ReplyKey
	for _, m := range j.client.Council() {
		if sealedRequest, replyKey, err := message.Seal(j.network.ID(), m.Box, vouch); err == nil {
			batch.SealedRequests = append(batch.SealedRequests, message.Addressed{To: m.Key, SealedRequest: sealedRequest})
			replyKeys = append(replyKeys, replyKey)
		}
	}
	var delivered message.Delivered
	reply, err := j.gateways[j.dice.roll(len(j.gateways))].Ask(ctx, batch)
	if err != nil || reply.Decode(&delivered) != nil || len(delivered.Outcomes) != len(replyKeys) {
		j.counts[unanswered].Add(int64(len(replyKeys)))
		return
	}
	for i, outcome := range delivered.Outcomes {
		j.counts[judge(replyKeys[i].Open(outcome.Reply))].Add(1)
	}
}

// NewestDirectory returns the directory of the latest epoch, up to last, that a
// member will give, or nil.
func NewestDirectory(ctx context.Context, network *record.Network, client *rpc.Client, last uint32) *placement.Table {
	ctx, cancel := context.WithTimeout(ctx, junkTimeout)
	defer cancel()
	for _, epoch := range []uint32{last, max(last, 1) - 1} {
		for a := range client.AskAll(ctx, client.Council(), &control.AskDirectory{Epoch: epoch}) {
			var d placement.Directory
			if a.Err != nil || a.Reply.Decode(&d) != nil {
				continue
			}
			if table, err := d.Verify(network); err == nil {
				return table
			}
		}
	}
	return nil
}

// forge makes wrong solutions with good stamps, each for a new key. A search
// buys one hash of each member's, whatever it is spent on, and a stamp is the
// search that needs no other.
func (j *jam) forge(ctx context.Context) {
	p := j.network.Params()
	price := puzzle.Price{MemoryKiB: p.PuzzleKiB, Effort: p.ClientEffort}
	var cores errgroup.Group
	cores.SetLimit(JamCores)
	defer cores.Wait()
	var challenge keyspace.Header
	for work := rate.NewLimiter(JamPuzzles*puzzle.Searches, JamCores); work.Wait(ctx) == nil; {
		if epoch := p.EpochAt(time.Now()); challenge.Shards == 0 || challenge.Epoch < epoch {
			table := NewestDirectory(ctx, j.network, j.client, epoch)
			if table == nil {
				continue
			}
			challenge = table.Header()
		}
		voucher := record.Voucher{Key: record.Key(j.dice.bytes(32)), Epoch: challenge.Epoch, Effort: price.Effort}
		seed := voucher.Puzzle(j.network.ID(), challenge.Beacon)
		cores.Go(func() error {
			j.keep(&message.Vouch{Voucher: voucher, Solution: stampedJunk(seed, price)})
			return nil
		})
	}
}

// stampedJunk stamps nonces that are all zero, as docs/protocol.md says to.
func stampedJunk(seed []byte, price puzzle.Price) []byte {
	prefix := binary.BigEndian.AppendUint32([]byte("hopscotch puzzle v2"), price.MemoryKiB)
	prefix = binary.BigEndian.AppendUint32(prefix, price.Effort)
	id := sha256.Sum256(append(prefix, seed...))
	memory := min(price.MemoryKiB, 64)
	target := math.MaxUint64 / uint64(price.Effort) / uint64(price.MemoryKiB/memory)
	solution := make([]byte, puzzle.SolutionSize)
	for stamp := uint64(1); binary.BigEndian.Uint64(argon2.IDKey(solution, id[:], 1, memory, 1, 32)) > target; stamp++ {
		binary.BigEndian.PutUint64(solution[4*puzzle.Parts:], stamp)
	}
	return solution
}
