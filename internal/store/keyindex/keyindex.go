// Package keyindex keeps, for each public key, the names of one shard whose owner includes it. It is derived from the ledger and
// trusted for nothing, so whenever anything is wrong with it, it is deleted and built again. journal/index-of-keys.md has the design.
//
// Anybody can give a name to any key. So that junk cannot bury the rest, a key has two lists: the names that it has signed a version of
// since it became an owner, and those that it was merely given.
package keyindex

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

const (
	// maxLag is how many checkpoints the index may trail its ledger by, and still answer.
	maxLag = 3
	// saveEvery bounds how much of the ledger must be read again after a kill.
	saveEvery = time.Minute
	// The pause before the index is built again doubles each time, so that a full or failing disk is not kept busy.
	firstPause, longestPause = 100 * time.Millisecond, 10 * time.Minute
)

// ErrNotReady means that the index is being built, or has fallen behind the ledger.
var ErrNotReady = errors.New("the index of keys is catching up")

// An Index follows one ledger. It is safe for concurrent use.
type Index struct {
	dir    string
	ledger *ledger.Ledger
	log    *slog.Logger

	mu      sync.RWMutex // is held by readers of the store, so that it is not closed under them
	store   *store       // nil while none is open
	reached atomic.Pointer[position]
}

// A position is where the store was when it last had all the pages of some checkpoint.
type position struct {
	checkpoint uint64
	mark       ledger.Mark
}

// New returns the index that is kept in dir. It touches nothing until it runs.
func New(dir string, l *ledger.Ledger, log *slog.Logger) *Index {
	return &Index{dir: dir, ledger: l, log: log}
}

// Run follows the ledger until ctx ends. No failure of the index is a reason for its server to stop.
func (x *Index) Run(ctx context.Context) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		began := time.Now()
		err := x.runStore(ctx)
		if ctx.Err() != nil {
			return
		}
		x.log.Warn("the index of keys will be built again; lookups are not affected", "dir", x.dir, "err", errors.Join(err, removeStore(x.dir)))
		if time.Since(began) > longestPause {
			pause = firstPause
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// runStore opens the store, and keeps it up to date until it fails or ctx ends.
func (x *Index) runStore(ctx context.Context) error {
	s, err := openStore(ctx, x.dir)
	if err != nil {
		return err
	}
	defer s.close()
	x.use(s)
	defer x.use(nil)
	saving := time.NewTicker(saveEvery)
	defer saving.Stop()
	for {
		changed := x.ledger.Changed()
		if err := x.catchUp(s); err != nil {
			return err
		}
		select {
		case <-s.sound.Done():
			return context.Cause(s.sound)
		case <-saving.C:
			s.save()
		case <-changed:
		case <-time.After(time.Second): // A damaged page is mended without a new checkpoint.
		}
	}
}

func (x *Index) use(s *store) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.store = s
	x.reached.Store(nil)
}

// catchUp adds the pages that the store lacks. Those that the ledger cannot read for now are left for the next time.
func (x *Index) catchUp(s *store) error {
	goal := x.ledger.Checkpoint()
	for goal != nil && s.sound.Err() == nil {
		b := s.newBatch()
		next, err := x.ledger.ReadAfter(s.mark, b.add)
		switch {
		case errors.Is(err, ledger.ErrDiverged):
			return err
		case err != nil:
			x.log.Debug("the index of keys waits for the ledger", "page", s.mark.Pages, "err", err)
			return nil
		}
		atEnd := next == s.mark
		if !atEnd {
			if err := s.commit(b, next); err != nil {
				return err
			}
		}
		if atEnd || next.Pages >= goal.Pages {
			x.reached.Store(&position{goal.Number, next})
			break
		}
	}
	return nil
}

// Names returns up to limit names of one of a key's lists, in order, from the first that is greater than after. It also returns how many
// entries it had to step over, deleted ones included, which is the measure of its cost.
func (x *Index) Names(key record.PublicKey, given bool, after string, limit int) (names []string, steps int, err error) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	at, k := x.reached.Load(), x.ledger.Checkpoint()
	if x.store == nil || at == nil || k == nil || at.mark.Pages > k.Pages || !x.ledger.Begins(at.mark) {
		return nil, 0, ErrNotReady
	}
	if at.mark.Pages < k.Pages && k.Number > at.checkpoint+maxLag {
		return nil, 0, ErrNotReady
	}
	return x.store.names(key, given, after, limit)
}
