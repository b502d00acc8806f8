package ledger

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"example.com/hopscotch/internal/wire"
)

const (
	maxFetches   = 2 // served to one member at once
	fetchTimeout = 5 * time.Second
	// minFetchRate, in bytes a second, keeps a member from stalling a snapshot.
	minFetchRate = 1 << 20
)

// A fetch asks for the blocks from a height on, each as a commit frame and a
// block frame, or else for a snapshot, as a commit frame and then the file.
type fetch struct {
	From     int64
	Snapshot snapshot
}

func (f *fetch) Code(c *wire.Codec) {
	codeInt(c, &f.From)
	f.Snapshot.Code(c)
}

func (s *session) serveFetch(key Key, conn net.Conn) {
	serving := s.countServing(key, 1)
	defer s.countServing(key, -1)
	if s.engine == nil || serving > maxFetches {
		return
	}
	conn.SetDeadline(time.Now().Add(fetchTimeout))
	var f fetch
	if kind, body, err := readFrame(conn); err != nil || kind != kindFetch || wire.Unmarshal(body, &f) != nil {
		return
	}
	var err error
	if f.From > 0 {
		err = s.engine.sendBlocks(conn, f.From)
	} else {
		err = s.engine.sendSnapshot(conn, f.Snapshot)
	}
	s.cfg.Log.Debug("served a member that is catching up", "err", err)
}

func (s *session) countServing(key Key, n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.serving[key] += n; s.serving[key] == 0 {
		delete(s.serving, key)
	}
	return s.serving[key]
}

func (e *engine) sendBlocks(conn net.Conn, from int64) error {
	for h := from; h <= e.height(); h++ {
		block := e.blocks.LoadBlock(h)
		if block == nil {
			return os.ErrNotExist
		}
		pb, err := block.ToProto()
		if err != nil {
			return err
		}
		conn.SetDeadline(time.Now().Add(2 * fetchTimeout))
		if _, err := conn.Write(append(frame(kindCommit, e.commit(h)), frame(kindBlock, encode(pb))...)); err != nil {
			return err
		}
	}
	return nil
}

func (s snapshot) deadline() time.Time {
	return time.Now().Add(fetchTimeout + time.Duration(s.Size/minFetchRate)*time.Second)
}

func (e *engine) sendSnapshot(conn net.Conn, snap snapshot) error {
	if !slices.Contains(e.shelf.list(), snap) {
		return os.ErrNotExist
	}
	f, err := os.Open(snap.path(e.cfg.Dir))
	if err != nil {
		return err
	}
	defer f.Close()
	conn.SetDeadline(snap.deadline())
	if _, err := conn.Write(frame(kindCommit, e.commit(snap.Height))); err != nil {
		return err
	}
	_, err = io.Copy(conn, f)
	return err
}

// ask sends a fetch, and returns the connection and a function that closes it.
func (s *session) ask(ctx context.Context, key Key, f *fetch) (net.Conn, func(), error) {
	peers := s.cfg.Peers()
	i := slices.IndexFunc(peers, func(p Peer) bool { return p.Key == key })
	if i < 0 {
		return nil, nil, errors.New("the member has left")
	}
	conn, err := s.dial(ctx, peers[i], protocolFetch)
	if err != nil {
		return nil, nil, err
	}
	done := closeWith(ctx, conn.NetConn())
	conn.SetDeadline(time.Now().Add(fetchTimeout))
	if _, err := conn.Write(frame(kindFetch, wire.Marshal(f))); err != nil {
		done()
		return nil, nil, err
	}
	return conn, done, nil
}

// fetchBlocks feeds the engine with a member's blocks for a limited time, so
// that a member who drips them is soon replaced.
func (s *session) fetchBlocks(ctx context.Context, from Key) error {
	conn, done, err := s.ask(ctx, from, &fetch{From: s.engine.height() + 1})
	if err != nil {
		return err
	}
	defer done()
	r := bufio.NewReader(conn)
	for end := time.Now().Add(fetchTimeout); time.Now().Before(end); {
		conn.SetDeadline(time.Now().Add(fetchTimeout))
		_, commit, err := readFrame(r)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		_, block, err := readFrame(r)
		if err != nil {
			return err
		}
		if err := s.engine.feed(ctx, commit, block); err != nil {
			return err
		}
	}
	return nil
}

// feed hands the engine a decided block as if it had come by gossip, so that
// there is one way for a block to be checked and applied.
func (e *engine) feed(ctx context.Context, votes, block []byte) error {
	const source p2p.ID = "fetch"
	commit, err := decodeCommit(votes)
	t := e.tip.Load()
	if err != nil || commit.Height <= t.LastBlockHeight {
		return err
	}
	if err := t.Validators.Copy().VerifyCommitLight(t.ChainID, commit.BlockID, t.LastBlockHeight+1, commit); err != nil {
		return err
	}
	parts := types.NewPartSetFromData(block, types.BlockPartSizeBytes)
	if !parts.HasHeader(commit.BlockID.PartSetHeader) {
		return errors.New("a member sent a block that was not decided")
	}
	// These only queue a message, and return no error.
	for i, sig := range commit.Signatures {
		if sig.BlockIDFlag == types.BlockIDFlagCommit {
			_, _ = e.consensus.AddVote(commit.GetVote(int32(i)), source)
		}
	}
	for i := range int(parts.Total()) {
		_ = e.consensus.AddProposalBlockPart(commit.Height, commit.Round, parts.GetPart(i), source)
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	select {
	case <-t.next:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *session) fetchSnapshot(ctx context.Context, from Key, snap snapshot) (*arrival, error) {
	conn, done, err := s.ask(ctx, from, &fetch{Snapshot: snap})
	if err != nil {
		return nil, err
	}
	defer done()
	_, votes, err := readFrame(conn)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(snap.deadline())
	partial, err := writePartial(s.cfg.Dir, func(w io.Writer) error {
		_, err := io.CopyN(w, conn, snap.Size)
		return err
	})
	if err != nil {
		return nil, err
	}
	a := &arrival{partial: partial}
	if err := a.verify(snap, votes); err != nil {
		os.Remove(partial)
		return nil, err
	}
	return a, nil
}

// verify checks that the arrival is the agreed snapshot, and that votes decided it.
func (a *arrival) verify(want snapshot, votes []byte) error {
	if got, err := measure(a.partial, want.Height); got != want {
		return errors.Join(errors.New("a member sent a snapshot that was not agreed"), err)
	}
	if want.Height == 0 {
		return nil
	}
	f, err := os.Open(a.partial)
	if err != nil {
		return err
	}
	defer f.Close()
	state, err := readState(f)
	if err != nil {
		return err
	}
	if a.commit, err = decodeCommit(votes); err != nil {
		return err
	}
	if err := state.LastValidators.VerifyCommit(state.ChainID, state.LastBlockID, want.Height, a.commit); err != nil {
		return err
	}
	// The engine will add these votes one by one, and would panic at a wrong voter.
	for i, sig := range a.commit.Signatures {
		if sig.BlockIDFlag != types.BlockIDFlagAbsent && sig.ValidatorAddress.String() != state.LastValidators.Validators[i].Address.String() {
			return errors.New("a member sent votes under the wrong names")
		}
	}
	return nil
}
