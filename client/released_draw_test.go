package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestAPlainClaimOfAReleasedNameEntersTheSameDrawAsOneThatNamesTheRelease(t *testing.T) {
	raceForAReleasedName(t, 12, 0, func(ctx context.Context, c *client.Client) error {
		time.Sleep(3 * time.Second) // for the release's checkpoint
		_, err := c.Claim(ctx, "prize", sole(bob), nil, bob)
		return err
	})
}

// A claim that may be a repetition has no Since. Its caller must hear of the release in time for the same draw.
func TestARequestsClaimOfAReleasedNameEntersThatDrawThoughItsFirstLookupIsRefused(t *testing.T) {
	raceForAReleasedName(t, 30, 6*time.Second, func(ctx context.Context, c *client.Client) error {
		next := must(client.DraftClaim("prize", nil, sole(bob), nil))
		next.Request = record.NewRequestID()
		_, err := c.SignAndSave(ctx, nil, next, bob)
		if lost, _ := errors.AsType[*client.LostError](err); errors.Is(err, client.ErrReleased) {
			return claimAfter(ctx, c, lost.Certified.Record, bob)
		}
		return err
	})
}

func claimAfter(ctx context.Context, c *client.Client, release *record.Record, key record.PrivateKey) error {
	_, err := c.SignAndSave(ctx, release, must(client.DraftClaim(release.Name, release, sole(key), nil)), key)
	return err
}

// raceForAReleasedName has every server refuse private lookups for some time from the start of the race, in a window of so many checkpoints.
func raceForAReleasedName(t *testing.T, window int, busyFor time.Duration, claim func(context.Context, *client.Client) error) {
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
		first := must(c.Claim(ctx, "prize", sole(alice), []byte("; first"), alice)).Certified.Record
		release := must(c.Release(ctx, first, alice)).Certified.Record // A window has just begun.
		busy.Store(busyFor > 0)
		time.AfterFunc(busyFor, func() { busy.Store(false) })
		var race sync.WaitGroup
		var plain, informed error
		race.Go(func() { plain = claim(ctx, cluster.Client()) })
		race.Go(func() { informed = claimAfter(ctx, c, release, alice) })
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
