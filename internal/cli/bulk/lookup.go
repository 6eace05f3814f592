package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/home"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/internal/parallel"
	"github.com/ark-registry/ark/record"
)

// lookupStep is how many names are looked up between two counts of progress. Each step waits for its last answer, and a private one
// also for a horizon, so smaller ones would leave a distant registry idle for much of the time.
const lookupStep = 100_000

// A registry reads lists of names. It is a *client.Client.
type registry interface {
	Verifier() *cert.Verifier
	LookupAll(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error)
	LookupAllPrivately(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error)
}

// lookUp gives each row its name's newest record, or an error. If private is set, a name that was never claimed is
// shown to no server. It starts again if it hears of a change of roster, or of a fork, since retired keys could have
// answered the earlier steps.
func (a *App) lookUp(ctx context.Context, c registry, rows []*row, private bool) {
	began := time.Now()
	defer func() { a.drainedAt = time.Now().Add(min(time.Since(began), a.Timeout)) }()
	for v := c.Verifier(); ; {
		under, wasSound := v.Roster(), v.Forked() == nil
		if a.lookUpOnce(ctx, c, rows, private); v.Roster() == under && (v.Forked() == nil) == wasSound {
			return
		}
	}
}

func (a *App) lookUpOnce(ctx context.Context, c registry, rows []*row, private bool) {
	var done atomic.Int64
	defer a.showProgress("Looked up", &done, len(rows))()
	isSecret := make([]bool, len(rows))
	parallel.For(len(rows), true, func(i int) {
		r := rows[i]
		r.seen = a.LastSeen(c.Verifier(), r.name)
		isSecret[i] = private && r.seen.Version == 0
	})
	groups := map[bool][]*row{}
	for i, r := range rows {
		groups[isSecret[i]], r.current, r.err = append(groups[isSecret[i]], r), nil, errNotTried
	}
	for secret, group := range groups {
		lookupAll := c.LookupAll
		if secret {
			lookupAll = c.LookupAllPrivately
		}
		sortByHash(group)
		for step := range slices.Chunk(group, lookupStep) {
			records, errs := lookupAll(ctx, namesOf(step), a.Timeout)
			for i, r := range step {
				if r.current, r.err = records[i], nil; errs[i] != nil {
					r.err = exit.Errorf(exit.Unavailable, "no answer can be proven: %w", errs[i])
				}
			}
			if done.Add(int64(len(step))); !slices.Contains(errs, nil) {
				return
			}
		}
	}
}

func namesOf(rows []*row) []string {
	names := make([]string, len(rows))
	for i, r := range rows {
		names[i] = r.name
	}
	return names
}

// sortByHash puts neighbours in the tree of names into one step. Otherwise every step of a private lookup would fetch the whole tree.
func sortByHash(rows []*row) {
	parallel.For(len(rows), true, func(i int) {
		hash := record.HashName(rows[i].name)
		rows[i].place = binary.BigEndian.Uint64(hash[:])
	})
	slices.SortFunc(rows, func(a, b *row) int { return cmp.Compare(a.place, b.place) })
}

// readNames reads a file of which only the names matter, and fails if any row is faulty.
func (a *App) readNames(path string, canonical func(*home.Home, string) (string, error)) (*sheet, error) {
	s, err := a.read(path, layout{onlyLooksUp: true})
	if err != nil {
		return nil, err
	}
	a.prepare(s, func(r *row, h *home.Home) (err error) {
		r.name, err = canonical(h, s.cell(r, nameColumn))
		return err
	})
	return s, a.refuseFaults(s, "nothing was looked up")
}

func (a *App) lookup(ctx context.Context, path string, private bool) error {
	s, err := a.readNames(path, (*home.Home).NameToRead)
	if err != nil {
		return err
	}
	return a.Connected(ctx, func(ctx context.Context, c *client.Client) error {
		v, rows := c.Verifier(), s.distinct()
		names := namesOf(rows)
		defer a.PreloadNotes(v, names)()
		a.lookUp(ctx, c, rows, private)
		var unread, free atomic.Int64
		parallel.For(len(rows), true, func(i int) {
			r := rows[i]
			switch {
			case r.err != nil:
				unread.Add(1)
			case r.current.Free():
				r.result = "free"
				free.Add(1)
			default:
				r.result = "owned"
			}
			if r.current != nil {
				r.version, r.found = r.current.Version, shell.ViewRecord(r.current)
				h := a.homeOf(r)
				if _, fits := cellFor(r.found); (fits || a.JSON) && r.seen.Digest != r.found.Digest {
					h.NoteSeen(v, r.current)
				}
				h.NoteIfMine(v, r.current)
			}
		})
		if a.report(s, true); a.Unprinted != nil {
			return a.Unprinted
		}
		_ = a.Files(v).Commit(names...) // A failure only makes "ark set" more careful, and a lookup needs no home that can be written to.
		switch {
		case unread.Load() > 0:
			return exit.Errorf(exit.Unavailable, "%d of %s cannot be read. See \"ark status\".", unread.Load(), shell.Counted(len(rows), "name"))
		case free.Load() > 0:
			return exit.Errorf(exit.NoOwner, "there is no owner for %d of %s", free.Load(), shell.Counted(len(rows), "name"))
		}
		return nil
	})
}
