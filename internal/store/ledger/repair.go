package ledger

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
)

// maxGaps bounds what Gaps returns at once. The rest follow as those are filled.
const maxGaps = 256

// A Gap is where the ledger lacks pages of its own checkpoint. Fetch them from First on, Verify them against Proof, and Extend.
type Gap struct {
	First uint64
	Proof cert.Checkpoint // only its pages and their root are set
}

// Gaps returns what must be fetched to mend the stored checkpoint, and a channel that is closed when damage is next found or mended.
func (l *Ledger) Gaps() (gaps []Gap, changed <-chan struct{}) {
	l.paging.RLock()
	defer l.paging.RUnlock()
	changed, k := l.log.nextChange(), l.current.Load().stored
	if k == nil {
		return nil, changed
	}
	known := l.log.holds(&k.Checkpoint)
	for page := l.log.lacks(0); page < k.Pages && len(gaps) < maxGaps; page = l.log.lacks(page + 1) {
		if !known {
			return []Gap{{page, cert.Checkpoint{Pages: k.Pages, LogRoot: k.LogRoot}}}, changed
		}
		// The ledger knows every page's hash, so it can take this page from a peer whose checkpoint is older than its own.
		gaps = append(gaps, Gap{page, cert.Checkpoint{Pages: page + 1, LogRoot: l.log.rootWith(page+1, nil)}})
	}
	return gaps, changed
}

// Lacks returns the first page, from one on, that is damaged or missing.
func (l *Ledger) Lacks(from uint64) uint64 { return l.log.lacks(from) }

// Recover brings a ledger that was opened with damage back to its stored checkpoint, once that has no more gaps.
func (l *Ledger) Recover() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	now := l.current.Load()
	k := now.stored
	if l.failed == nil && now.checkpoint == nil && k != nil && l.indexed <= k.Pages && l.Held() >= k.Pages && l.log.holds(&k.Checkpoint) {
		if err := l.rebuild(k); err != ErrIncomplete {
			l.failed = err
		}
	}
	return l.failed
}

// MendFrom fills the ledger's gaps with what it can use of the pages in another directory, which may be damaged too, or a liar's. It
// then calls Recover.
func (l *Ledger) MendFrom(dir disk.FS) error {
	if source, err := openLog(dir, nil); err == nil {
		defer source.close()
		if err := errors.Join(source.check(0), l.takeFrom(source), l.Borrow(context.Background(), source.excerpt)); err != nil {
			return err
		}
	}
	return l.Recover()
}

func (l *Ledger) takeFrom(source *log) error {
	for filled := true; filled; {
		filled = false
		gaps, _ := l.Gaps()
		for _, gap := range gaps {
			rows, err := source.readPage(nil, gap.First)
			p := newPage(rows)
			if err != nil || !l.log.fits(gap.First, p) && !source.holds(&gap.Proof) {
				continue
			}
			if err := l.Extend(Range{first: gap.First, pages: []page{p}}); err != nil {
				return err
			}
			filled = filled || l.Lacks(gap.First) > gap.First
		}
	}
	return nil
}

// AwaitRepairs makes Record wait for a damaged page to be mended, each time for as long as a context from patience lasts. Call it
// before the ledger is used, and only if something does the mending.
func (l *Ledger) AwaitRepairs(patience func() (context.Context, context.CancelFunc)) {
	l.patience = patience
}

// awaitRepair reports whether the page that holds a place is worth reading again.
func (l *Ledger) awaitRepair(at place) bool {
	return l.await(l.patience, func() bool { return !l.log.suspect(at) })
}

// await reports whether some damage is mended while a context from patience lasts, if there is any patience.
func (l *Ledger) await(patience func() (context.Context, context.CancelFunc), mended func() bool) bool {
	if patience == nil {
		return false
	}
	ctx, cancel := patience()
	defer cancel()
	for {
		changed := l.log.nextChange()
		if mended() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
