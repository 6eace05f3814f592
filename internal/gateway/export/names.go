package export

import (
	"cmp"
	"context"
	"slices"

	"github.com/miekg/dns"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/internal/gateway/zone/rrtext"
	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// batchBytes bounds the data of the names that one goroutine takes at a time, since parsed records can be a hundred times their text.
const batchBytes = 64 << 10

// batchNames bounds their number, since a WKS record of 20 bytes of text can take 8 kB.
const batchNames = 32

// A Name is the two texts that a name's records come from. See zone.Merge.
type Name struct {
	Name           string
	Data, Included []byte
	Lapsed         []string // the name servers to leave out
}

// Records returns those of some names' records that go to other servers.
func Records(names []Name) (records zone.Records) {
	for _, n := range names {
		records = appendRecords(records, n)
	}
	return records
}

func appendRecords(records zone.Records, n Name) zone.Records {
	exported, _ := zone.Exported(n.Name, n.Data, n.Included, n.Lapsed...)
	return append(records, exported...)
}

// Start returns the snapshot that has no page.
func (x *Index) Start() Snapshot { return Snapshot{Pages: make([]uint64, len(x.shards))} }

// Added gives use the records that an increment from one snapshot to another adds. From Start, those are the whole zone.
func Added(ctx context.Context, x *Index, from, to Snapshot, use func(zone.Records) error) error {
	if err := written(ctx, x, from, to, appendRecords, use); err != nil {
		return err
	}
	return rippled(ctx, x, x.reached(from, to), to, from, use)
}

// Deleted is Added for the records that the increment deletes first.
func Deleted(ctx context.Context, x *Index, from, to Snapshot, use func(zone.Records) error) error {
	passed := map[record.NameHash]bool{}
	replaced := func(r *record.Record) (*record.Record, error) {
		name := r.Slot().Name
		if passed[name] {
			return nil, nil
		}
		if passed[name] = true; r.Version == 1 || r.Name == record.RosterName {
			return nil, nil
		}
		return x.record(r.Name, r.Version-1)
	}
	if err := walk(ctx, x, from, to, forwards, replaced, from, appendRecords, use); err != nil {
		return err
	}
	return rippled(ctx, x, x.reached(from, to), from, to, use)
}

// written renders the newest version of each name that has been written between two snapshots.
func written[T any](ctx context.Context, x *Index, from, to Snapshot, render func(T, Name) T, use func(T) error) error {
	passed := map[record.NameHash]bool{} // names that have been taken, and have older versions
	newest := func(r *record.Record) (*record.Record, error) {
		name := r.Slot().Name
		isOlder := passed[name]
		if r.Version > 1 {
			passed[name] = true
		} else {
			delete(passed, name)
		}
		if isOlder {
			return nil, nil
		}
		return r, nil
	}
	return walk(ctx, x, from, to, backwards, newest, to, render, use)
}

// walk shows pick each record between two snapshots, in order, and renders those that it returns as they are in the snapshot at.
func walk[T any](ctx context.Context, x *Index, from, to Snapshot, d direction, pick func(*record.Record) (*record.Record, error),
	at Snapshot, render func(T, Name) T, use func(T) error) error {
	var unread error
	batches := func(yield func([]*record.Record) bool) {
		var batch []*record.Record
		size := 0
		unread = inOrder(ctx, places(from.Pages, to.Pages, d), x.page, func(page []*record.Record) error {
			if d == backwards {
				slices.Reverse(page)
			}
			for _, r := range page {
				picked, err := pick(r)
				if err != nil {
					return err
				} else if picked == nil {
					continue
				}
				if batch, size = append(batch, picked), size+weight(picked); size >= batchBytes || len(batch) == batchNames {
					if !yield(batch) {
						return context.Canceled
					}
					batch, size = nil, 0
				}
			}
			return nil
		})
		if unread == nil && len(batch) > 0 {
			yield(batch)
		}
	}
	err := inOrder(ctx, batches, func(batch []*record.Record) (rendered T, _ error) {
		for _, r := range batch {
			// Check ctx for each name. One can take many milliseconds, and a server that is stopping may have hundreds
			// of batches left.
			n, err := x.name(ctx, r, at)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return rendered, err
			}
			rendered = render(rendered, n)
		}
		return rendered, nil
	}, use)
	return cmp.Or(err, unread)
}

// weight returns an upper bound on the length of the texts from which a record's DNS records come.
func weight(r *record.Record) int {
	if _, includes := zone.IncludeOf(r.Name, r.Data); includes {
		return len(r.Data) + record.MaxData
	}
	return len(r.Name) + len(r.Data)
}

func (x *Index) name(ctx context.Context, r *record.Record, at Snapshot) (Name, error) {
	n := Name{Name: r.Name, Data: r.Data}
	included, err := x.includedBy(ctx, r, at)
	if err != nil {
		return n, err
	} else if included != nil {
		n.Included = included.Data
	}
	n.Lapsed, err = zone.Lapsed(zonetext.Ties(r, included), func(target string) (record.Tenure, error) { return x.tenure(target, at) })
	return n, err
}

// rippled renders the records that some versions of names have in one snapshot, and lack in another.
func rippled(ctx context.Context, x *Index, reached []versioned, has, lacks Snapshot, use func(zone.Records) error) error {
	return inOrder(ctx, slices.Chunk(reached, 4*batchBytes/record.MaxData), func(batch []versioned) (zone.Records, error) {
		return x.difference(ctx, batch, has, lacks)
	}, use)
}

// difference returns the records that some versions of names have in one snapshot, and lack in another, or have with another TTL.
func (x *Index) difference(ctx context.Context, names []versioned, has, lacks Snapshot) (records zone.Records, _ error) {
	for _, n := range names {
		r, err := x.record(n.name, n.version)
		if err != nil {
			return nil, err
		}
		one, err := x.name(ctx, r, has)
		other, otherErr := x.name(ctx, r, lacks)
		if err := cmp.Or(err, otherErr); err != nil {
			return nil, err
		}
		shared := map[string]bool{}
		for _, rr := range Records([]Name{other}) {
			shared[rrtext.Line(rr)] = true
		}
		records = append(records, slices.DeleteFunc(Records([]Name{one}), func(rr dns.RR) bool { return shared[rrtext.Line(rr)] })...)
	}
	return records, nil
}

// CheckServers is zone.Top.CheckServers for a snapshot of all the pages that the shards have.
func (x *Index) CheckServers(ctx context.Context, top zone.Top, at Snapshot) error {
	return top.CheckServers(func(name string) (_ zone.Records, owned bool, _ error) {
		r, err := x.shards[x.shardOf(name)].Record(record.HashName(name))
		if err != nil || r.Free() {
			return nil, false, err
		}
		n, err := x.name(ctx, r, at)
		return Records([]Name{n}), true, err
	})
}
