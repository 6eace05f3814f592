package check

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/workload"
	"github.com/ark-registry/ark/record"
)

const name = "a.ark"

var (
	registry     = record.Digest{1}
	alice, thief = record.KeyFromSeed([32]byte{1}), record.KeyFromSeed([32]byte{2})

	v1     = sign(alice, alice, 1, record.Digest{})
	rival  = sign(thief, thief, 1, record.Digest{})
	v2     = sign(alice, alice, 2, v1.Digest())
	stolen = sign(thief, thief, 2, v1.Digest())
	astray = sign(alice, alice, 2, rival.Digest())
	framed = sign(thief, alice, 1, record.Digest{})
)

func sign(signer, owner record.PrivateKey, version uint64, prev record.Digest) *record.Record {
	return workload.Sign(registry, record.Content{Name: name, Version: version, Prev: prev, Owner: record.Sole(owner.Public())}, signer)
}

func write(start, end time.Duration, sent, got *record.Record) Op {
	op := Op{Op: Write, Name: name, Start: start, End: end, Sent: Digest(sent.Digest()), Outcome: Unknown}
	if got != nil {
		op.Got(got)
	}
	return op
}

func read(start, end time.Duration, got *record.Record) Op {
	op := Op{Op: Lookup, Name: name, Start: start, End: end}
	op.Got(got)
	return op
}

func TestViolations(t *testing.T) {
	boast := write(1, 2, rival, v1)
	boast.Outcome = Saved
	for title, tc := range map[string]struct {
		config Config
		ops    []Op
		final  []Op
		want   []string
	}{
		"a race, an update and reads": {ops: []Op{read(1, 2, nil), write(1, 4, v1, v1), write(1, 4, rival, v1), read(3, 5, nil), write(6, 8, v2, v2), read(7, 9, v1)},
			final: []Op{read(10, 11, v2)}},
		"a write of unknown outcome may land":  {ops: []Op{write(1, 2, v1, nil), read(3, 4, nil), read(5, 6, v1)}},
		"word of a submission may come late":   {ops: []Op{read(3, 4, rival), write(1, 5, rival, nil)}},
		"others write too":                     {config: Config{Partial: true}, ops: []Op{read(1, 2, v1)}},
		"two winners":                          {ops: []Op{write(1, 2, v1, v1), write(1, 2, rival, rival)}, want: []string{TwoCertificates}},
		"a reader is shown another record":     {ops: []Op{write(1, 2, v1, v1), read(3, 4, rival)}, want: []string{TwoCertificates}},
		"a link to a loser":                    {ops: []Op{write(1, 2, v1, v1), write(3, 4, astray, astray)}, want: []string{BrokenChain}},
		"the same, seen in the other order":    {ops: []Op{write(1, 2, astray, astray), write(1, 4, v1, v1)}, want: []string{BrokenChain}},
		"a record from nowhere":                {ops: []Op{read(1, 2, v1)}, want: []string{NeverSubmitted}},
		"a transfer that the owner never made": {ops: []Op{write(1, 2, v1, v1), write(3, 4, stolen, stolen)}, want: []string{BadSignature}},
		"a claim in another's name":            {config: Config{Partial: true}, ops: []Op{read(1, 2, framed)}, want: []string{BadSignature}},
		"saved, with another's certificate":    {ops: []Op{boast}, want: []string{WrongAnswer}},
		"older than an earlier write":          {ops: []Op{write(1, 2, v1, v1), write(3, 4, v2, v2), read(5, 6, v1)}, want: []string{Stale}},
		"older than an earlier read":           {ops: []Op{read(1, 2, v1), read(3, 4, nil), write(1, 9, v1, v1)}, want: []string{Stale}},
		"a preloaded name is erased":           {config: Config{Preloaded: func(string) *record.Record { return v1 }}, ops: []Op{read(1, 2, nil)}, want: []string{Stale}},
		"a saved write is gone at the end":     {ops: []Op{write(1, 2, v1, v1), write(3, 4, v2, v2)}, final: []Op{read(5, 6, v1)}, want: []string{LostWrite, Stale}},
		"a saved write cannot be read at last": {ops: []Op{write(1, 2, v1, v1)}, final: []Op{{Op: Lookup, Name: name, Outcome: Refused}}, want: []string{Unconfirmed}},
	} {
		t.Run(title, func(t *testing.T) {
			tc.config.Registry = registry
			c := New(tc.config)
			for _, op := range tc.ops {
				c.Add(&op)
			}
			for _, op := range tc.final {
				c.Final(&op)
			}
			c.Finish()
			_, examples := c.Violations()
			var kinds []string
			for _, example := range examples {
				kind, _, _ := strings.Cut(example, ":")
				kinds = append(kinds, kind)
			}
			if !reflect.DeepEqual(kinds, tc.want) {
				t.Errorf("found %q, want %q", examples, tc.want)
			}
		})
	}
}

func TestHistoryFormat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	h, err := CreateHistory(path, 1)
	if err != nil {
		t.Fatal(err)
	}
	ops := []Op{write(1, 9, v2, v2), read(3, 7, v1)}
	h.Add(&ops[0])
	h.Add(&ops[1])
	if err := h.Close(); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	want := strings.NewReplacer("V1", v1.Digest().String(), "V2", v2.Digest().String()).Replace(
		`{"op":"write","name":"a.ark","start_ns":1,"end_ns":9,"sent":"V2","outcome":"saved","version":2,"digest":"V2","prev":"V1"}
{"op":"lookup","name":"a.ark","start_ns":3,"end_ns":7,"outcome":"found","version":1,"digest":"V1","prev":""}
`)
	if string(text) != want {
		t.Fatalf("wrote\n%swant\n%s", text, want)
	}
	ops[0].Record, ops[1].Record = nil, nil
	if back, err := ReadHistory(strings.NewReader(want)); err != nil || !reflect.DeepEqual(back, []Op{ops[1], ops[0]}) {
		t.Errorf("read back %v, %v", back, err)
	}
}
