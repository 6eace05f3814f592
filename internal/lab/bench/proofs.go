package bench

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/history"
)

// This file adds to a history what arkcheck needs to judge the run without trusting it.

const (
	// The versions of listedAtOnce names are fetched at a time, and each name is tried for listPatience.
	listedAtOnce = 512
	listPatience = time.Minute
)

// recordHeader says which registry the history is of, and who lies in it.
func (r *run) recordHeader() (err error) {
	header := history.Header{Seed: uint64(r.workload.Seed), Liars: []int{}}
	for _, l := range r.workload.Liars {
		header.Liars = append(header.Liars, l.Operator)
	}
	header.Genesis, err = json.Marshal(r.Genesis)
	r.history.Describe(header)
	return err
}

// record adds something that happens now, and that is no client's operation.
func (r *run) record(e history.Event) {
	e.Start = time.Since(r.start)
	e.End = e.Start
	r.history.Note(e)
}

// recordRoots adds the honest operators' last word.
func (r *run) recordRoots(seats [][]*cluster.Stats) {
	e := history.Event{Kind: history.Converged, Note: "the end"}
	for seat, shards := range seats {
		for shard, s := range shards {
			o := history.Operator{Seat: seat, Shard: shard, State: s.State, Checkpoint: s.Checkpoint, Convicted: slices.Collect(s.Convicted.Seats())}
			if !s.Digest.IsZero() {
				o.Digest = s.Digest.String()
			}
			e.Operators = append(e.Operators, o)
		}
	}
	r.record(e)
}

// recordVersions lists every version of every name in the history, and then every change of roster, which the client has had
// to learn in order to get fresh answers. Once one name cannot be listed, the rest are not waited for.
func (r *run) recordVersions(ctx context.Context) error {
	reader := r.load.Client()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listedAtOnce)
	for _, name := range r.history.Names() {
		group.Go(func() error {
			for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
				start := time.Since(r.start)
				versions, err := reader.History(ctx, name)
				if err == nil {
					r.history.AddVersions(name, start, time.Since(r.start), versions)
					return nil
				}
				if ctx.Err() != nil || time.Since(began) > listPatience {
					return err
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		r.report.Notes = append(r.report.Notes, "the history lacks the last versions of some names: "+err.Error())
	}
	for _, change := range reader.Verifier().Changes(1) {
		proof, err := change.MarshalBinary()
		if err != nil {
			return err
		}
		r.record(history.Event{Kind: history.Roster, Proof: proof})
	}
	return nil
}
