package serve

import (
	"slices"
	"testing"
	"time"
)

func TestTheStatementsOfShardsAddUpByKey(t *testing.T) {
	earlier := time.Date(2030, 1, 2, 3, 0, 0, 0, time.UTC)
	shards := []statementView{
		{Sponsors: []statementLine{{"acme", "a", 1, 1, 2}, {"public", "", 5, 5, 9}}},
		{Sponsors: []statementLine{{"acme", "b", 7, 7, 7}, {"acme, renamed", "a", 10, 8, 20}}, AsOf: earlier.Add(time.Hour)},
		{Sponsors: []statementLine{{"public", "", 1, 1, 1}}, AsOf: earlier},
	}
	sum := sumStatements(shards)
	want := []statementLine{{"acme", "a", 11, 9, 22}, {"public", "", 6, 6, 10}, {"acme", "b", 7, 7, 7}}
	if !slices.Equal(sum.Sponsors, want) || !sum.AsOf.Equal(earlier) {
		t.Errorf("as of %v: %v", sum.AsOf, sum.Sponsors)
	}
	if sum.Shards[0].Sponsors[0].Claims != 1 {
		t.Errorf("adding up has changed a shard's own line: %v", sum.Shards[0].Sponsors)
	}
}
