package rescue_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestARescueDoesNotRefillTheAllowances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules, owner := roster.DefaultRules(), record.GenerateKey()
		rules.ClaimsPerDay, rules.ClaimsBurst = 2, 2
		c := inproc.StartSimulated(t, inproc.Options{Rules: &rules})
		saved := func(prefix string) (count int) {
			user := c.Client()
			for i := range 10 {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				if _, err := user.Claim(ctx, fmt.Sprint(prefix, i), record.Sole(owner.Public()), nil, owner); err == nil {
					count++
				}
				cancel()
			}
			return count
		}
		if saved("before") == 0 {
			t.Fatal("no claim is saved")
		}
		time.Sleep(5 * time.Second)
		c.Wipe(1)
		c.Wipe(2)
		c.Rescue(0, 1, 2, 3)
		must(0, c.AwaitLive(t.Context()))
		if more := saved("after"); more > 0 {
			t.Errorf("the seats had spent their allowances, and have entered %d more claims", more)
		}
		user := c.Client()
		must(user.Set(t.Context(), must(user.Lookup(t.Context(), "before0")).Record, []byte("; live"), owner))
	})
}
