package zone

import (
	"testing"

	"github.com/ark-registry/ark/internal/zonetext"
	"github.com/ark-registry/ark/record"
)

// A rescue can lose a claim. Whoever claims the name next has the same version, and a history with no release.
func TestAManagerIsNotReplacedByAnotherClaimOfTheSameVersion(t *testing.T) {
	claim := func(name, data string, target *record.Record) *record.Record {
		next := record.After(name, nil, record.Format2)
		next.Owner, next.Data = record.Sole(record.GenerateKey().Public()), []byte(data)
		if err := zonetext.Pin(&next, nil, func(string) (*record.Record, error) { return target, nil }); err != nil {
			t.Fatal(err)
		}
		r, _ := next.With(nil)
		return r
	}
	manager, stranger := claim("plan.ark", "", nil), claim("plan.ark", "", nil)
	line, _ := IncludeIn(claim("shop.ark", "$INCLUDE plan.ark 1", manager))
	for newest, want := range map[*record.Record]bool{manager: true, stranger: false} {
		if inForce, known := NewHistories(nil).Known(line, newest); inForce != want || !known {
			t.Errorf("the line is in force: %v, want %v", inForce, want)
		}
	}
}
