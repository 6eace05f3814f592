package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/server/audit"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
)

// An auditedCopy is one shard's ledger in the home, to which "ark audit --follow" adds each new page.
type auditedCopy struct {
	path     string
	shard    int
	dir      *disk.Dir
	follower *audit.Follower // nil while the copy is closed

	hasReported, isUnreachable bool
}

func (c *auditedCopy) open(v *cert.Verifier) (err error) {
	if c.follower != nil {
		return nil
	}
	if c.dir, err = disk.OpenDir(c.path); err != nil {
		return err
	}
	if c.follower, err = audit.Follow(c.dir, v, c.shard); err != nil {
		c.dir.Close()
		return fmt.Errorf("the copy in %s, which you may delete: %w", c.path, err)
	}
	c.follower.NoteIn(c.path + ".checked")
	return nil
}

func (c *auditedCopy) close() {
	if c.follower != nil {
		c.follower.Close()
		c.dir.Close()
		c.follower = nil
	}
}

// remove deletes the ledger of a copy that is closed.
func (c *auditedCopy) remove() error {
	dir, err := disk.OpenDir(c.path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return disk.RemoveAll(dir, func(name string) bool { return ledger.IsFile(disk.OriginalName(name)) })
}

// followAudit audits what is new in each shard, again and again, until ctx ends or it finds a fault.
func (a *App) followAudit(ctx context.Context, v *cert.Verifier, before audit.Memory, every time.Duration) error {
	var copies []*auditedCopy
	for shard := range v.Shards() {
		copies = append(copies, &auditedCopy{path: a.RegistryPath(v, fmt.Sprint("audited-copy-", shard)), shard: shard})
		defer copies[shard].close()
	}
	for ; ctx.Err() == nil; sleep(ctx, every) {
		for _, c := range copies {
			if err := c.open(v); err != nil { // A fault of our own copy says nothing of the registry, so it must not raise an auditor's alarm.
				return exit.With(exit.Error, err)
			}
			report, err := a.auditNext(ctx, v, before, c)
			wasUnreachable := c.isUnreachable
			if c.isUnreachable = errors.Is(err, audit.ErrUnreachable); ctx.Err() != nil {
				return nil
			} else if c.isUnreachable {
				if !wasUnreachable {
					a.Notef("shard %d is not being audited: %v", c.shard, err)
				}
				continue
			} else if err != nil {
				return a.auditError(v, fmt.Errorf("shard %d: %w", c.shard, err))
			}
			if report.Sequel == nil || !report.Sequel.Older {
				before[c.shard] = report.Checkpoint
			}
			warning := a.remember(v, report)
			isRescued := report.Sequel != nil && len(report.Sequel.Rescues) > 0
			if isNews := !c.hasReported || wasUnreachable || report.Records > 0 || isRescued; isNews {
				c.hasReported = true
				a.reportAudit(warning, report)
			}
			if a.Unprinted != nil {
				return a.Unprinted
			}
		}
	}
	return nil
}

func (a *App) auditNext(ctx context.Context, v *cert.Verifier, before audit.Memory, c *auditedCopy) (audit.Report, error) {
	report, doubt := c.follower.Next(ctx, before[c.shard], a.Progress())
	if !errors.Is(doubt, audit.ErrInDoubt) || ctx.Err() != nil {
		return report, doubt
	}
	c.close()
	a.Notef("auditing all of shard %d again, since %v", c.shard, doubt)
	report, err := before.Registry(ctx, v, c.shard, nil, a.Progress())
	if err == nil && !errors.Is(doubt, audit.ErrUnreachable) { // The registry is sound, so the copy is at fault or out of date.
		err = c.remove()
	}
	return report, err
}
