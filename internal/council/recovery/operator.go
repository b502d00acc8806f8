package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/server/blocklog"
	"example.com/hopscotch/internal/server/directory"
)

// OriginFile is where a restore leaves, in the member's directory, what the other operators need.
const OriginFile = "origin"

// A Restore is one operator's run of "hopscotchd restore", whose help explains the options.
type Restore struct {
	Dir    string // the member's
	Backup string // a copy of a data directory, or another operator's OriginFile
	Seed   record.Seed
	Source *directory.Source
	Now    func() time.Time
	Out    io.Writer

	Without                                         []string
	Replace, Unchecked, Again, Newest, Lossy, Vouch bool

	// CheckRules refuses a roster under which this program's members would not run.
	CheckRules func(*record.Roster) error
	// BeforeSigning is called once the backup has been read, and nothing has been written.
	BeforeSigning func() error

	gateways []*gatewayhttp.Client
}

// findings are what the witnesses have of the council's history.
type findings struct {
	published []*placement.Table
	drafts    placement.Drafts
	amendment *record.Roster // that the lost history may have signed
	backup    *Backup        // nil unless this operator makes a checked origin
	logs      *logs
}

// Run declares the restore, or else the amendment that must pass before it.
func (r *Restore) Run(ctx context.Context) error {
	n := r.Source.Network
	if _, err := readRival(r.Dir); err != nil {
		return err
	}
	if err := errors.Join(AddDeclaredRosters(r.Dir, n), AddBackupRosters(r.Backup, n)); err != nil {
		return err
	}
	_ = AddLogCopyRosters(r.Dir, n) // If it cannot be read, it proves nothing.
	defer r.hangUp()
	found, err := r.find(ctx)
	if ctx.Err() != nil {
		return ErrInterrupted
	}
	if err != nil {
		return err
	}
	origin, recipe, err := r.origin(ctx, found)
	if err != nil {
		return err
	}
	if found.amendment == nil { // The member's user may be unable to read the backup.
		if origin, err = WithRevocations(r.Backup, n, NameEra(r.Dir, n, origin, r.Now())); err != nil {
			return err
		}
	}
	if err := r.BeforeSigning(); err != nil {
		return err
	}
	if !r.Unchecked {
		noteLaterKeys(r.Dir, n, origin)
	}
	if found.amendment != nil {
		err = r.signAmendment(ctx, origin, found.amendment)
	} else {
		err = r.declare(ctx, origin, recipe)
	}
	if err != nil {
		return err
	}
	shared := filepath.Join(r.Dir, OriginFile)
	fmt.Fprintf(r.Out, "The others need %s as their BACKUP. Guard it like a key.\n", shared)
	return host.WriteFile(shared, origin, 0o600)
}

func withoutGateway(err error) error {
	return fmt.Errorf("%w\nAn epoch could get two directories without it. If it has been replaced, fetch the newest network file. If it is lost for good, name it with --without", err)
}

// find asks the witnesses. It begins again if the blocks that they have kept pass a roster, which may list others.
func (r *Restore) find(ctx context.Context) (f findings, err error) {
	n := r.Source.Network
	for asked := (*record.Roster)(nil); asked != n.Roster(); {
		if f.published, err = r.Source.Published(ctx, r.Without); err != nil {
			return f, withoutGateway(err)
		}
		asked = n.Roster()
		if err := r.checkRoster(asked); err != nil {
			return f, err
		}
		if err := r.gather(ctx, &f); err != nil {
			return f, fmt.Errorf("%s: %w", r.Backup, err)
		}
	}
	if f.drafts, err = r.Source.Drafted(ctx, r.Without, f.published); err != nil {
		return f, withoutGateway(err)
	}
	if f.amendment, err = r.Source.DraftedRoster(ctx, r.Without, f.logs.drafts()...); err != nil {
		return f, withoutGateway(err)
	}
	if r.Replace || f.amendment == nil {
		f.amendment = nil
		return f, nil
	}
	return f, r.checkRules(f.amendment)
}

// checkRoster refuses to go on from the newest roster that is known, if the operator has yet to vouch for something.
func (r *Restore) checkRoster(newest *record.Roster) error {
	// An amendment waits only for the gateways that it keeps, so those that answered may never have heard of one.
	if slices.ContainsFunc(newest.Gateways, r.skips) && !r.Newest {
		return fmt.Errorf("not every gateway of roster %d was asked, so there may be a later roster, and this restore would split the network. Get the newest network file from any operator or server. If there is none newer, add --newest", newest.Version)
	}
	if err := r.checkRules(newest); err != nil {
		return err
	}
	if Superseded(r.Backup, r.Source.Network) && !r.Again {
		return fmt.Errorf("the council has been restored since %s was copied, and a member joins era %d by being started. If that era is lost too, and has no backup, add --again", r.Backup, newest.Era)
	}
	return nil
}

