package recovery

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/server/blocklog"
)

// An operator may remove the link, or lead it elsewhere, and a backup may then bring the old one back. That folder's
// end is no longer the council's. So the member notes each folder, and withdraws its word there as soon as it can reach it.

// foldersFile lists the folders whose checkpoints may still be believed. Like the link it is not in data, which may be lost first.
const foldersFile = "log-copy-folders"

func notedFolders(dir string) (folders []string, _ error) {
	file, err := host.ReadIfWritten(filepath.Join(dir, foldersFile))
	if len(file) > 0 && json.Unmarshal(file, &folders) != nil {
		return nil, nil // The present one is noted again.
	}
	return folders, err
}

// followLink runs until ctx ends. A member that is not serving withdraws nothing: it may be waiting for a restore from that very folder.
func (w *Witnesses) followLink(ctx context.Context) {
	for more := true; more; more = host.Sleep(ctx, calmInterval) {
		self, listed := w.Network.Roster().MemberByKey(w.Signer.Key())
		withdrawn := func(target string) bool {
			f := w.folderAt(target) // No write to it may be under way, or that would undo this.
			return listed && w.Ledger.Ready() && f != w.copy.linked.Load() && f.try(ctx, func() error { return f.withdraw(self.ID) }) == nil
		}
		_ = noteFolders(w.Dir, withdrawn) // or else in the next round
	}
}

// noteFolders adds the folder to which the link leads, even if that is out of reach, and drops each other one that is withdrawn.
func noteFolders(dir string, withdrawn func(folder string) bool) error {
	noted, err := notedFolders(dir)
	if err != nil {
		return err
	}
	present, err := os.Readlink(filepath.Join(dir, LogCopyLink))
	if err != nil && !host.NeverWritten(err) && !isDir(filepath.Join(dir, LogCopyLink)) {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(noted), func(folder string) bool { return folder != present && withdrawn(folder) })
	if present != "" && !slices.Contains(kept, present) {
		kept = append(kept, present)
	}
	if slices.Equal(kept, noted) {
		return nil
	}
	return host.WriteJSON(filepath.Join(dir, foldersFile), kept, 0o600)
}

// withdraw marks a folder's checkpoint as partial. It fails if there is none, since the disk may not be mounted.
func (f *copyFolder) withdraw(member uint16) error {
	path := copyCheckpoint(f.path, member)
	kept, err := f.log.ReadCheckpoint(member, path)
	if err != nil || len(kept.Data) == 0 {
		return os.ErrNotExist
	}
	return f.log.SaveCheckpoint(member, path, blocklog.Checkpoint{Data: markPartial(CheckpointIn(kept.Data))})
}
