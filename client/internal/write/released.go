package write

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Version 1 of a released name would lose, and be opened, and a lookup of that name alone would show it too. A server
// could then claim it first. So the name is read together with its neighbours, and so is its history.

// takeReleased claims the version after a release. It returns neither an outcome nor an error if the name is not
// released, or if the claim may not follow that release. The ordinary way then gets a certificate that says so.
func (cl *claim) takeReleased(ctx context.Context) (*Outcome, error) {
	release, err := conn.UnderOneRoster(ctx, cl.Pool, cl.findRelease)
	for attempt := 0; fault.RetryAfter(err) > 0 && cl.PauseAfter(ctx, attempt, err); attempt++ {
		release, err = conn.UnderOneRoster(ctx, cl.Pool, cl.findRelease)
	}
	if release == nil || err != nil {
		return nil, err
	}
	began := cl.Reconsider()
	signed, err := cl.signAfter(ctx, release)
	if err != nil {
		return nil, err
	}
	outcome, err := cl.saveOwn(ctx, release, signed)
	if _, unknown := errors.AsType[*fault.UnknownError](err); unknown || cl.Reconsider() == began {
		return outcome, err
	}
	return nil, nil // Retired keys may have passed an old release off as the newest version. See pursue.
}

// findRelease returns the name's newest version, if that is a release which the claim may follow. See mayFollow.
func (cl *claim) findRelease(ctx context.Context) (*record.Record, error) {
	releases, err := cl.reader.ReleasesAround(ctx, cl.wanted.Name)
	at := slices.IndexFunc(releases, func(r *record.Record) bool { return r.Name == cl.wanted.Name })
	switch {
	case err != nil || at < 0:
		return nil, err
	case releases[at].Version == cl.released:
		return releases[at], nil
	case cl.released != 0 || releases[at].Version > wire.MaxHistory:
		return nil, nil
	}
	// The others' histories are only asked for. Nobody can hold the claim up by giving its neighbours long ones.
	var walks sync.WaitGroup
	defer walks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := make(chan error, 1)
	wasMade := false
	for i, r := range releases {
		walks.Go(func() {
			if made, err := cl.wasMadeBefore(ctx, r); i == at {
				wasMade = made
				own <- err
			}
		})
	}
	if err := <-own; err != nil || wasMade {
		return nil, err
	}
	return releases[at], nil
}