func (r *Restore) skips(g record.Gateway) bool { return slices.Contains(r.Without, g.URL) }

func (r *Restore) checkRules(roster *record.Roster) error {
	if err := r.CheckRules(roster); err != nil {
		return fmt.Errorf("nothing was signed, since the restore must be made by a version that can run this council: %w", err)
	}
	return nil
}

// openLogs asks the witnesses of the newest roster for their checkpoints. Call hangUp afterwards.
func (r *Restore) openLogs(ctx context.Context) *logs {
	n, gateways := r.Source.Network, map[record.Gateway]blocklog.Asker{}
	for _, g := range n.Roster().Gateways {
		if !r.skips(g) {
			client := r.Source.Gateway(g)
			r.gateways, gateways[g] = append(r.gateways, client), client.Ask
		}
	}
	return openLogs(ctx, r.Dir, r.Seed, n, gateways)
}

func (r *Restore) hangUp() {
	for _, client := range r.gateways {
		client.Close()
	}
	r.gateways = nil
}

// gather opens the logs. If this operator makes the origin, it adds their blocks to the backup, and to the network any rosters that those pass.
func (r *Restore) gather(ctx context.Context, f *findings) (err error) {
	n := r.Source.Network
	if f.backup == nil && !r.Unchecked && isDir(r.Backup) {
		if f.backup, err = OpenBackup(r.Backup, n); err != nil { // A witness's snapshot is as good.
			f.backup = &Backup{end: mark{height: -1}, damage: err, loss: err}
		}
	}
	fmt.Fprintln(r.Out, "Asking the portals and gateways what followed the backup.")
	f.logs = r.openLogs(ctx)
	b := f.backup
	if b == nil {
		return nil
	}
	if b.extract != nil {
		if err := r.extend(ctx, f.logs, b, b.extract); err != nil {
			return err
		}
	}
	for offer := range f.logs.snapshots(ctx, b) {
		if x := offer.fetch(ctx, n, b.end); x != nil {
			fmt.Fprintf(r.Out, "The backup is of no use, or the logs do not reach back to it. But %v has a snapshot that leads to block %d.\n", offer.source, x.Height())
			if err := r.extend(ctx, f.logs, b, x); err != nil {
				return err
			}
		}
	}
	if b.extract == nil {
		return fmt.Errorf("%w\nNo portal or gateway that answered has a snapshot to take its place", b.damage)
	}
	if b.loss != nil && b.damage != nil {
		b.loss = fmt.Errorf("%w\nThe backup is damaged, so try another copy: %w", b.loss, b.damage)
	}
	return nil
}

// extend brings a backup to the end of all that the logs have after an extract.
func (r *Restore) extend(ctx context.Context, l *logs, b *Backup, from *ledger.Extract) error {
	x, s, added, err := l.follow(ctx, from)
	if err != nil {
		return err
	}
	b.extract, b.added, b.until, b.end = x, b.added+added, s.Now(), mark{s.Network().Roster().Era, x.Height()}
	_ = l.network.Extend(s.Network().Rosters(0)...) // or else Recall says so
	b.loss = r.prove(l, x, s, *cmp.Or(b.from, &b.end))
	return nil
}

// prove returns nil if an extract, whose last state is s, has all that anyone was told. Otherwise it says what is missing.
func (r *Restore) prove(l *logs, x *ledger.Extract, s *state.State, from mark) error {
	e, err := l.weigh(x, s, r.Backup, from)
	if err != nil {
		return err
	}
	verdict := e.judge(r.Vouch)
	if verdict == nil {
		return nil
	}
	if _, sits := s.Network().Roster().MemberByKey(r.Seed.Signer().Key()); !sits {
		return errNewMember
	}
	return l.explain(e, verdict)
}

// checkWhole returns why another operator's origin file may lack something, or nil.
func (r *Restore) checkWhole(ctx context.Context, l *logs, file []byte) error {
	x, _, err := extractIn(file)
	if err != nil {
		return err
	}
	end := x.Height()
	s, err := l.fetch(ctx, x, end+1)
	if err != nil {
		return err
	}
	if x.Height() > end {
		return errors.New("the witnesses know of later blocks than it has")
	}
	return cmp.Or(ctx.Err(), r.prove(l, x, s, mark{s.Network().Roster().Era, end}))
}

