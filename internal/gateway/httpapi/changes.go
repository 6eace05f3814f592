package httpapi

import (
	"errors"
	"net/http"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// maxFeedShards is how many pages of the feed of changes are fetched from shards at once. Each has about a megabyte.
const maxFeedShards = 32

type changesView struct {
	Records  []*recordView `json:"records"`
	Cursor   client.Cursor `json:"cursor"`
	CaughtUp bool          `json:"caught_up"`
}

// changes returns a page of the feed of all changes. The caller pays for a page of history from each shard.
func (a *api) changes(r *http.Request) (any, error) {
	view := changesView{Records: []*recordView{}, Cursor: client.Cursor(r.URL.Query().Get("after"))}
	records, err := readPages(r.Context(), a.feeds, a.client.Verifier().Shards(), func() (records []*record.Record, err error) {
		if view.Cursor == "now" {
			view.Cursor, err = a.client.CursorNow(r.Context())
		} else {
			records, view.Cursor, err = a.client.Changes(r.Context(), view.Cursor)
		}
		return records, err
	})
	if errors.Is(err, client.ErrCursorLost) {
		return nil, problem{http.StatusGone, err.Error()}
	} else if err != nil {
		return nil, err
	}
	for _, each := range records {
		view.Records = append(view.Records, viewRecord(each))
	}
	view.CaughtUp = view.Cursor.CaughtUp()
	return view, nil
}
