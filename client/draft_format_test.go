package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/knownbug"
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
	knownbug.Expect(t, "draft-before-the-amendment", "is refused for its format")
	err := reclaimBeforeTheAmendment(t, func(_ *client.Client, release *record.Record) record.Content {
		return must(client.DraftClaim(release.Name, release, sole(alice), nil))
	})
	if errors.Is(err, record.ErrNeedsFormat2) {
		t.Fatal("the draft is refused for its format:", err)
	}
	check(t, err)
}