// origin makes an origin file, or checks another operator's. Unless that is only for an amendment, it must be proved whole, or the operator must allow a loss.
func (r *Restore) origin(ctx context.Context, f findings) (origin []byte, made *recipe, err error) {
	n, b := r.Source.Network, f.backup
	switch {
	case b != nil:
		fmt.Fprintf(r.Out, "Added %d blocks to the backup, which now ends at %s.\n", b.added, b.until.UTC().Format(time.RFC3339))
		if r.Lossy {
			b.loss = cmp.Or(b.loss, errors.New("--lossy was given"))
		}
		origin, made, err = b.origin(n, f.published, f.drafts)
	case r.Unchecked:
		origin, err = ReadUncheckedOrigin(r.Backup, n, f.published, f.drafts...)
	default:
		origin, made, err = readOrigin(r.Backup, n, f.published, f.drafts)
	}
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("%s: %w", r.Backup, err)
	case f.amendment != nil:
		return origin, made, nil
	case !claimsWhole(origin):
		return origin, made, r.allowLoss(b)
	case b != nil:
		return origin, made, nil
	case r.Lossy || r.Unchecked:
		return nil, nil, errors.New("nothing was signed, since the origin says that it lacks nothing: check that without --lossy and --unchecked, or have a new one made with them")
	}
	if err := r.checkWhole(ctx, f.logs, origin); err != nil {
		return nil, nil, fmt.Errorf("nothing was signed, since the origin says that it lacks nothing, but %w\nIf this lasts, have a new origin made from the copy", err)
	}
	return origin, made, nil
}

// allowLoss fails unless the operator accepts an origin that may lack something. The backup is nil if this operator has not searched the logs.
func (r *Restore) allowLoss(b *Backup) error {
	why := errors.New("the origin has no proof that it lacks nothing: ask whoever made it what is missing")
	if b != nil {
		why = b.loss
	}
	if !r.Lossy {
		return fmt.Errorf("%w: %w\n%s", ErrUnproved, why, lossyAdvice)
	}
	reason, _, _ := strings.Cut(why.Error(), ":")
	fmt.Fprintf(r.Out, "It may lack later blocks, since %s.\n", reason)
	return nil
}

func (r *Restore) signAmendment(ctx context.Context, origin []byte, next *record.Roster) error {
	if err := DeclareAmendment(ctx, r.Dir, r.Seed, r.Source.Network, origin, *next); err != nil {
		return err
	}
	fmt.Fprintf(r.Out, "NOT RESTORED YET: the council was lost while it signed roster %d, which must pass first. This member has signed it.\n", next.Version)
	fmt.Fprintf(r.Out, "It passes once %d members have done the same, and are running. Then begin again, from the copy.\n", r.Source.Network.Roster().Threshold)
	return nil
}

func (r *Restore) declare(ctx context.Context, origin []byte, made *recipe) error {
	if err := CheckEra(r.Dir, r.Source.Network, origin, r.Now()); err != nil {
		return err
	}
	if err := noteFolders(r.Dir, func(string) bool { return false }); err != nil { // The link may be removed before the member starts.
		return err
	}
	if err := RestoreRevocations(r.Dir, origin); err != nil {
		return err
	}
	next, err := Declare(ctx, r.Dir, r.Seed, r.Source.Network, origin, r.Replace)
	if err != nil {
		return err
	}
	if made != nil {
		if err := made.save(r.Dir); err != nil {
			return fmt.Errorf("the restore is declared, but run this again before you start the member: %w", err)
		}
	}
	fmt.Fprintf(r.Out, "Declared era %d, named %v, from origin %v.\n", next.Era, next.EraName, next.Origin)
	if next.Whole != nil {
		fmt.Fprintln(r.Out, "Nothing is lost: every identity keeps its home, and every voucher stays good.")
		bare, _ := splitOrigin(origin)
		if s, err := state.Load(r.Source.Network, bare); err != nil || !s.Follows(seating.Revision5Rules) {
			fmt.Fprintln(r.Out, "But revision 4 logged no revocations of private links. Only their relays know of those since the backup.")
		}
	} else {
		fmt.Fprintln(r.Out, "Whatever followed the origin is lost. So every unspent voucher is void, and homes get no successor for some days.")
	}
	fmt.Fprintf(r.Out, "It begins once %d members have declared the same, and are running. Until then this one answers nothing.\n", next.Threshold)
	return nil
}
