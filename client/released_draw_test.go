package client_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

func TestAPlainClaimOfAReleasedNameEntersTheSameDrawAsOneThatNamesTheRelease(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster := t.Context(), inproc.StartSimulated(t, inproc.Options{Rules: withDraws(0)})
		c := cluster.Client()
		must(c.Release(ctx, must(c.Claim(ctx, "prize", sole(alice), []byte("; first"), alice)).Certified.Record, alice)) // A window has just begun.
		var race sync.WaitGroup
		var plain, informed error
		race.Go(func() { _, plain = cluster.Client().Claim(ctx, "prize", sole(bob), nil, bob) })
		race.Go(func() { _, informed = c.Reclaim(ctx, "prize", 2, sole(alice), nil, alice) })
		race.Wait()
		lost, ok := errors.AsType[*client.LostError](errors.Join(plain, informed))
		if !ok || plain != nil && informed != nil {
			t.Fatal(plain, informed)
		}
		if lost.Loser == nil || lost.Certified.Certificate == nil || !outranks(lost.Certified, lost.Loser) {
			t.Errorf("the loser was not in the winner's draw: %v, %v", plain, informed)
		}
	})
}
