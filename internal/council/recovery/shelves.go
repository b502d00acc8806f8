package recovery

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/blocklog"
)

const (
	// callWait is time for a portal to miss the council, and to call a gateway twice.
	callWait = 20 * time.Second
	// fileWait bounds the reading of one file, so that no witness can stall a restore.
	fileWait = 5 * time.Minute
	// portalPage fits in a request to a gateway.
	portalPage = 48 << 10
	// portalRoutes is through how many gateways a portal is asked at once, since any may be hostile.
	portalRoutes = 4
)

// logs is how an operator's command reads the witnesses' logs.
type logs struct {
	dir     string // the member's
	seed    record.Seed
	network *record.Network
	shelves []*shelf
}

// A shelf is one witness's logs, or the member's own copy. A portal has one for each of several gateways.
type shelf struct {
	source  source
	read    func(context.Context, control.AskLog) (*control.LogPage, error)
	page    uint32
	volumes []*volume
	silent  bool          // it has failed to answer, and would cost the same wait again
	wasted  time.Duration // on files that gave nothing
}

// A volume is one member's log on a shelf.
type volume struct {
	*shelf
	member     uint16
	checkpoint *control.LogPage // nil if it was not given
	cost       time.Duration    // for each block that it last gave
	listed     bool
	files      []*file // nil if it has given no list
	failed     bool    // the witness could not read some file
}

// openLogs asks the copy, some gateways, and every portal through those, for each member's checkpoint.
func openLogs(ctx context.Context, dir string, seed record.Seed, n *record.Network, gateways map[record.Gateway]blocklog.Asker) *logs {
	l, roster := &logs{dir: dir, seed: seed, network: n}, n.Roster()
	if HasLogCopy(dir) {
		own := logCopyReader(filepath.Join(dir, LogCopyLink), n)
		l.shelves = append(l.shelves, &shelf{source: theCopy, page: control.MaxPage, read: func(_ context.Context, q control.AskLog) (*control.LogPage, error) {
			return own.Log.Read(&q, own.Checkpoint), nil
		}})
	}
	for g, ask := range gateways {
		l.through(ask, gatewayWitness(roster, g))
	}
	for _, p := range roster.Portals {
		routes := 0
		for _, ask := range gateways { // in a new order each time
			if routes++; routes <= portalRoutes {
				l.through(ask, witness{portal: p})
			}
		}
	}
	var members []uint16
	for _, r := range slices.Backward(n.Rosters(0)) {
		for _, m := range r.Members {
			if !slices.Contains(members, m.ID) {
				members = append(members, m.ID)
			}
		}
	}
	var wg sync.WaitGroup
	for _, s := range l.shelves {
		wg.Go(func() {
			for _, member := range members {
				v := &volume{shelf: s, member: member}
				if s.page == portalPage {
					v.cost = time.Second
				}
				v.checkpoint = v.ask(ctx, control.CheckpointFile, 0)
				s.volumes = append(s.volumes, v)
			}
		})
	}
	wg.Wait()
	return l
}

// through adds a shelf for a witness, as some gateway shows it.
func (l *logs) through(gateway blocklog.Asker, w witness) {
	s := &shelf{source: source{witness: w}, page: control.MaxPage}
	if w.portal.Key != (record.Key{}) {
		s.page = portalPage
	}
	s.read = func(ctx context.Context, q control.AskLog) (*control.LogPage, error) {
		ctx, cancel := context.WithTimeout(ctx, callWait)
		defer cancel()
		q.Portal = w.portal.Key
		return l.ask(ctx, gateway, q)
	}
	l.shelves = append(l.shelves, s)
}

// ask puts one question through a gateway. That answers with a hint until the portal has called.
func (l *logs) ask(ctx context.Context, gateway blocklog.Asker, q control.AskLog) (*control.LogPage, error) {
	for {
		box, began := record.NewSeed().Box(), time.Now()
		q.ReplyTo = box.Key()
		reply, err := gateway(ctx, control.Sign(l.network.ID(), l.seed.Signer(), time.Now(), &q))
		var answer control.LogAnswer
		if err == nil && reply.Status != message.Retry {
			if err := reply.Decode(&answer); err != nil {
				return nil, err
			}
			return answer.Open(l.network.ID(), box, &q)
		}
		if !host.Sleep(ctx, time.Second-time.Since(began)) {
			return nil, cmp.Or(err, ctx.Err())
		}
	}
}

func (l *logs) volumes() (all []*volume) {
	for _, s := range l.shelves {
		all = append(all, s.volumes...)
	}
	return all
}

// drafts returns the amendments that portals keep with their checkpoints, unverified.
func (l *logs) drafts() (all []record.Roster) {
	for _, v := range l.volumes() {
		if v.checkpoint != nil {
			all = append(all, open(v.checkpoint.Data).draft)
		}
	}
	return all
}

// ask returns one page, or nil if the shelf does not answer.
func (v *volume) ask(ctx context.Context, name control.LogFile, offset int) *control.LogPage {
	if v.silent {
		return nil
	}
	page, err := v.read(ctx, control.AskLog{Member: v.member, LogFile: name, Offset: uint64(offset), Limit: v.page})
	if v.silent = err != nil; v.silent {
		return nil
	}
	v.failed = v.failed || page.Failed
	return page
}

// download returns as much of a file from an offset as it can read, up to about the most that one of blocks has.
func (v *volume) download(ctx context.Context, name control.LogFile, from int) (data []byte) {
	ctx, cancel := context.WithTimeout(ctx, fileWait)
	defer cancel()
	for len(data) < blocklog.MaxFile {
		page := v.ask(ctx, name, from+len(data))
		if page == nil {
			break
		}
		data = append(data, page.Data...)
		if !page.More || len(page.Data) == 0 {
			break
		}
	}
	return data
}

// list returns the volume's files, oldest first. A witness that gives no list can still be asked for the one with a block.
func (v *volume) list(ctx context.Context, block control.LogFile) []*file {
	if !v.listed {
		v.listed = true
		var names control.LogFiles
		if page := v.ask(ctx, control.ListOfFiles, 0); page != nil && wire.Unmarshal(page.Data, &names) == nil {
			v.files = []*file{}
		}
		slices.SortFunc(names, control.LogFile.Compare)
		for _, name := range slices.Compact(names) {
			v.files = append(v.files, &file{name: name})
		}
	}
	if v.files == nil {
		return []*file{{name: block}}
	}
	return v.files
}
