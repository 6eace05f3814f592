package client_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
)

func TestAPlainClaimOfAReleasedNameEntersTheSameDrawAsOneThatNamesTheRelease(t *testing.T) {
	raceForAReleasedName(t, 12, 0)
}

func TestAPlainClaimOfAReleasedNameEntersThatDrawThoughItsFirstLookupIsRefused(t *testing.T) {
	raceForAReleasedName(t, 30, 6*time.Second)
}

// raceForAReleasedName has every server refuse private lookups for some time from the start of the race, in a window of so many checkpoints.
func raceForAReleasedName(t *testing.T, window int, busyFor time.Duration) {
	simulate(t, func(t *testing.T) {
		var busy atomic.Bool
		rules := withDraws(0)
		rules.DrawCheckpoints = window
		ctx, cluster := t.Context(), inproc.StartSimulated(t, inproc.Options{Rules: rules, Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				if get, ok := m.(*wire.GetLeaves); ok && busy.Load() {
					conn.Send(&wire.Refusal{ID: get.ID, Reason: wire.Overloaded})
					return nil
				}
				return m
			}}
		})})
		c := cluster.Client()
		must(c.Release(ctx, must(c.Claim(ctx, "prize", sole(alice), []byte("; first"), alice)).Certified.Record, alice)) // A window has just begun.
		busy.Store(busyFor > 0)
		time.AfterFunc(busyFor, func() { busy.Store(false) })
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
