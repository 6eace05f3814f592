package httpapi

import (
	"context"
	"net/http"

	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// billedArchive is the registry for following an $INCLUDE line. The caller pays for the included name's history as if it had asked for that.
type billedArchive struct {
	parsedLookups
	api *api
}

func (b billedArchive) Versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error) {
	return b.api.versions(ctx, name, version, digest)
}

type recordsView struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	zone.View
}

// records returns what a DNS gateway serves for a name, for a caller that has no parser of zone files.
func (a *api) records(r *http.Request) (any, error) {
	name, err := record.Readable(r.PathValue("name"))
	if err != nil {
		return nil, badRequest("%v", err)
	} else if name == record.RosterName {
		return nil, badRequest("the roster has no DNS records")
	}
	found, served, err := a.reader.Find(r.Context(), name)
	if err != nil {
		return nil, err
	} else if found.Record.Free() {
		return nil, problem{http.StatusNotFound, name + " is proven to have no owner"}
	}
	return recordsView{name, found.Record.Version, served.View()}, nil
}
