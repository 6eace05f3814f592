package roster

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ark-registry/ark/record"
)

// Changes to the roster are tested through docs/vectors.json, in package cert.

func operators(n int) (list []Operator) {
	for i := range byte(n) {
		key, offline := record.KeyFromSeed([32]byte{i}), record.KeyFromSeed([32]byte{i, 1})
		list = append(list, Operator{"somebody", "AQ", key.Public(), SealingKeyOf(key), offline.Public(), []string{"a:1"}, nil})
	}
	return list
}

func genesis(t testing.TB) (*Genesis, []byte) {
	first, err := New("label", operators(4))
	if err != nil {
		t.Fatal(err)
	}
	g := &Genesis{Roster: first}
	file, _ := json.Marshal(g)
	return g, file
}

func TestThresholds(t *testing.T) {
	for n := Size(4); n <= MaxSeats; n++ {
		if 2*n.Quorum()-int(n) < n.OneHonest() || n.Quorum()+n.Liars() > int(n) || n.All().Len() != int(n) {
			t.Errorf("%d operators: a quorum of %d does not withstand %d liars", n, n.Quorum(), n.Liars())
		}
	}
	if n := Size(13); n.Liars() != 4 || n.Quorum() != 9 {
		t.Error("13 operators should be 9 and 4")
	}
}

func TestSet(t *testing.T) {
	s := Set(0).With(15).With(3).With(0).With(7).Without(7)
	if got := slices.Collect(s.Seats()); !slices.Equal(got, []int{0, 3, 15}) || !s.Has(15) || s.Has(7) {
		t.Errorf("got %v", got)
	}
}

func TestSizes(t *testing.T) {
	for n := range MaxSeats + 2 {
		if _, err := New("label", operators(n)); (err == nil) != (n >= 4 && n <= MaxSeats) {
			t.Errorf("%d operators: %v", n, err)
		}
	}
}

// The answer was worked out with another library, from the words of docs/protocol.md. If the derivation changed, no operator
// could open what is sealed for the key that the roster lists.
func TestSealingKeyIsDerivedAsDocumented(t *testing.T) {
	if got := SealingKeyOf(record.KeyFromSeed([32]byte{1})).String(); got != "06ad5f69836da9ebc343333686e127e913b6a67e06305f368192f4267ceccd17" {
		t.Error(got)
	}
}

func TestRulesAreAmendedWithinTheirBounds(t *testing.T) {
	g, _ := genesis(t)
	for name, edit := range map[string]func(*Rules){
		"a low rate":        func(r *Rules) { r.UpdateBytes = leastBytes - 1 },
		"a high rate":       func(r *Rules) { r.ClaimBytes = math.MaxInt },
		"a negative wait":   func(r *Rules) { r.RejoinCheckpoints = -1 },
		"a lengthy version": func(r *Rules) { r.Unicode = strings.Repeat("1", maxUnicode+1) },
	} {
		rules := DefaultRules()
		edit(&rules)
		if _, err := g.Roster.Amend(rules); !errors.Is(err, ErrBadRoster) || rules.Check() == nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := g.Roster.Amend(Rules{leastBytes, leastBytes, 1, "16.0.0", NewestRevision, Opening{}, 0}); err != nil {
		t.Error(err)
	}
}

// No vector can have these, since the encoding has no room for them.
func TestAnOpeningThatCannotBeEncodedIsRefused(t *testing.T) {
	openings := []Opening{{OpensAt: -1}, {DrawCheckpoints: -1}, {ClaimsPerDay: -1, ClaimsBurst: -1}}
	if math.MaxInt > math.MaxInt32 {
		openings = append(openings, Opening{ClaimsPerDay: math.MaxInt, ClaimsBurst: 1})
	}
	for _, opening := range openings {
		rules := DefaultRules()
		rules.Opening = opening
		if _, err := NewWithRules("label", rules, operators(4)); !errors.Is(err, ErrBadRoster) || rules.Check() == nil {
			t.Errorf("%+v: %v", opening, err)
		}
	}
}

func TestEditedGenesis(t *testing.T) {
	g, file := genesis(t)
	var read Genesis
	if err := json.Unmarshal(file, &read); err != nil || read.ID() != g.ID() {
		t.Fatal(err)
	}
	first, stranger := g.Roster.Operators[0], record.GenerateKey().Public().String()
	for from, to := range map[string]string{
		first.Key.String(): stranger, first.SealingKey.String(): stranger, first.OfflineKey.String(): stranger,
		"a:1": "b:1", "AQ": "CH", "somebody": "nobody",
		`:"label"`: `:"other"`, `"imported":[]`: `"imported":["` + stranger + `"]`, `"mirrors":[]`: `"mirrors":["m:1"]`,
		`"imported":[]` + ",": `"imported":[],"Imported":["` + stranger + `"],`,
	} {
		if err := json.Unmarshal([]byte(strings.Replace(string(file), from, to, 1)), &read); !errors.Is(err, ErrBadGenesis) {
			t.Errorf("with %s for %s: %v", to, from, err)
		}
	}
}

func FuzzGenesis(f *testing.F) {
	g, file := genesis(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		var read Genesis
		if json.Unmarshal(file, &read) == nil && read.ID() != g.ID() {
			t.Fatal("an edited genesis file passes")
		}
	})
}

func FuzzRoster(f *testing.F) {
	g, _ := genesis(f)
	f.Add(g.Roster.Record.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		next := g.Roster.Record.Next()
		next.Data = data
		rec, err := next.With(nil)
		if err != nil {
			return
		}
		if r, err := g.Roster.Successor(rec); err == nil && !bytes.Equal(r.content().Data, data) {
			t.Fatal("two encodings of one roster")
		}
	})
}
