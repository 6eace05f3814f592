package load

import (
	"context"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/history"
	"github.com/ark-registry/ark/internal/lab/users"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Foremost returns the status of the honest operator that is in the latest epoch and view.
func (l *Load) Foremost(ctx context.Context) client.Status {
	return users.Foremost(ctx, l.clients[Observer], 0, l.liars)
}

// Roster returns the newest roster that the observer knows.
func (l *Load) Roster() *roster.Roster { return l.clients[Observer].Verifier().Roster() }

// ChangeRoster submits a change until it is certified, calls meanwhile, and waits for a new epoch, as docs/recovery.md says to.
// Failing at either is recorded as a lack of progress.
func (l *Load) ChangeRoster(ctx context.Context, change *record.Record, meanwhile func()) bool {
	return l.changeRoster(ctx, change, meanwhile, l.clients[Observer].HandOverSeat)
}

func (l *Load) changeRoster(ctx context.Context, change *record.Record, meanwhile func(), submit func(context.Context, *record.Record) (*client.Outcome, error)) bool {
	window := history.Event{Kind: history.Calm, Start: l.rec.Now(), Name: change.Name, Note: "a change of roster"}
	epoch := l.Foremost(ctx).Epoch
	changed := insist(ctx, func(ctx context.Context) bool {
		ctx, cancel := context.WithTimeout(ctx, attempt)
		defer cancel()
		_, err := submit(ctx, change)
		if err != nil {
			window.Error = err.Error()
		}
		return err == nil
	})
	if changed {
		meanwhile()
		window.Error = "the epoch did not end"
		changed = insist(ctx, func(ctx context.Context) bool { return l.Foremost(ctx).Epoch > epoch })
	}
	if !changed {
		l.rec.Add(window)
	}
	return changed
}

// recordRosters adds the changes of roster that the observer has had to learn in order to get fresh answers.
func (l *Load) recordRosters() {
	for _, change := range l.clients[Observer].Verifier().Changes(1 + l.rosters) {
		proof, _ := change.MarshalBinary() // The judge refuses a change that has no proof.
		l.rec.Add(history.Event{Kind: history.Roster, Start: l.rec.Now(), Proof: proof})
	}
}
