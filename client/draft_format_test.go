package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// reclaimBeforeTheAmendment saves a draft of a released name in a registry that has been upgraded, and whose roster has yet to be amended.
func reclaimBeforeTheAmendment(t *testing.T, draft func(c *client.Client, release *record.Record) record.Content) (err error) {
	simulate(t, func(t *testing.T) {
		rules := roster.DefaultRules()
		rules.Revision = roster.Revision2
		ctx, cluster, c := start(t, inproc.Options{Rules: &rules})
		held := must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record
		release := must(c.Release(ctx, held, alice)).Certified.Record
		_, err = c.SaveAfter(ctx, release, must(draft(c, release).Sign(cluster.Genesis.ID(), release, alice)))
	})
	return err
}

func TestAClaimInTheRegistrysFormatTakesAReleasedNameBeforeTheAmendment(t *testing.T) {
	check(t, reclaimBeforeTheAmendment(t, func(c *client.Client, release *record.Record) record.Content {
		next := record.After(release.Name, release, c.Verifier().Roster().Rules.RecordFormat())
		next.Owner = sole(alice)
		return next
	}))
}

func TestACompletedDraftTakesAReleasedNameBeforeTheAmendment(t *testing.T) {
	check(t, reclaimBeforeTheAmendment(t, func(c *client.Client, release *record.Record) record.Content {
		return must(c.Complete(context.Background(), release, must(client.DraftClaim(release.Name, release, sole(alice), nil))))
	}))
}

func TestDraftClaimTakesAReleasedNameBeforeTheAmendment(t *testing.T) {
	ctx := context.Background()
	for source, read := range map[string]func(*client.Client, *record.Record) *record.Record{
		"Release": func(_ *client.Client, release *record.Record) *record.Record { return release },
		"Lookup":  func(c *client.Client, _ *record.Record) *record.Record { return must(c.Lookup(ctx, "a.ark")).Record },
		"History": func(c *client.Client, _ *record.Record) *record.Record { return must(c.History(ctx, "a.ark"))[1] },
		"LostError": func(c *client.Client, _ *record.Record) *record.Record {
			_, err := c.With(client.Options{Repeated: true}).Claim(ctx, "a.ark", sole(bob), nil, bob)
			lost, _ := errors.AsType[*client.LostError](err)
			return lost.Certified.Record
		},
	} {
		t.Run(source, func(t *testing.T) {
			check(t, reclaimBeforeTheAmendment(t, func(c *client.Client, release *record.Record) record.Content {
				return must(client.DraftClaim(release.Name, read(c, release), sole(alice), nil))
			}))
		})
	}
}
