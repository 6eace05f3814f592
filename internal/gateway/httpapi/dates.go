package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

const (
	// datesCost is how many of a source's Lookups a request for dates costs, and dateCost is added for each version
	// that it may read. A server charges the mirror for them, and all callers share that budget, so each caller pays
	// several times as much.
	datesCost, dateCost = 128, 16
	// datedAtOnce is how many versions one request dates, if their pages can be read within datesPatience.
	datedAtOnce, datesPatience = 256, 2 * time.Second
)

func payForDates(ctx context.Context, from record.Slot) error {
	source := sourceOf(ctx)
	if paid := source.Lookups.Take(datesCost); !paid {
		return errTooMany
	}
	source.Lookups.Charge(dateCost * int(min(from.Version, datedAtOnce)))
	return nil
}

func (a *api) datesOf(ctx context.Context, of record.Slot) (client.Dates, error) {
	if err := payForDates(ctx, of); err != nil {
		return client.Dates{}, err
	}
	return a.client.Dates(ctx, of)
}

// dates returns when a version and those before it were certified.
func (a *api) dates(r *http.Request) (any, error) {
	name, err := record.Readable(r.PathValue("name"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	version, err := strconv.ParseUint(r.PathValue("version"), 10, 53) // 53 bits, the limit of codec.MaxUint64
	if err != nil || version == 0 {
		return nil, badRequest("a version is a number from 1 up")
	}
	from := record.Slot{Name: record.HashName(name), Version: version}
	if err := payForDates(r.Context(), from); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), datesPatience)
	defer cancel()
	dates, err := a.client.VersionDates(ctx, from, datedAtOnce)
	if len(dates) == 0 && err != nil {
		return nil, err
	}
	return map[string]any{"certified_at": dates}, nil
}
