package read

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
)

var errClaimed = errors.New("a checkpoint has the name")

// LookupStalePrivately is LookupStale, but sends a name's hash only if some checkpoint has the name. It asks the same
// servers, and weighs their answers by the same rules. Only the request differs.
func (rd *Reader) LookupStalePrivately(ctx context.Context, typed string) (*Result, error) {
	name, err := record.Readable(typed)
	hash := record.HashName(name)
	if err != nil || name == record.RosterName || rd.readsOf(hash).sights.isClaimed(hash) {
		return rd.LookupStale(ctx, typed)
	}
	seeking, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p := &hiddenPeeks{found: func() { stop(errClaimed) }}
	absence, err := rd.lookupStale(seeking, name, p.peek)
	if context.Cause(seeking) == errClaimed {
		rd.NoteClaimed(hash)
		return rd.LookupStale(ctx, name)
	}
	return absence, err
}

// hiddenPeeks asks servers whether their checkpoints have one name, without showing it to them.
type hiddenPeeks struct {
	found func() // is called if one has

	// Most servers have the same tree, and a branch is about 15 kB, so they share one copy of it.
	trees sync.Map // a *flight for each root
}

// peek returns the server's proof that the name is absent. A Peek at the horizon shows whether the server is fit to
// answer, which checkpoint it has, and how old that is.
func (p *hiddenPeeks) peek(ctx context.Context, s *conn.Server, name string, old *outgoing) (*Result, error) {
	horizon, err := peekAt(ctx, s, "", crowd.Horizon(s.Shard.Number))
	v := s.Shard.Verifier
	if errors.Is(err, cert.ErrRetired) && old.admits(s, horizon) {
		v = old.verifier()
	} else if err != nil {
		return nil, err
	}
	hash, k := record.HashName(name), horizon.answer.Checkpoint
	seen, unread := p.branch(ctx, s, v, k, hash)
	if unread != nil {
		return nil, unread
	}
	if seen.has(hash) {
		p.found()
		return nil, errClaimed
	}
	absence := seen.absence(name)
	if absence.AsOf = horizon.AsOf; absence.answer.Checkpoint.Root == k.Root {
		absence.answer.Checkpoint = k
	}
	return absence, err
}

// branch returns a name's branch as of a server's checkpoint, or a later one of that server's.
func (p *hiddenPeeks) branch(
	ctx context.Context, s *conn.Server, v *cert.Verifier, k *cert.CertifiedCheckpoint, hash record.NameHash,
) (*sight, error) {
	shared, isTaken := p.trees.LoadOrStore(k.Root, &flight{done: make(chan struct{})})
	f := shared.(*flight)
	if isTaken {
		select {
		case <-f.done:
			if f.sight != nil && f.sight.parts.of(hash).checkpoint.Root == k.Root {
				return f.sight, nil
			}
		case <-time.After(raceEvery): // The first to show that tree may be a liar, who keeps its branch back.
		}
	} else {
		defer close(f.done)
	}
	ctx, cancel := context.WithTimeout(ctx, 2*stalledAfter)
	defer cancel()
	seen := &sight{depth: crowd.Depth(k.Names)}
	var err error
	if seen.parts, err = branchesAt(ctx, s, v, []crowd.Branch{crowd.BranchOf(hash, seen.depth)}, k.Number); err != nil {
		return nil, err
	}
	if !isTaken {
		f.sight = seen
	}
	return seen, nil
}
