package rescue_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/store/frozen"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestASecondRescueRevivesNoDebtThatHasBeenEarnedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.ClaimsPerDay, rules.ClaimsBurst = 8640, 10 // one in ten seconds
		c := inproc.StartSimulated(t, inproc.Options{Rules: &rules})
		claimAll(t, c.Client(), "a")
		for i, pause := range []time.Duration{3 * time.Second, time.Minute} {
			time.Sleep(pause)
			hasDebts := func(r *record.Record) bool { return frozen.IsMarker(r.Name) && len(r.Data) > 0 }
			if owes := slices.ContainsFunc(c.Rescue(0, 1, 2, 3).Carried[0], hasDebts); owes != (i == 0) {
				t.Errorf("rescue %d carries debts over: %v", i+1, owes)
			}
		}
	})
}
