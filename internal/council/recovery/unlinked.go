package recovery

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/server/blocklog"
)

// An operator may remove the link, or lead it elsewhere, and a backup may then bring the old one back. That folder's
// end is no longer the council's. So the member notes each folder, and withdraws its word there as soon as it can reach it.

// foldersFile, in the member's data, lists the folders whose checkpoints may still be believed.
const foldersFile = "log-copy-folders"

// notedFolders returns those in a member's data, or a backup of that.
func notedFolders(data string) (folders []string, _ error) {
	file, err := host.ReadIfWritten(filepath.Join(data, foldersFile))
	if len(file) > 0 && json.Unmarshal(file, &folders) != nil {
		return nil, nil // The present one is noted again.
	}
	return folders, err
}

// followLink runs until ctx ends. A member that is not serving changes nothing: it may be waiting for a restore from that very folder.
func (w *Witnesses) followLink(ctx context.Context) {
	var disk host.Faults // of its own, since a folder is often given up because it hangs
	defer context.AfterFunc(ctx, disk.GiveUp)()
	for host.Sleep(ctx, calmInterval) {
		if self, listed := w.Network.Roster().MemberByKey(w.Signer.Key()); listed && w.Ledger.Ready() {
			_ = disk.Try(func() error { return noteFolders(w.Dir, self.ID) }) // or else in the next round
		}
	}
}

// noteFolders adds the folder to which the link leads, and drops each other one once its checkpoint is withdrawn.
func noteFolders(dir string, member uint16) error {
	data := filepath.Join(dir, "data")
	noted, err := notedFolders(data)
	if err != nil {
		return err
	}
	var kept []string
	present := ""
	if HasLogCopy(dir) {
		if present, err = filepath.EvalSymlinks(filepath.Join(dir, LogCopyLink)); err != nil {
			return err
		}
		kept = append(kept, present)
	}
	for _, folder := range noted {
		if folder != present && withdraw(folder, member) != nil {
			kept = append(kept, folder)
		}
	}
	if slices.Equal(kept, noted) {
		return nil
	}
	return host.WriteJSON(filepath.Join(data, foldersFile), kept, 0o600)
}

// withdraw marks a folder's checkpoint as partial. It fails if there is none, since the disk may not be mounted.
func withdraw(folder string, member uint16) error {
	log, path := blocklog.Open(folder), filepath.Join(folder, fmt.Sprintf(copyCheckpointFile, member))
	kept, err := log.ReadCheckpoint(member, path)
	if err != nil || len(kept.Data) == 0 {
		return os.ErrNotExist
	}
	return log.SaveCheckpoint(member, path, blocklog.Checkpoint{Data: markPartial(CheckpointIn(kept.Data))})
}
