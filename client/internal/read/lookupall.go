package read

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/pace"
	"github.com/ark-registry/ark/record"
)

// lookupWindow is the most lookups that LookupAll has under way. With answers 200 ms away, it allows 40,000 a second.
const lookupWindow = 8192

// outageAfter is how many failures in a row show that a shard is down.
const outageAfter = 64

// LookupAll is Lookup for many names.
func (rd *Reader) LookupAll(ctx context.Context, names []string, patience time.Duration) ([]*record.Record, []error) {
	return rd.readList(ctx, names, func(ctx context.Context, hashes []record.NameHash) ([]*record.Record, []error) {
		return rd.lookupAll(ctx, hashes, patience, func(record.NameHash) bool { return true })
	})
}

// A listReader returns a record or an error for each of some names.
type listReader func(ctx context.Context, names []record.NameHash) ([]*record.Record, []error)

// readList refuses those of some names that cannot be read, and reads the rest under one roster.
func (rd *Reader) readList(ctx context.Context, names []string, read listReader) ([]*record.Record, []error) {
	records, errs := make([]*record.Record, len(names)), make([]error, len(names))
	var hashes []record.NameHash
	var places []int
	for i, typed := range names {
		if name, err := record.Readable(typed); err != nil {
			errs[i] = &fault.RefusedError{Reason: err}
		} else {
			hashes, places = append(hashes, record.HashName(name)), append(places, i)
		}
	}
	_, _ = conn.UnderOneRoster(ctx, rd.Pool, func(ctx context.Context) (struct{}, error) {
		found, failures := read(ctx, hashes)
		for j, i := range places {
			records[i], errs[i] = found[j], failures[j]
		}
		return struct{}{}, cmp.Or(failures...)
	})
	return records, errs
}

// lookupAll looks up a list of hashes, and keeps only the records that wanted picks. With its covers, a list may be
// hundreds of times as long as what the caller needs.
func (rd *Reader) lookupAll(ctx context.Context, names []record.NameHash, patience time.Duration, wanted func(record.NameHash) bool) ([]*record.Record, []error) {
	records, errs, open := make([]*record.Record, len(names)), make([]error, len(names)), make([]int, len(names))
	for i := range open {
		open[i] = i
	}
	keep := func(i int, r *record.Record) {
		if wanted(names[i]) {
			records[i] = detached(r)
		}
	}
	for len(open) > 0 {
		var shards sync.WaitGroup // One that is down must not hold the others up.
		for _, r := range rd.reads {
			own := slices.DeleteFunc(slices.Clone(open), func(i int) bool { return rd.readsOf(names[i]) != r })
			shards.Go(func() { rd.lookupOnce(ctx, names, own, patience, keep, errs) })
		}
		shards.Wait()
		var failed []int
		var pause time.Duration
		for _, i := range open {
			if errs[i] != nil {
				failed, pause = append(failed, i), max(pause, fault.RetryAfter(errs[i]))
			}
		}
		if len(failed) == len(open) || rd.Sleep(ctx, min(pause, time.Second)) != nil {
			break
		}
		open = failed
	}
	return records, errs
}

// lookupOnce makes one attempt at each of the names that are open. After many failures in a row it gives the rest the last
// error, so that an outage is reported in seconds however long the list is.
func (rd *Reader) lookupOnce(ctx context.Context, names []record.NameHash, open []int, patience time.Duration, keep func(int, *record.Record), errs []error) {
	type outcome struct {
		index  int
		record *record.Record
		err    error
	}
	window := max(1, min(lookupWindow, rd.maxPending/2)/len(rd.reads))
	outcomes := make(chan outcome, min(window, len(open)))
	for _, i := range open {
		errs[i] = fault.RefusedClosed
	}
	var lastErr error
	ramp := pace.Ramp{First: 64, Queue: 2 * time.Second}
	for begun, ended, failures := 0, 0, 0; ended < len(open); {
		if begun < len(open) && begun-ended < min(window, ramp.Room()) && failures < min(window, outageAfter) && ctx.Err() == nil {
			i, deadline := open[begun], time.Time{}
			if patience > 0 {
				deadline = time.Now().Add(patience)
			}
			begun++
			rd.readsOf(names[i]).begin(&lookup{hash: names[i], deadline: deadline, done: func(result *Result, err error) {
				if err != nil {
					outcomes <- outcome{i, nil, err}
				} else {
					outcomes <- outcome{i, result.Record, nil}
				}
			}})
			continue
		}
		if begun == ended && ctx.Err() == nil {
			break
		}
		select {
		case o := <-outcomes:
			ended++
			keep(o.index, o.record)
			errs[o.index] = o.err
			if failures++; o.err == nil {
				failures = 0
				ramp.Answered()
			} else {
				lastErr = o.err
			}
		case <-ctx.Done():
			lastErr, ended = fault.Unavailable(ctx.Err()), len(open)
		}
	}
	for _, i := range open {
		if errs[i] == fault.RefusedClosed && lastErr != nil {
			errs[i] = lastErr
		}
	}
}

// detached returns a copy of a record that does not keep alive the whole message that it came in.
func detached(r *record.Record) *record.Record {
	if r == nil {
		return nil
	}
	if copied, err := record.Parse(bytes.Clone(r.Bytes())); err == nil {
		return copied
	}
	return r
}
