package httpapi

import (
	"context"
	"net/http"
	"strconv"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// datesCost is how many of a source's Lookups a request for dates counts as, and dateCost each date. A server charges the mirror for them,
// and all callers share that budget, so each pays several times as much.
const datesCost, dateCost = 128, 8

func (a *api) datesOf(ctx context.Context, from record.Slot) (client.Dates, error) {
	source := sourceOf(ctx)
	if paid := source.Lookups.Take(datesCost); !paid {
		return client.Dates{}, errTooMany
	}
	source.Lookups.Charge(dateCost * int(min(from.Version, client.DatedAtOnce)))
	return a.client.Dates(ctx, from)
}

// dates returns when a version and those before it were certified.
func (a *api) dates(r *http.Request) (any, error) {
	name, err := record.Readable(r.PathValue("name"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	version, err := strconv.ParseUint(r.PathValue("version"), 10, 53) // as codec.MaxUint64
	if err != nil || version == 0 {
		return nil, badRequest("a version is a number from 1 up")
	}
	dates, err := a.datesOf(r.Context(), record.Slot{Name: record.HashName(name), Version: version})
	return map[string]any{"certified_at": dates.Of}, err
}
