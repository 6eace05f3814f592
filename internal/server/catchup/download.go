package catchup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
)

const (
	// maxAhead bounds the ranges that are requested or waiting for an earlier one, and so memory: a MiB each.
	maxAhead = 96
	// tick is how often late requests and rested peers are looked for.
	tick = 20 * time.Millisecond
)

// A download fetches the pages that the ledger lacks for one target.
type download struct {
	*Fetcher
	target *cert.Checkpoint
	base   uint64 // the cut of the base whose pages they are, or 0 for the ledger's
	into   ledger.Sink
	parts  []*part // in order, from the first page that the ledger lacks
	next   uint64  // the page after the last part

	stirred time.Time     // when pages last came, or several peers were last asked at once
	lull    time.Duration // how long after that several are asked again: see appeal
}

// A part is some consecutive pages, to be fetched in one reply.
type part struct {
	first, end uint64
	request    *request      // the latest, unless it has failed
	pages      *ledger.Range // once fetched
	doubled    bool          // it has been asked of a second peer as a straggler
}

// A sink is a ledger.Sink that is made of two functions.
type sink struct {
	lacks  func() uint64
	extend func(ledger.Range) error
}

func (s sink) Lacks() uint64               { return s.lacks() }
func (s sink) Extend(r ledger.Range) error { return s.extend(r) }

// download extends the ledger, until lacks says that none of the target's pages is wanted.
func (f *Fetcher) download(ctx context.Context, target *cert.Checkpoint, lacks func() uint64) error {
	return f.downloadInto(ctx, target, 0, sink{lacks, f.ledger.Extend})
}

func (f *Fetcher) downloadInto(ctx context.Context, target *cert.Checkpoint, base uint64, into ledger.Sink) error {
	d := download{Fetcher: f, target: target, base: base, into: into, next: into.Lacks(), stirred: time.Now(), lull: firstPatience}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		// Replies may have piled up behind a slow disk. They are taken first, so that no peer is judged late for a
		// reply that has arrived.
		for range len(f.replies) {
			d.receive(<-f.replies)
		}
		d.appeal(time.Now())
		d.assign(time.Now())
		if err := d.store(); err != nil || into.Lacks() >= target.Pages {
			return err
		}
		select {
		case r := <-f.replies:
			d.receive(r)
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		case <-f.ctx.Done():
			return ErrClosed
		}
	}
}

// assign gives parts to free peers: the earliest part that needs one to the quickest peer.
func (d *download) assign(now time.Time) {
	patience := patience(d.peers)
	for _, p := range d.peers {
		if p.silence(now) > p.timeout(patience) {
			d.release(p.pending...)
			p.hangUp(now)
		}
	}
	for {
		free := slices.DeleteFunc(slices.Clone(d.peers), func(p *peer) bool { return !p.free(now, patience) })
		if len(free) == 0 {
			return
		}
		best := slices.MinFunc(free, quicker)
		part := d.needy(now, patience)
		if proven := slices.DeleteFunc(free, func(p *peer) bool { return p.replied.IsZero() }); part == nil && len(proven) > 0 {
			best = slices.MinFunc(proven, quicker)
			part = d.straggler(now, best)
		}
		if part == nil || part.request == nil && d.worthWaiting(now, best) {
			return
		}
		d.ask(best, part, now)
	}
}

// worthWaiting reports whether a peer that is busy or resting would still send all that is left, before a free one had sent one part.
//
// A mirror hears of a checkpoint from whoever has it first, so the operator beside it often lacks the pages for a moment. To fetch them across
// an ocean instead takes so long that the mirrors which it feeds turn to the operators, whose links have no room for that.
func (d *download) worthWaiting(now time.Time, free *peer) bool {
	left := int((d.target.Pages - min(d.next, d.target.Pages)) / d.partPages())
	for _, part := range d.parts {
		if part.pages == nil {
			left++
		}
	}
	return slices.ContainsFunc(d.peers, func(p *peer) bool {
		each := max(p.took, p.silence(now))
		return !p.replied.IsZero() && max(p.rest, p.resting.Sub(now))+each*time.Duration(left) < min(free.took, firstPatience)
	})
}

// straggler returns a part that is so late that a free peer could have sent it several times, or nil. It returns each
// part only once. The usual patience goes by the median peer, which is far too long to wait for the last part when one
// peer is near.
func (d *download) straggler(now time.Time, free *peer) *part {
	if d.next < d.target.Pages || len(free.pending) > 0 {
		return nil
	}
	for _, part := range d.parts {
		if part.pages == nil && part.request != nil && !part.doubled && now.Sub(part.request.sent) >= max(3*free.took, leastPatience) {
			part.doubled = true
			return part
		}
	}
	return nil
}

// partPages returns how many pages are expected to fit in one reply.
func (d *download) partPages() uint64 { return uint64(min(ledger.MaxRange/d.pageSize, wire.MaxPages)) }

