package operator

import (
	"testing"
	"testing/synctest"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

func TestAPeersBudgetOfTimeFollowsTheRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no time passes
		const chunk = 200_000 // microseconds: more than the lowest rules let a peer save up
		low, high := roster.Rules{ClaimBytes: 10_000, UpdateBytes: 10_000}, roster.Rules{ClaimBytes: 2_500_000, UpdateBytes: 500_000}
		var w workBudgets
		if w.of(wire.Records, low).Take(chunk) {
			t.Error("the lowest rules allow too much")
		}
		if !w.of(wire.Records, high).Take(chunk) {
			t.Error("the budget has not grown with the rules")
		}
		if w.of(wire.Records, high).Take(chunk) {
			t.Error("the budget is refilled although the rules are the same")
		}
	})
}
