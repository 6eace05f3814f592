package users

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/history"
)

// WriteOutcome says how a client's write has ended. If it was saved or lost, it also returns the certified record that came back.
func WriteOutcome(outcome *client.Outcome, err error) (history.Outcome, *cert.Certified) {
	_, refused := errors.AsType[*client.RefusedError](err)
	switch lost, _ := errors.AsType[*client.LostError](err); {
	case err == nil:
		return history.Saved, outcome.Certified
	case lost != nil:
		return history.Lost, lost.Certified
	case refused: // An error that matches both refused and unknown counts as refused, which is the stronger promise to check.
		return history.Refused, nil
	case errors.Is(err, client.ErrOutcomeUnknown):
		return history.Unknown, nil
	}
	return history.Undocumented, nil
}

// ReadOutcome says how a client's read has ended.
func ReadOutcome(err error) history.Outcome {
	switch _, refused := errors.AsType[*client.RefusedError](err); {
	case err == nil:
		return history.Answered
	case refused:
		return history.Refused
	}
	return history.Undocumented
}

// Foremost returns the status of the honest operator that is in a shard's latest epoch and view, of those that answer within a second.
func Foremost(ctx context.Context, observer *client.Client, shard int, liars []int) (best client.Status) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, s := range observer.Status(ctx) {
		later := slices.Compare([]uint64{s.Epoch, s.View}, []uint64{best.Epoch, best.View}) >= 0
		if later && s.Shard == shard && s.State == "live" && !slices.Contains(liars, s.Seat) {
			best = s
		}
	}
	return best
}