// appeal asks five idle peers for the first part at once, if no page has come for a while. One of those is honest.
// Liars could otherwise take turns to hold that part back, each for as long as the patience lasts. The pause between
// appeals doubles, since the cause may be a narrow link.
func (d *download) appeal(now time.Time) {
	if now.Sub(d.stirred) < d.lull || len(d.parts) == 0 || d.parts[0].pages != nil {
		return
	}
	d.stirred, d.lull = now, min(2*d.lull, mostPatience)
	idle := slices.DeleteFunc(slices.Clone(d.peers), func(p *peer) bool { return len(p.pending) > 0 || now.Before(p.resting) })
	slices.SortStableFunc(idle, quicker)
	for _, p := range idle[:min(len(idle), oneHonest(d.peers))] {
		d.ask(p, d.parts[0], now)
	}
}

func quicker(p, q *peer) int { return cmp.Compare(p.wait(), q.wait()) }

// needy returns the first part that no peer is about to deliver, or else a new part, or nil if none is left.
func (d *download) needy(now time.Time, patience time.Duration) *part {
	for _, part := range d.parts[:min(len(d.parts), maxAhead)] {
		if part.pages == nil && (part.request == nil || now.Sub(part.request.sent) >= patience) {
			return part
		}
	}
	if d.next >= d.target.Pages || len(d.parts) >= maxAhead {
		return nil
	}
	part := &part{first: d.next, end: min(d.next+d.partPages(), d.target.Pages)}
	d.parts, d.next = append(d.parts, part), part.end
	return part
}

func (d *download) ask(p *peer, part *part, now time.Time) {
	d.lastID++
	get := wire.GetPages{ID: d.lastID, First: part.first, Count: part.end - part.first, Size: d.target.Pages, Base: d.base}
	part.request = &request{get, d.target, now}
	if p.link == nil {
		p.link = d.connect(p)
	}
	p.pending = append(p.pending, part.request)
	p.link.send(part.request)
}

// release frees the parts of failed requests for other peers.
func (d *download) release(failed ...*request) {
	for _, part := range d.parts {
		if slices.Contains(failed, part.request) {
			part.request = nil
		}
	}
}

func (d *download) receive(r reply) {
	p := r.link.peer
	if r.link != p.link {
		return
	}
	if errors.Is(r.err, cert.ErrInvalid) {
		d.log.Warn("a peer served false pages", "seat", p.seat, "err", r.err)
	}
	if r.request == nil {
		d.release(p.pending...)
	} else {
		d.release(r.request)
	}
	if r.request != nil && r.err == nil && r.request.Base == d.base {
		d.accept(r.request.First, r.pages)
		if r.request.Size >= d.target.Pages { // A late reply to an earlier download does not show that the peer has this target.
			p.served.Store(true)
		}
	}
	p.note(r, patience(d.peers))
}

// accept fills the part that starts at first. Pages are the same under every target, so a reply to an earlier one will do.
func (d *download) accept(first uint64, pages ledger.Range) {
	d.pageSize = max(1, pages.Bytes()/int(pages.End()-first))
	i := slices.IndexFunc(d.parts, func(p *part) bool { return p.first == first && p.pages == nil })
	if i < 0 {
		return
	}
	done, got := d.parts[i], pages.End()-first
	done.pages, d.stirred = &pages, time.Now()
	if done.end <= pages.End() {
		return
	}
	// The pages were larger than expected. The rest is cut up to be fetched side by side, as far as memory allows.
	var rest []*part
	for at := pages.End(); at < done.end; at = rest[len(rest)-1].end {
		rest = append(rest, &part{first: at, end: min(at+max(got, (done.end-first)/maxAhead), done.end)})
	}
	done.end, d.parts = pages.End(), slices.Insert(d.parts, i+1, rest...)
	d.forgetBeyond(2 * maxAhead)
}

// forgetBeyond drops the last parts, to be planned again when their turn comes.
func (d *download) forgetBeyond(n int) {
	if len(d.parts) > n {
		d.next, d.parts = d.parts[n].first, slices.Delete(d.parts, n, len(d.parts))
	}
}

// store hands the ledger the parts that are next in line.
func (d *download) store() error {
	for {
		// Once a gap is filled, the ledger may turn out to have the pages beyond it. It may also find damage in those that it had.
		lacks := d.into.Lacks()
		d.parts = slices.DeleteFunc(d.parts, func(p *part) bool { return p.end <= lacks })
		if len(d.parts) == 0 || d.parts[0].first > lacks {
			d.parts, d.next = nil, lacks
			return nil
		}
		if d.parts[0].pages == nil {
			return nil
		}
		if err := d.into.Extend(*d.parts[0].pages); err != nil && !errors.Is(err, ledger.ErrIncomplete) {
			return err
		}
		d.parts = slices.Delete(d.parts, 0, 1)
	}
}
