package main

import (
	"testing"

	"github.com/cometbft/cometbft/types"

	"github.com/ark-registry/ark/record"
)

func TestAShortBlockIsRestoredExactly(t *testing.T) {
	records := bundle{claim("a.ark", record.GenerateKey()), claim("b.ark", record.GenerateKey())}
	block := types.MakeBlock(1, types.ToTxs(txsOf(records...)), &types.Commit{}, nil)
	short := shorten(block)

	var s shelf
	s.add(bundle{records[1], claim("a.ark", record.GenerateKey()), records[0]})
	got, want := must(s.restore(short)), must(block.MakePartSet(types.BlockPartSizeBytes))
	if !got.HasHeader(want.Header()) || int64(len(short)) >= want.ByteSize() {
		t.Fatalf("%d bytes were restored to %v, and the block is %v", len(short), got.Header(), want.Header())
	}
}

func TestThePartsShareOneSchedule(t *testing.T) {
	w := workload{Seed: 1, Preload: 26, Phases: []phase{{Seconds: 1, Fresh: 50, Contested: 60, Claimants: 20, Updates: 5}}}
	whole := map[int]*step{}
	for _, s := range newLoad(w, 1, part{0, 1}, "run").steps {
		whole[s.number] = s
	}
	for i := range 4 {
		for _, s := range newLoad(w, 1, part{i, 4}, "run").steps {
			if same := whole[s.number]; same == nil || same.name != s.name || same.at != s.at || same.city != s.city {
				t.Fatalf("part %d has %+v, and the whole has %+v", i, s, same)
			}
			delete(whole, s.number)
		}
	}
	if len(whole) > 0 {
		t.Fatalf("no part has %d of the steps", len(whole))
	}
}
