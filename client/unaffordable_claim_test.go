package client_test

import (
	"errors"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

func TestAClaimThatNoSeatCanEverPayForIsRefusedForGood(t *testing.T) {
	simulate(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.Opening = roster.Opening{ClaimsPerDay: 3, ClaimsBurst: 3}
		ctx, _, c := start(t, inproc.Options{Rules: &rules})
		_, err := c.Claim(ctx, "a.ark", sole(alice), make([]byte, record.MaxData), alice)
		if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Temporary() || !errors.Is(err, record.ErrTooLarge) {
			t.Errorf("the error is %v", err)
		}
		if _, err := c.Claim(client.Repeated(ctx), "a.ark", sole(alice), make([]byte, record.MaxData), alice); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("the error of one that may have been sent before is %v", err)
		}
		must(c.Claim(ctx, "a.ark", sole(alice), make([]byte, 2500), alice))
	})
}
