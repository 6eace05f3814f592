package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/ark-registry/ark/record"
)

const (
	// A page of history ends at so many versions, or with the record that takes it past so many bytes.
	pageVersions, pageBytes = 100, 128 << 10
	// maxHistories is how many pages are fetched at once.
	maxHistories = 256
)

type pageView struct {
	Records []*recordView `json:"records"`
	Older   string        `json:"older,omitempty"`
}

type historyView struct {
	Lookup lookupView `json:"lookup"`
	pageView
}

// history returns a lookup, and the first page of the versions that it proves.
func (a *api) history(r *http.Request) (any, error) {
	lookup, newest, err := a.find(r)
	if err != nil {
		return nil, err
	}
	var records []*record.Record
	if newest != nil {
		records = append(records, newest)
	}
	if newest != nil && newest.Version > 1 {
		older, err := a.versions(r.Context(), newest.Name, newest.Version-1, newest.Prev)
		if err != nil {
			return nil, err
		}
		records = append(records, older...)
	}
	return historyView{lookup, viewPage(records)}, nil
}

// olderHistory returns the page that begins with the record of a version and a digest.
func (a *api) olderHistory(r *http.Request) (any, error) {
	name, err := record.Readable(r.PathValue("name"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	var digest record.Digest
	digestErr := digest.UnmarshalText([]byte(r.PathValue("digest")))
	version, err := strconv.ParseUint(r.PathValue("version"), 10, 53) // 53 bits, the limit of codec.MaxUint64
	if err != nil || version == 0 || digestErr != nil {
		return nil, badRequest("use the path that the page before gives as older")
	}
	records, err := a.versions(r.Context(), name, version, digest)
	if err != nil {
		return nil, err
	}
	return viewPage(records), nil
}

func (a *api) versions(ctx context.Context, name string, version uint64, digest record.Digest) ([]*record.Record, error) {
	return readPages(ctx, a.histories, 1, func() ([]*record.Record, error) { return a.client.Versions(ctx, name, version, digest) })
}

// readPages runs read, which fetches at most so many pages of history. First it charges the caller for them, and waits
// for a place in the queue.
func readPages[T any](ctx context.Context, histories *queue, pages int, read func() (T, error)) (none T, _ error) {
	if err := sourceOf(ctx).Bytes.WaitFor(ctx, pages*pageCost); err != nil {
		return none, errTooMany
	}
	return inTurn(ctx, histories, read)
}

func viewPage(records []*record.Record) pageView {
	page, bytes := pageView{Records: []*recordView{}}, 0
	for _, r := range records {
		if len(page.Records) == pageVersions || bytes >= pageBytes {
			break
		}
		page.Records, page.Older = append(page.Records, viewRecord(r)), ""
		bytes += len(r.Bytes())
		if r.Version > 1 {
			page.Older = fmt.Sprintf("/v1/names/%s/history/%d/%s", r.Name, r.Version-1, r.Prev)
		}
	}
	return page
}
