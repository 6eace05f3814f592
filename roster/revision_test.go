package roster

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ark-registry/ark/record"
)

func TestAReleaseKnowsOnlyItsOwnTablesAndRevisions(t *testing.T) {
	for rules, known := range map[Rules]bool{
		{Unicode: record.UnicodeVersion, Revision: Revision1}:          true,
		{Unicode: record.UnicodeVersion, Revision: NewestRevision}:     true,
		{Unicode: record.UnicodeVersion, Revision: NewestRevision + 1}: false,
		{Unicode: record.UnicodeVersion + "+3", Revision: Revision1}:   false,
		{Unicode: "99.0.0", Revision: Revision2}:                       false,
	} {
		if rules.Known() != known {
			t.Errorf("%+v: known should be %v", rules, known)
		}
	}
}

func inRevision(revision int) Rules {
	rules := DefaultRules()
	rules.Revision = revision
	return rules
}

func TestARevisionCanBeMadeButNotUndone(t *testing.T) {
	for before := Revision1; before <= NewestRevision; before++ {
		for after := Revision1; after <= NewestRevision; after++ {
			if err := inRevision(after).checkAfter(inRevision(before)); errors.Is(err, ErrBadRoster) != (after < before) {
				t.Errorf("from revision %d to %d: %v", before, after, err)
			}
		}
	}
}

func TestEachRevisionSurvivesTheGenesisFile(t *testing.T) {
	for revision, spelling := range map[int]string{
		Revision1: `"unicode":"` + record.UnicodeVersion + `"}`,
		Revision2: `"unicode":"` + record.UnicodeVersion + `+2"}`,
		Revision3: `"unicode":"` + record.UnicodeVersion + `","revision":3}`,
	} {
		first, err := NewWithRules("test", inRevision(revision), someOperators())
		if err != nil {
			t.Fatal(err)
		}
		text, _ := (&Genesis{Roster: first}).MarshalJSON()
		read, err := ParseGenesis(text)
		if err != nil || read.Roster.Rules != inRevision(revision) || !bytes.Contains(text, []byte(spelling)) {
			t.Errorf("revision %d: %v, from %s", revision, err, text)
		}
	}
}

func TestAnAmendmentKeepsExtensionsThatThisReleaseDoesNotKnow(t *testing.T) {
	draft := Roster{Label: "test", Rules: DefaultRules(), Operators: someOperators()}
	draft.Extensions = draft.Extensions.With(7, []byte("news"))
	first, err := draft.first()
	if err != nil {
		t.Fatal(err)
	}
	content, err := first.Amend(DefaultRules())
	if err != nil || !bytes.Equal(content.Data, first.Record.Data) {
		t.Errorf("the extension is lost: %v", err)
	}
}

func someOperators() (operators []Operator) {
	for range 4 {
		key, offline := record.GenerateKey(), record.GenerateKey()
		operators = append(operators, Operator{
			Key: key.Public(), SealingKey: SealingKeyOf(key), OfflineKey: offline.Public(), Addrs: []string{"a:1"},
		})
	}
	return operators
}
