package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A name is hidden by fetching its whole branch of the tree, which is about 15 kB. So calls share the branches that
// they fetch, and a name that is known to have been claimed needs none.

const (
	maxSights  = 1024
	maxClaimed = 1 << 18
	// sightLife is how long a fetched branch is reused for callers that need no particular checkpoint. A newer
	// checkpoint comes about once a second.
	sightLife = time.Second
)

// sights caches the branches of one shard's tree that have lately been fetched, or are being fetched.
type sights struct {
	fetching flights

	mu      sync.Mutex
	roster  *roster.Roster // the roster under which the cached branches were verified
	depth   int            // the depth of the last branch that was fetched
	known   map[crowd.Branch]*sight
	claimed map[record.NameHash]bool
}

// A sight is a branch that has been verified.
type sight struct {
	depth int
	parts parts
	at    time.Time // when it came
}

func (s *sight) has(hash record.NameHash) bool { return s.parts.of(hash).Has(hash) }

func (s *sight) isSince(number uint64) bool {
	return !slices.ContainsFunc(s.parts, func(p part) bool { return p.checkpoint.Number < number })
}

// NoteClaimed remembers that a name has been claimed. It then needs no hiding, so its next private lookup fetches no
// branch.
func (rd *Reader) NoteClaimed(hash record.NameHash) {
	s := &rd.readsOf(hash).sights
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed == nil || len(s.claimed) >= maxClaimed {
		s.claimed = map[record.NameHash]bool{}
	}
	s.claimed[hash] = true
}

func (s *sights) isClaimed(hash record.NameHash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claimed[hash]
}

// glance returns a name's branch, as of whichever checkpoint a server has.
func (r *reads) glance(ctx context.Context, hash record.NameHash) (*sight, error) {
	// The branch is fetched from the same server that said how large the tree is. Otherwise a liar could understate the
	// size, and the Client would ask an honest server for the whole tree.
	fetch := func(ctx context.Context, server *conn.Server) (*sight, error) {
		sized, err := subtreesAt(ctx, server, r.Verifier, nil, r.lately())
		if err != nil {
			return nil, err
		}
		s := &sight{depth: crowd.Depth(sized[0].checkpoint.Names)}
		s.parts, err = branchesAt(ctx, server, r.Verifier, []crowd.Branch{crowd.BranchOf(hash, s.depth)}, sized[0].checkpoint.Number)
		return s, err
	}
	isYoung := func(s *sight) bool { return time.Since(s.at) < sightLife }
	return r.share(ctx, hash, isYoung, func() (*sight, error) { return fetchWhole(ctx, r, stalledAfter, fetch) })
}

// since returns a name's branch, as of a checkpoint or a later one.
func (r *reads) since(ctx context.Context, hash record.NameHash, k *cert.CertifiedCheckpoint) (*sight, error) {
	return r.share(ctx, hash, func(s *sight) bool { return s.isSince(k.Number) }, func() (s *sight, err error) {
		s = &sight{depth: crowd.Depth(k.Names)}
		s.parts, err = r.branches(ctx, []crowd.Branch{crowd.BranchOf(hash, s.depth)}, k.Number)
		return s, err
	})
}

// share returns a name's branch from the cache if that has one which will do. Otherwise it fetches one, or waits for
// another call that is doing so.
func (r *reads) share(
	ctx context.Context, hash record.NameHash, willDo func(*sight) bool, fetch func() (*sight, error),
) (*sight, error) {
	for all := &r.sights; ; {
		all.mu.Lock()
		if under := r.Verifier.Roster(); all.roster != under || len(all.known) >= maxSights {
			all.roster, all.known = under, map[crowd.Branch]*sight{}
		}
		known, branch := all.known, crowd.BranchOf(hash, all.depth)
		if s := known[branch]; s != nil && willDo(s) {
			all.mu.Unlock()
			return s, nil
		}
		all.mu.Unlock()
		s, isOwn, err := all.fetching.do(ctx, branch, func() (*sight, error) {
			s, err := fetch()
			if err == nil {
				all.mu.Lock()
				defer all.mu.Unlock()
				s.at, all.depth = time.Now(), s.depth
				known[crowd.BranchOf(hash, s.depth)] = s // If the roster has changed meanwhile, nobody looks there.
			}
			return s, err
		})
		if isOwn || err != nil {
			return s, err
		}
	}
}

// flights lets the callers that want the same branch at the same time share one fetch.
type flights struct{ underWay sync.Map }

type flight struct {
	done    chan struct{}
	sight   *sight
	err     error
	wasLeft bool // its caller gave up, so the error says nothing of the servers
}

// do runs work, which must end with ctx, unless another caller's is under way for the key.
func (fs *flights) do(
	ctx context.Context, key crowd.Branch, work func() (*sight, error),
) (_ *sight, isOwn bool, _ error) {
	for {
		found, isTaken := fs.underWay.LoadOrStore(key, &flight{done: make(chan struct{})})
		f := found.(*flight)
		if !isTaken {
			f.sight, f.err = work()
			f.wasLeft = f.err != nil && ctx.Err() != nil
			fs.underWay.Delete(key)
			close(f.done)
			return f.sight, true, f.err
		}
		select {
		case <-ctx.Done():
			return nil, false, fault.Unavailable(ctx.Err())
		case <-f.done:
			if !f.wasLeft {
				return f.sight, false, f.err
			}
		}
	}
}
