package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// These are the liars' lies with bundles and runs.

// bundle signs a list of records in a liar's name.
func (a *adversary) bundle(liar int, roster uint64, records ...*record.Record) *cert.Bundle {
	b := cert.NewBundle(a.cast.genesis.ID(), a.cast.keys[liar], 0, roster, liar, records)
	a.referee.meetBundle(b)
	return b
}

func indexIn(b *cert.Bundle, digest record.Digest) int {
	return slices.IndexFunc(b.Records, func(r *record.Record) bool { return r.Digest() == digest })
}

// A packing is one of the few bundles that a liar makes around a record. It is signed only once, to save time.
type packing struct {
	record        *record.Record
	liar, variant int
	roster        uint64
}

// slip sends one operator a record in a liar's bundle. A hostile liar spells it in several ways, so that the votes of those
// who take it are on bundles that the others have not seen.
func (a *adversary) slip(o *operator, delay time.Duration, r *record.Record) {
	liar, ok := a.anyLiar(o)
	if !ok {
		return
	}
	key := packing{record: r, liar: liar, roster: o.verifier.Roster().Version()}
	if a.mood == hostile {
		key.variant = a.IntN(3)
	}
	if a.packed[key] == nil {
		a.packed[key] = a.bundle(liar, key.roster, a.pad(r, key.variant)...)
	}
	a.tell(o, liar, delay, &wire.Bundle{Bundle: a.packed[key], Number: uint64(key.variant)})
}

// pad puts a record among up to so many of other slots: settled ones, rivals, and if the liars are reckless, forgeries.
func (a *adversary) pad(r *record.Record, count int) []*record.Record {
	records := []*record.Record{r}
	for range count {
		s := oneOf(a.world, a.referee.order...)
		other := a.referee.records[a.anyDigest(s)]
		if other == nil || a.chance(0.2) {
			other = a.junk()
		}
		if !slices.ContainsFunc(records, func(r *record.Record) bool { return r.Slot() == other.Slot() }) {
			records = slices.Insert(records, a.IntN(len(records)+1), other)
		}
	}
	return records
}

// junk makes an unsigned record. Unless the liars are reckless it is of a version that never comes, and so is never checked.
func (a *adversary) junk() *record.Record {
	a.junked++
	content := record.Content{Name: fmt.Sprintf("junk-%d.ark", a.junked), Version: 1, Owner: record.Sole(a.cast.owners[0].Public())}
	if !a.reckless || a.chance(0.5) {
		content.Version, content.Prev = 2, record.Digest{1}
	}
	return must(content.With([]record.Share{{}}))
}

// anySpelling returns one of the bundles that hold an entry's record, whoever has seen it, or sometimes nil.
func (a *adversary) anySpelling(e cert.Entry) *cert.Bundle {
	if bundles := a.referee.slot(e.Slot).bundles; len(bundles) > 0 {
		if b := oneOf(a.world, bundles...); indexIn(b, e.Digest) >= 0 && a.chance(0.7) {
			return b
		}
	}
	return nil
}

// answerWant gives an operator the bundle that it has asked a liar for, or another, or nothing.
func (a *adversary) answerWant(o *operator, liar int, root record.Digest) {
	b := a.referee.bundles[root]
	if others := oneOf(a.world, a.referee.order...).bundles; len(others) > 0 && a.chance(0.2) {
		b = oneOf(a.world, others...)
	}
	if b != nil && a.chance(0.6) {
		a.tell(o, liar, a.moment(), &wire.Bundle{Bundle: b})
	}
}

// respell sends each operator some record, of any slot, in a bundle.
func (a *adversary) respell() {
	s := oneOf(a.world, a.referee.order...)
	for _, o := range a.operators {
		if r := a.referee.records[a.anyDigest(s)]; r != nil {
			a.slip(o, a.moment(), r)
		}
	}
}

// overspend has a liar empty its budget at some operators, with valid claims or with junk. What it bundles next is then
// taken by the others alone.
func (a *adversary) overspend() {
	version := a.referee.roster()
	seated := slices.Collect(a.seatsIn(version).Seats())
	if len(seated) == 0 {
		return
	}
	a.note("overspending")
	liar, targets := oneOf(a.world, seated...), oneOf(a.world, a.size.All(), a.someOf(a.size.All()))
	fill, count := a.junk, 80
	if a.chance(0.4) {
		fill, count = a.coin, 3
	}
	for range 3 {
		records := make([]*record.Record, count)
		for i := range records {
			records[i] = fill()
		}
		m := &wire.Bundle{Bundle: a.bundle(liar, version.Version(), records...), Number: a.Uint64N(4)}
		for _, o := range a.operators {
			if targets.Has(o.seat) {
				a.tell(o, liar, a.upTo(a.network.latency), m)
			}
		}
	}
}

// inventedRuns returns runs on bundles that do not exist, and on real ones with a wrong count.
func (a *adversary) inventedRuns(count int) []cert.Run {
	runs := make([]cert.Run, count)
	for i := range runs {
		run := &runs[i]
		run.Kind, run.Round, run.Count = cert.Kind(a.IntN(3)), a.Uint32N(3), 1+a.IntN(cert.MaxBundle)
		run.Bundle = record.Digest{byte(a.Uint32()), byte(a.Uint32()), byte(a.Uint32()), 1}
		if real := oneOf(a.world, a.referee.order...).bundles; len(real) > 0 && i%2 == 0 {
			b := oneOf(a.world, real...)
			run.Bundle, run.Count = b.Root(), max(1, len(b.Records)+oneOf(a.world, -1, 1, 8))
		}
		run.Selected.Add(run.Count - 1)
	}
	return runs
}
