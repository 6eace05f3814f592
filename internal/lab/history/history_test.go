package history

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

var header = Header{Seed: 7, Liars: []int{3}, Genesis: json.RawMessage(`{"id":"00"}`)}

func record(t *testing.T, events ...Event) (path string) {
	path = filepath.Join(t.TempDir(), "history.jsonl")
	r, err := Create(path, &History{header, events})
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryLineIsAnOperationAndNothingIsLost(t *testing.T) {
	got := Digests{Version: 2, Got: "bb", Prev: "aa"}
	events := []Event{
		{Kind: Fault, Note: "before any operation"},
		{Kind: Write, Name: "a.ark", Outcome: Saved, Digests: Digests{"bb", 2, "bb", "aa", "cc"}, Sent: []byte{2}, Got: [][]byte{{2}}, Proof: []byte{9}},
		{Kind: Write, Name: "a.ark", Outcome: Undocumented, Error: "?"},
		{Kind: Stale, Name: "a.ark", Outcome: Answered, Digests: got, Client: 2},
		{Kind: Lookup, Name: "b.ark", Outcome: Answered, Fresh: true},
		{Kind: Lookup, Name: "b.ark", Outcome: Undocumented},
		{Kind: Versions, Name: "a.ark", Outcome: Answered, Digests: got, Got: [][]byte{{1}, {2}}},
		{Kind: Evidence, Accused: []int{3}},
		{Kind: Converged, Operators: []Operator{{Seat: 1, State: "live"}}},
	}
	for i := range events {
		events[i].End++
		events[i].Start = events[max(i-1, 0)].Start + 1
	}
	path := record(t, events...)
	text, _ := os.ReadFile(path)
	var lines []string
	for raw := range bytes.Lines(text) {
		var l struct{ Op, Outcome string }
		json.Unmarshal(raw, &l)
		lines = append(lines, l.Op+" "+l.Outcome)
	}
	if want := "write saved, write unknown, lookup absent, lookup refused, lookup found"; strings.Join(lines, ", ") != want {
		t.Errorf("a reader of the contract sees %q", lines)
	}
	h, err := Read(path)
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(h.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	if !reflect.DeepEqual(h, &History{header, events}) {
		t.Errorf("read back %+v", h)
	}
}

func TestARunWithoutOperationsKeepsItsEvents(t *testing.T) {
	crash := Event{Kind: Crash, Note: "at the start"}
	if h, err := Read(record(t, crash)); err != nil || !reflect.DeepEqual(h, &History{header, []Event{crash}}) {
		t.Errorf("read back %+v, %v", h, err)
	}
}

func TestScanRefusesWhatTheContractForbids(t *testing.T) {
	for _, text := range []string{`{"op":"write","outcome":"found"}`, `{"op":"lookup","outcome":"found"}`, `{"op":"nap"}`, `{"op":"wri`} {
		if _, err := Scan(strings.NewReader(text), func(Event) error { return nil }); err == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}
