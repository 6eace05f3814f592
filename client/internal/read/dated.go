package read

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/merkle"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
)

// This file makes proofs from the ledger's pages, for somebody else to check.

// ProveAt returns a proof of which version of a canonical name held at some time. It finds that by a binary search of
// the name's history.
func (rd *Reader) ProveAt(ctx context.Context, name string, at time.Time) (*cert.Dated, error) {
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*cert.Dated, error) {
		c, err := rd.calendarOf(ctx, record.HashName(name))
		if err != nil {
			return nil, err
		}
		d := &cert.Dated{Name: name, At: uint64(max(0, at.UnixMilli())), Checkpoint: c.certified, Path: c.path}
		if c.checkpoint.Time <= d.At {
			return nil, &fault.RefusedError{Reason: errors.New("the ledger has not reached that time yet")}
		}
		pages := map[uint64]*cert.Page{}
		d.Version, err = versionAt(d.At, c.filed, func(version uint64) (stamp uint64, err error) {
			page, stamp, err := c.datedPage(ctx, version)
			if stamp > 0 {
				pages[version] = page
			}
			return stamp, err
		})
		if err != nil {
			return nil, err
		}
		d.Held, d.Next = pages[d.Version], pages[d.Version+1]
		_, err = rd.Verifier.Dated(d)
		return d, err
	})
}

// versionAt returns which of a name's versions held at a time, or 0 for none. It has then asked for the stamps of that
// version and the next.
//
// Any version may lack a date, and such a one does not say on which side of the time it lies. So the search tries
// another. It fails only if the time falls next to a version that has none.
func versionAt(at, versions uint64, stampOf func(version uint64) (uint64, error)) (held uint64, _ error) {
	undated := map[uint64]bool{}
	for later := versions + 1; held+1 < later; {
		version := untried(held, later, undated)
		if version == held {
			return 0, &fault.RefusedError{Reason: fmt.Errorf("version %d has no date, since it was imported, carried over by a rescue, "+
				"or certified while the registry had no sure time", later-1)}
		}
		switch stamp, err := stampOf(version); {
		case err != nil:
			return 0, err
		case stamp == 0:
			undated[version] = true
		case stamp > at:
			later = version
		default:
			held = version
		}
	}
	return held, nil
}

// untried returns a version between two others that may have a date, or else the first of the two. After the middle one
// it tries later and later ones, since an import leaves a long run without dates at the start.
func untried(after, before uint64, undated map[uint64]bool) uint64 {
	version := (after + before) / 2
	for undated[version] && version+1 < before {
		version = (version + before) / 2
	}
	for undated[version] && version > after {
		version--
	}
	return version
}

// datedPage returns the ledger's page that holds a version, and that page's time or 0. The checkpoint must have the
// version.
func (c calendar) datedPage(ctx context.Context, version uint64) (_ *cert.Page, stamp uint64, _ error) {
	dated, err := c.prove(ctx, version, 1)
	if err != nil {
		return nil, 0, err
	}
	page := pageOf(c.checkpoint, dated[0].page, dated[0].reply)
	_, stamp, err = ledger.ParsePage(page.Rows)
	return page, stamp, err
}

// pageOf turns a verified reply with one page into that page with its path. The reply's proof lists the subtrees from
// left to right, and a path has them from the lowest up.
func pageOf(k *cert.Checkpoint, number uint64, reply *wire.Pages) *cert.Page {
	p := &cert.Page{Number: number, Rows: reply.Pages[0]}
	left, right := reply.Proof[:bits.OnesCount64(number)], reply.Proof[bits.OnesCount64(number):]
	for at, count := number, k.Pages; count > 1; at, count = at/2, (count+1)/2 {
		if at%2 == 1 {
			p.Path, left = append(p.Path, left[len(left)-1]), left[:len(left)-1]
		} else if at+1 < count {
			p.Path, right = append(p.Path, right[0]), right[1:]
		}
	}
	return p
}

// NewestCheckpoint returns a shard's newest checkpoint.
func (rd *Reader) NewestCheckpoint(ctx context.Context, shard int) (*cert.CertifiedCheckpoint, error) {
	if shard < 0 || shard >= len(rd.reads) {
		return nil, &fault.RefusedError{Reason: fmt.Errorf("the registry has no shard %d", shard)}
	}
	return conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (*cert.CertifiedCheckpoint, error) {
		return rd.reads[shard].newestCheckpoint(ctx)
	})
}

// Consistency returns the proof of RFC 6962, section 2.1.2, that a checkpoint's log begins with that of fewer pages.
func (rd *Reader) Consistency(ctx context.Context, k *cert.Checkpoint, pages uint64) ([]record.Digest, error) {
	if pages > k.Pages || uint(k.Shard) >= uint(len(rd.reads)) {
		return nil, &fault.RefusedError{Reason: fmt.Errorf("checkpoint %d of shard %d has no %d pages", k.Number, k.Shard, pages)}
	} else if pages == 0 || pages == k.Pages {
		return nil, nil
	}
	c := calendar{reads: rd.reads[k.Shard], checkpoint: k}
	last, err := fetchWhole(ctx, c.reads, stalledAfter, func(ctx context.Context, s *conn.Server) (*cert.Page, error) {
		reply, err := c.fetchPage(ctx, s, pages-1)
		if err == nil {
			_, err = ledger.Verify(k, pages-1, reply)
		}
		if err != nil {
			return nil, err
		}
		return pageOf(k, pages-1, reply), nil
	})
	if err != nil {
		return nil, err
	}
	// The proof is the path of the largest whole subtree that ends with the last old page, and that subtree unless it is the old log.
	height, subtree := bits.TrailingZeros64(pages), merkle.Leaf(last.Rows)
	for _, sibling := range last.Path[:height] {
		subtree = merkle.Parent(&sibling, &subtree)
	}
	if pages == 1<<height {
		return last.Path[height:], nil
	}
	return append([]record.Digest{subtree}, last.Path[height:]...), nil
}
