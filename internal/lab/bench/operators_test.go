package bench

import (
	"strings"
	"testing"

	"github.com/ark-registry/ark/internal/lab/check"
	"github.com/ark-registry/ark/internal/lab/cluster"
	"github.com/ark-registry/ark/internal/lab/report"
	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

func TestHonestOperatorsAtTheEnd(t *testing.T) {
	good := cluster.Stats{State: "live", Checkpoint: 7, Digest: record.Digest{7}}
	for title, tc := range map[string]struct {
		liars  int // in the first seats
		change func(*cluster.Stats)
		want   string
	}{
		"all agree":                    {3, func(*cluster.Stats) {}, ""},
		"a liar is convicted":          {3, func(s *cluster.Stats) { s.Convicted = 1 << 2 }, ""},
		"an honest one is convicted":   {3, func(s *cluster.Stats) { s.Convicted = 1 << 3 }, check.FalselyAccused},
		"another root":                 {4, func(s *cluster.Stats) { s.Digest[1] = 1 }, check.RootsDiffer},
		"left behind":                  {4, func(s *cluster.Stats) { s.Checkpoint, s.Digest[0] = 6, 6 }, check.RootsDiffer},
		"never recovers":               {3, func(s *cluster.Stats) { s.State = "recovering" }, check.RootsDiffer},
		"may wait, as the fifth fault": {4, func(s *cluster.Stats) { s.State = "recovering" }, ""},
	} {
		r := &run{workload: &workload.Workload{}, checker: check.New(check.Config{}), report: report.New()}
		seats := make([][]*cluster.Stats, workload.Operators)
		for seat := range seats {
			if stats := good; seat >= tc.liars {
				seats[seat] = []*cluster.Stats{&stats}
			} else {
				r.workload.Liars = append(r.workload.Liars, workload.Liar{Operator: seat})
			}
		}
		tc.change(seats[12][0])
		r.compareRoots(seats)
		_, examples := r.checker.Violations()
		if kind, _, _ := strings.Cut(strings.Join(examples, ""), ":"); kind != tc.want {
			t.Errorf("%s: found %q, want %q", title, examples, tc.want)
		}
	}
}
