package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestShippedWorkloadsParse(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workloads")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestBadWorkloads(t *testing.T) {
	for _, text := range []string{
		`{"nmae": ""}`, `{"phases": [{"lookups": 1}]}`, `{"phases": [{"seconds": -1}]}`, `{} {}`,
		`{"phases": [{"abandon_share": 0.6, "garbage_share": 0.6}]}`, `{"record_bytes": {"min": 2, "max": 1}}`,
		`{"liars": [{"operator": 13}]}`, `{"liars": [{"behaviours": ["sulk"]}]}`, `{"liars": [{}, {}]}`,
		`{"clients": -1}`, `{"mob_addresses": -1}`, `{"phases": [{"prepared_share": 1.1}]}`, `{"phases": [{"one_shot_write_share": -0.1}]}`,
		`{"faults": [{"do": "melt"}]}`, `{"faults": [{"do": "rollback-disk", "operators": [1]}]}`,
	} {
		if _, err := Parse([]byte(text)); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

func TestClientsScaleDownToOneForEachCity(t *testing.T) {
	for text, want := range map[string]int{`{}`: 13, `{"clients": 2000}`: 100, `{"clients": 200}`: 13, `{"clients": 2}`: 2} {
		w, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(err)
		}
		w.Scale(0.05)
		if w.Clients != want {
			t.Errorf("%s at scale 0.05 has %d clients, want %d", text, w.Clients, want)
		}
	}
}

func TestZipf(t *testing.T) {
	const draws = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{1, 7, 100_000} {
		for _, exponent := range []float64{0, 0.6, 0.999999, 1, 1.5, 40, 5000} {
			z, seen, sum := NewZipf(n, exponent), make([]float64, n), 0.0
			for range draws {
				seen[z.Draw(random)]++
			}
			for k := range n {
				sum += math.Pow(float64(k+1), -exponent)
			}
			var want, got float64
			for k := range n {
				want, got = want+math.Pow(float64(k+1), -exponent)/sum, got+seen[k]/draws
				if math.Abs(want-got) > 0.005 {
					t.Fatalf("n %d, exponent %g: ranks up to %d have a share of %.4f, want %.4f", n, exponent, k, got, want)
				}
			}
		}
	}
}

func TestPreloadIsSignedOrderedAndSized(t *testing.T) {
	w, registry, rank := &Workload{Seed: 1, PreloadNames: 5000}, record.Digest{1}, 0
	w.RecordBytes.Max = 40
	sizes := map[int]bool{}
	err := w.Preload(context.Background(), registry, func(record.NameHash) bool { return true }, func(records ...*record.Record) error {
		for _, r := range records {
			if r.Name != PreloadName(rank) || !w.IsPreloaded(r.Name) || r.Verify(registry, nil) != nil {
				t.Fatalf("rank %d is %s", rank, r.Name)
			}
			rank, sizes[len(r.Data)] = rank+1, true
		}
		return nil
	})
	if err != nil || rank != w.PreloadNames || len(sizes) != 41 || !sizes[0] || !sizes[40] || w.IsPreloaded(PreloadName(rank)) {
		t.Errorf("%d names of %d sizes: %v", rank, len(sizes), err)
	}
}
