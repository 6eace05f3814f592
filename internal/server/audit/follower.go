package audit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// A Follower keeps an audited copy of one shard, for a caller that wants the records too. Each page is audited once.
//
// Unless there is a rescue, the log of pages only grows, so a count of pages stands for the shard as it once was. Newest and
// Replaced can therefore run in any goroutine while Advance goes on, over pages that it has already audited.
type Follower struct {
	verifier *cert.Verifier
	shard    int
	ledger   *ledger.Ledger
	replayer *ledger.Replayer
	audited  uint64 // the number of the checkpoint that the replayer is at
}

// Follow opens the copy in dir, which may be empty.
func Follow(dir disk.FS, v *cert.Verifier, shard int) (*Follower, error) {
	l, err := ledger.Open(dir, v, shard)
	if err != nil {
		return nil, err
	}
	return &Follower{v, shard, l, l.Replayer(v), 0}, nil
}

// Close closes the copy.
func (f *Follower) Close() error { return f.ledger.Close() }

// Advance downloads and audits the newest checkpoint that an operator shows. It never goes back to an older one. After any
// error but ErrUnreachable, it must not be called again.
func (f *Follower) Advance(ctx context.Context, progress Progress) (*cert.CertifiedCheckpoint, error) {
	return f.advance(ctx, progress, 1)
}

// CatchUp is Advance for a copy that may be old or empty, and is about to be served. A quorum of operators must answer, so that one of
// them has signed the newest checkpoint. Fewer may all be lying, or behind, and checkpoint 0 verifies as well as any.
func (f *Follower) CatchUp(ctx context.Context, progress Progress) (*cert.CertifiedCheckpoint, error) {
	return f.advance(ctx, progress, f.verifier.Size().Quorum())
}

func (f *Follower) advance(ctx context.Context, progress Progress, least int) (*cert.CertifiedCheckpoint, error) {
	dial := dialer(f.verifier, f.shard, nil)
	k, err := newest(ctx, f.verifier, f.shard, dial, least)
	if err != nil {
		return nil, err
	}
	if held := f.ledger.Checkpoint(); f.forged(held, k) {
		return nil, fmt.Errorf("%w: the copy's checkpoint %d is signed by retired keys, and checkpoint %d contradicts it; delete the copy",
			cert.ErrInvalid, held.Number, k.Number)
	}
	if err := download(ctx, f.ledger, f.verifier, k, dial, progress); err != nil {
		return nil, err
	}
	k = f.ledger.Checkpoint()
	if f.verifier.RestartBetween(f.shard, f.audited, k.Number) != nil {
		f.replayer = f.ledger.Replayer(f.verifier)
	}
	f.audited = k.Number
	_, err = verifyPages(ctx, f.verifier, k, progress, f.replayer.To)
	return k, err
}

// forged reports whether a verified checkpoint shows that the copy was made by retired keys, before their retirement was known. The
// roster never goes back along the true chain.
func (f *Follower) forged(held, k *cert.CertifiedCheckpoint) bool {
	if held == nil || held.Certificate == nil || k.Certificate == nil || !errors.Is(f.verifier.Checkpoint(held, f.shard), cert.ErrRetired) {
		return false
	}
	earlier := held.Certificate.Members[0].Header.Roster < k.Certificate.Members[0].Header.Roster
	return earlier && held.Number >= k.Number || clash(f.verifier, &held.Checkpoint, &k.Checkpoint)
}

// Newest yields each name's last record in the pages from first up to end.
func (f *Follower) Newest(first, end uint64) iter.Seq2[*record.Record, error] {
	return func(yield func(*record.Record, error) bool) {
		passed := map[record.NameHash]bool{} // names that have been yielded, and have older versions
		for page := end; page > first; page-- {
			records, err := f.ledger.Page(page - 1)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range slices.Backward(records) {
				name := r.Slot().Name
				if !passed[name] && !yield(r, nil) {
					return
				}
				if r.Version > 1 {
					passed[name] = true
				} else {
					delete(passed, name)
				}
			}
		}
	}
}

// Replaced yields the records from before page first that the pages from there up to end have replaced.
func (f *Follower) Replaced(first, end uint64) iter.Seq2[*record.Record, error] {
	return func(yield func(*record.Record, error) bool) {
		passed := map[record.NameHash]bool{}
		for page := first; page < end; page++ {
			records, err := f.ledger.Page(page)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, r := range records {
				before := record.Slot{Name: r.Slot().Name, Version: r.Version - 1}
				if passed[before.Name] {
					continue
				}
				passed[before.Name] = true
				history, err := f.ledger.History(before, 1)
				if err != nil {
					yield(nil, err)
					return
				}
				if len(history) > 0 && !yield(history[0], nil) {
					return
				}
			}
		}
	}
}
