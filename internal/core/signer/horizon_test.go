package signer

import (
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/crowd"
	"github.com/ark-registry/ark/record"
)

func TestTheHorizonHoldsEveryFirstVersionThatIsEndorsed(t *testing.T) {
	key := record.GenerateKey()
	claim, err := record.Content{Name: "a.ark", Version: 1, Owner: record.Sole(key.Public())}.Sign(record.Digest{}, nil, key)
	if err != nil {
		t.Fatal(err)
	}
	var w Witness
	claims := []*record.Record{claim}
	for _, step := range []struct {
		what string
		do   func()
		want uint64
	}{
		{"a start", func() { w.Reset(5) }, 5},
		{"a draw", func() { w.NoteWinners(7, claims) }, 7},
		{"a restart", func() { w.Reset(5); w.Note(claim) }, crowd.Unknown},
		{"the same draw again", func() { w.NoteWinners(7, claims) }, 7},
		{"a later checkpoint with records", func() { w.Land(8, []record.Slot{claim.Slot()}, 8) }, 8},
		{"one without", func() { w.Land(9, nil, 8) }, 8},
	} {
		step.do()
		var s cert.Statement
		w.fill(&s, &cert.Question{Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(crowd.Horizon(0))}}}}, false)
		if got := max(s.Checkpoint, s.Exception(0, 0)); got != step.want {
			t.Errorf("after %s the statement demands checkpoint %d, want %d", step.what, got, step.want)
		}
	}
}
