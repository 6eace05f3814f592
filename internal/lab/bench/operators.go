package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

const askTimeout = 3 * time.Second

// askRoots is Converge for a cluster that is not the run's own.
func (r *run) askRoots(ctx context.Context) (seats [][]*cluster.Stats) {
	for limit := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		statuses := r.load.Client().Status(asking)
		cancel()
		seats = make([][]*cluster.Stats, r.Genesis.Roster.Size())
		for _, s := range statuses {
			stats := &cluster.Stats{State: s.State, Convicted: s.Convicted}
			if s.Checkpoint != nil {
				stats.Checkpoint, stats.Digest = s.Checkpoint.Number, s.Checkpoint.Digest()
			}
			if r.workload.Liar(s.Seat) == nil {
				seats[s.Seat] = append(seats[s.Seat], stats)
			}
		}
		behind := laggards(seats)
		if !slices.ContainsFunc(behind, func(l laggard) bool { return l.State != "" }) || ctx.Err() != nil || time.Now().After(limit) {
			r.noteSilent(statuses)
			return seats
		}
	}
}

// noteSilent says which honest operators gave no status, and why. One that refuses a connection is down. One that lets the time run out
// may be serving its old connections and taking no new ones, which spoils the figures of its city.
func (r *run) noteSilent(statuses []client.Status) {
	for _, s := range statuses {
		if s.Err != nil && r.workload.Liar(s.Seat) == nil {
			r.report.Notes = append(r.report.Notes, fmt.Sprintf("in shard %d operator %d did not answer, so its root was not compared: %v", s.Shard, s.Seat, s.Err))
		}
	}
}

// A laggard is an honest operator's shard that is not live at the newest checkpoint that any honest operator has.
type laggard struct {
	*cluster.Stats
	seat, shard int
	newest      *cluster.Stats
}

func laggards(seats [][]*cluster.Stats) (behind []laggard) {
	var newest [roster.MaxShards]*cluster.Stats
	for _, shards := range seats {
		for shard, s := range shards {
			if n := newest[shard]; n == nil || n.Digest.IsZero() || s.Checkpoint > n.Checkpoint {
				newest[shard] = s
			}
		}
	}
	for seat, shards := range seats {
		for shard, s := range shards {
			if s.State != wire.Live.String() || s.Digest != newest[shard].Digest {
				behind = append(behind, laggard{s, seat, shard, newest[shard]})
			}
		}
	}
	return behind
}

// compareRoots demands that all honest operators end at one checkpoint, and that none has convicted another.
func (r *run) compareRoots(seats [][]*cluster.Stats) {
	r.recordRoots(seats)
	for _, l := range laggards(seats) {
		what := fmt.Sprintf("in shard %d operator %d ends %s at checkpoint %d (%.12v), and another at %d (%.12v)",
			l.shard, l.seat, l.State, l.Checkpoint, l.Digest, l.newest.Checkpoint, l.newest.Digest)
		forked := l.Checkpoint == l.newest.Checkpoint && l.Digest != l.newest.Digest && !l.Digest.IsZero()
		switch {
		case l.State == "" && r.cluster == nil: // askRoots has made a note of it
		case !forked && l.State == wire.Recovering.String() && len(r.workload.Liars) >= r.workload.Size().Liars():
			r.report.Notes = append(r.report.Notes, what+": with the liars it is one fault too many, so it may have to wait")
		default:
			r.checker.Violate(check.RootsDiffer, "%s", what)
		}
	}
	for seat, shards := range seats {
		for _, s := range shards {
			for accused := range s.Convicted.Seats() {
				r.convict(accused, fmt.Sprintf("operator %d holds evidence against operator %d", seat, accused))
			}
		}
	}
}

// examineEvidence fetches all the evidence that verifies, from the liars too.
func (r *run) examineEvidence(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	cases, err := r.load.Client().Evidence(ctx)
	if err != nil {
		r.report.Notes = append(r.report.Notes, "fetching evidence: "+err.Error())
	}
	var accused []int
	for _, e := range cases {
		accused = append(accused, e.Seat())
		r.convict(e.Seat(), e.String())
	}
	r.record(history.Event{Kind: history.Evidence, Accused: accused})
	slices.Sort(r.report.Convicted)
}

func (r *run) convict(seat int, why string) {
	if slices.Contains(r.report.Convicted, seat) {
		return
	}
	r.report.Convicted = append(r.report.Convicted, seat)
	if r.workload.Liar(seat) == nil {
		r.checker.Violate(check.FalselyAccused, "%s", why)
	}
}
