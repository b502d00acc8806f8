package main

import (
	"context"
	"os"
	"path/filepath"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/rosters"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
)

var restoreCommand = cli.Command{
	Name:    "restore",
	Arg:     "BACKUP",
	Summary: "have your council member vote to go on from a backup",
	Help: `Declares that the council has lost its history. The first operator gives the newest
copy of any member's data directory, and gets a file, which the others give in turn.
It adds the blocks that the portals and gateways have kept since, so that nothing is
lost. If it cannot prove that, it says what is missing, and signs nothing without --lossy.
The council goes on once a threshold have done so.
A declaration cannot be taken back.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h := fs.Dir("council"), fs.Host()
		// The way out when members have declared different origins. Off, since signing twice lets a hostile member pass both;
		// use it only when no origin can reach a threshold. Gain not measured; journal 247 and 611.
		replace := fs.Bool("replace", false, "give up what this member has declared, or an amendment that was being signed, which can split the network; then restore once more")
		// Restores a backup that has no proof, such as an earlier version's. Off, since an altered one would pass too; use it
		// only for a copy that you have kept yourself. Gain not measured; journal 527 and 629.
		unchecked := fs.Bool("unchecked", false, "take a backup that cannot prove itself, and so vouch that nobody has altered it")
		// Allows a second restore of one backup. Off, since a repeated command would stop a member of the living era; use it
		// if the council is lost again with no newer backup. Gain not measured; journal 656.
		again := fs.Bool("again", false, "take a backup from before the last restore, since the council has been lost again")
		var without []string
		// Lets a restore go on without a gateway. Empty, since that gateway may hold the only copy of a directory or roster;
		// name only one that is lost for good. Gain not measured; journal 245 and 526 say why gateways are asked.
		listFlag(fs, &without, "without", "do not wait for the gateway at this `URL`, which is lost for good", anyText)
		// Lets a restore go on though it has not heard every gateway. Off, since only those may know of a later roster, which the
		// restore would rival; use it once sure that the network file is the newest. Gain not measured; journal 749.
		newest := fs.Bool("newest", false, "go on though --without names a gateway, and so vouch that no later roster exists")
		// Lets a restore be signed without a proof that it is whole. Off, since it voids every spare voucher; use it if
		// logs are lost for good, or have gone back to snapshots of their disks. Gain not measured; journal 1407 and 4800.
		lossy := fs.Bool("lossy", false, "give up whatever is missing, and void every unspent voucher: for logs that are lost, or put back from snapshots")
		// Lets the proof stand against a checkpoint whose blocks a hostile witness or member withholds, and rest on a disk that cannot
		// show its age. Off, since either may mean that disks have gone back; use it only when the refusal offers it. Journal 4800.
		vouch := fs.Bool("vouch", false, "vouch that no log has gone back or been given up, where a refusal asks for that")
		return networkAction(fs, func(ctx context.Context, n *record.Network) error {
			seed, err := cli.ReadKey(cli.KeyFile(*dir))
			if err != nil {
				return err
			}
			source := directory.NewSource(directory.Config{Dir: filepath.Join(*dir, "data"), Network: n, Clock: h.NewClock(), Dial: h.Dial})
			r := &recovery.Restore{
				Dir: *dir, Backup: fs.Arg(0), Seed: seed, Source: source, Now: h.Now, Out: os.Stdout,
				Without: without, Replace: *replace, Unchecked: *unchecked, Again: *again, Newest: *newest, Lossy: *lossy, Vouch: *vouch,
				CheckRules: rosters.CheckRevision, BeforeSigning: func() error { return readyToSign(ctx, *dir) },
			}
			return r.Run(ctx)
		})
	},
}
