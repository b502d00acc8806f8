package connect

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
)

// A save that takes longer than diskPatience is not waited for, and the Status says diskHangs.
const (
	diskPatience = 5 * time.Second
	diskHangs    = "the disk does not answer"
)

// saveAgainAfter is the pause after a save that failed.
const saveAgainAfter = 2 * time.Second

// save writes the wallet out, and is saveOrFail for those who carry on if the disk fails.
// It is then tried again until it works.
// A disk that hangs is treated as one that fails, and is given the wallet once it answers.
func (c *Client) save() {
	c.mu.Lock()
	if c.nextSave == nil {
		done := make(chan struct{})
		c.nextSave = done
		c.wg.Go(func() {
			defer close(done)
			c.saveOrFail()
		})
	}
	done, hung := c.nextSave, c.status.SaveError == diskHangs
	c.mu.Unlock()
	if hung {
		return
	}
	select {
	case <-done:
	case <-time.After(diskPatience):
		c.update(func() {
			if c.writing {
				c.status.SaveError = diskHangs
			}
		})
	}
}

// saveOrFail returns nil once the wallet, as it was at the call, is durable. After an
// error the disk may hold it or an older one, and the Status says what went wrong.
func (c *Client) saveOrFail() error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	w := *c.wallet
	c.nextSave, c.writing = nil, true
	c.mu.Unlock()
	w.Rosters, w.Gateways, w.Clock = c.servers.Network().Rosters(0), c.servers.Guards(), c.clock.Save()
	w.Fronts, w.Ways = c.servers.Network().FrontsEver(), c.experience.Worked()
	w.Countersigned = c.servers.Network().Countersigned()
	w.Header, w.Shard = c.servers.Directory()
	if c.clock.Span().Past(w.GaveUntil) {
		w.Gave = nil
	}
	problem, err := "", c.cfg.Store.Save(w.Encode())
	if err != nil {
		problem = saveProblem(err)
		host.Wake(c.saveFailed)
	}
	c.update(func() { c.status.SaveError, c.writing = problem, false })
	return err
}

// saveProblem names the folder and not the temporary file, so that one fault is one Status.
func saveProblem(err error) string {
	if e, ok := errors.AsType[*fs.PathError](err); ok && e.Op != "mkdir" {
		return strings.Replace(err.Error(), e.Op+" "+e.Path, e.Op+" in "+filepath.Dir(e.Path), 1)
	}
	return err.Error()
}

// keepSaving repeats each save that fails, until the Client is closed.
func (c *Client) keepSaving() {
	for {
		select {
		case <-c.saveFailed:
			if host.Sleep(c.ctx, saveAgainAfter) {
				c.save()
			}
		case <-c.ctx.Done():
			return
		}
	}
}

// saveAtClose makes a last attempt, if the one before failed.
func (c *Client) saveAtClose() error {
	if c.Status().SaveError == "" {
		return nil
	}
	if err := c.saveOrFail(); err != nil {
		return fmt.Errorf("cannot save the wallet, so any identity or voucher that it has lately gained is lost: %w", err)
	}
	return nil
}
