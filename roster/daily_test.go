package roster

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/ark-registry/ark/record"
)

func withDailyMB(megabytes int) Rules {
	rules := DefaultRules()
	rules.DailyMB = megabytes
	return rules
}

func TestTheDailyBudgetSurvivesTheGenesisFileAndChangesOfRoster(t *testing.T) {
	for megabytes, want := range map[int]uint64{0: 6400e6, 2500: 2500e6} {
		first, err := NewWithRules("test", withDailyMB(megabytes), someOperators())
		if err != nil {
			t.Fatal(err)
		}
		text, _ := json.Marshal(&Genesis{Roster: first})
		read, err := ParseGenesis(text)
		if err != nil || read.Roster.Rules.DailyBytes() != want {
			t.Fatalf("%d MB: %v, from %s", megabytes, err, text)
		}
		for _, then := range []int{0, 2500, 9000} {
			content, err := read.Roster.Amend(withDailyMB(then))
			if err != nil {
				t.Fatal(err)
			}
			unsigned, _ := content.With(nil)
			if next, err := read.Roster.Admit(unsigned); err != nil || next.Rules != withDailyMB(then) || (then == 0) != (len(next.Extensions) == 0) {
				t.Errorf("from %d to %d MB: %v", megabytes, then, err)
			}
		}
	}
}

func TestADailyBudgetNeedsRevision3AndIsNotTiny(t *testing.T) {
	if inRevision(Revision2).DailyBytes() != 0 {
		t.Error("an earlier release has executed under revision 2 with no budget")
	}
	if err := withDailyMB(LeastDailyMB - 1).checkAfter(DefaultRules()); !errors.Is(err, ErrBadRoster) {
		t.Errorf("a tiny budget: %v", err)
	}
}

// Other readers skip the extension, so this one must take any value, and keep it.
func TestADailyBudgetThatIsNoNumberIsTheDefault(t *testing.T) {
	odd := record.Extensions{{Tag: dailyTag, Value: []byte("what")}}
	first, err := (&Roster{Label: "test", Rules: DefaultRules(), Operators: someOperators(), Extensions: odd}).first()
	if err != nil || first.Rules != DefaultRules() || !first.Extensions.Equal(odd) {
		t.Errorf("%+v, %v", first, err)
	}
}
