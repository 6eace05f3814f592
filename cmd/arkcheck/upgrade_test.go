package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/cmd/arkcheck/internal/load"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/rig"
)

// nextRelease edits the sources into a release that has changed in each way that docs/protocol.md allows: it prefers a new version of
// the protocol, all its messages have a new field, and it sends its peers a new type of message. It also has a new revision of
// the rules, under which every checkpoint is another, so an operator that switched at any other moment than its peers would be convicted.
var nextRelease = map[string][]string{
	"internal/buildinfo/buildinfo.go":   {"var version string", `var version = "next"`},
	"internal/net/transport/version.go": {"[]int{wire.PeerVersion}", "[]int{wire.PeerVersion + 1, wire.PeerVersion}"},
	"internal/net/wire/wire.go": {
		"return longer, nil", "return append(longer, 7), nil",
		"1: &Submit{},", "1: &Submit{}, 200: &News{},",
		"type Unknown ", "type News struct{}; func (*News) Code(*codec.Codec) {}; type Unknown ",
	},
	"roster/revision.go": {"NewestRevision = ", "NewestRevision = 1 + "},
	"internal/core/executor/state.go": {
		"s.Clocks.countStandstill(size)",
		"s.Clocks.countStandstill(size); if current.Rules.Revision == roster.NewestRevision { s.Clocks.Time++ }",
	},
	"internal/server/operator/health.go": {"h.probed.Send(", "h.probed.Send(&wire.News{}); h.probed.Send("},
}

func buildNextRelease(t *testing.T) (path string) {
	edited := map[string]string{}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	for file, edits := range nextRelease {
		file = filepath.Join("../..", file)
		source, err := os.ReadFile(file)
		check(err)
		for edit := range slices.Chunk(edits, 2) {
			if !strings.Contains(string(source), edit[0]) {
				t.Fatalf("%s no longer has %q", file, edit[0])
			}
		}
		edited[file] = strings.NewReplacer(edits...).Replace(string(source))
	}
	path = filepath.Join(t.TempDir(), "arklab-next")
	check(rig.Build(t.Context(), "arklab", path, edited))
	return path
}

// Seed 1 has three liars, so that the operator whose turn it is makes the fourth fault.
func TestARollingUpgradeUnderLoad(t *testing.T) {
	o := options{seed: 1, rate: 40, out: t.Output(), arklab: buildArklab(t), record: filepath.Join(t.TempDir(), "record.jsonl")}
	o.upgradeTo = buildNextRelease(t)
	if err := o.run(t.Context(), nil); err != nil {
		kept, _ := os.MkdirTemp("", "arkcheck-")
		t.Fatal(err, "\nThe recording is kept in", kept, os.Rename(o.record, filepath.Join(kept, "record.jsonl")))
	}
	h, err := history.Read(o.record)
	if err != nil {
		t.Fatal(err)
	}
	var upgraded []int // honest operators, each time that all were live
	for _, e := range h.Events {
		if e.Kind == history.Recovered {
			others := func(o history.Operator) bool { return o.Version != "next" || slices.Contains(h.Liars, o.Seat) }
			upgraded = append(upgraded, len(slices.DeleteFunc(e.Operators, others)))
		}
	}
	if want := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 9, 8, 9, 10}; !slices.Equal(slices.Compact(upgraded), want) {
		t.Errorf("the numbers of honest operators on the next release were %v, want %v", upgraded, want)
	}
	changes, steady := 0, 0
	for _, e := range h.Events {
		if e.Kind == history.Roster {
			changes++
		}
		if e.Kind == history.Write && e.Note == load.SteadyWrite && e.KnownRoster == 2 {
			steady++
		}
	}
	if changes != 1 || steady == 0 {
		t.Errorf("the roster changed %d times, and %d steady writes were made after that", changes, steady)
	}
}
