package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

// pageNames is how many names of a key one request takes from the index. Each is looked up, and may need a page of its history.
const pageNames = 100

type heldView struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
	Signed  bool   `json:"signed"`
}

type keysNamesView struct {
	Names []heldView `json:"names"`
	Next  string     `json:"next,omitempty"`
}

// namesOfKey returns a page of the names that a key has signed for, or of those that it has been given. The caller pays
// for each name as for a lookup.
func (a *api) namesOfKey(r *http.Request) (any, error) {
	key, err := record.ParsePublicKey(r.PathValue("key"))
	if err != nil {
		return nil, badRequest("%v", err)
	}
	query, given := r.URL.Query(), false
	if query.Has("given") {
		if given, err = strconv.ParseBool(query.Get("given")); err != nil {
			return nil, badRequest("given must be true or false")
		}
	}
	after := query.Get("after")
	if after != "" {
		if after, err = record.Readable(after); err != nil {
			return nil, badRequest("after: %v", err)
		}
	}
	var next string
	listing, err := readPages(r.Context(), a.histories, 1, func() (listing *client.Listing, err error) {
		listing, next, err = a.client.PageOfNames(r.Context(), key, given, after, pageNames)
		return listing, err
	})
	if errors.Is(err, client.ErrNoIndex) {
		return nil, problem{http.StatusNotImplemented, client.ErrNoIndex.Error()}
	} else if err != nil {
		return nil, err
	}
	view, work := keysNamesView{Names: []heldView{}}, 0
	for i, held := range slices.Concat(listing.Signed, listing.Given) {
		view.Names = append(view.Names, heldView{held.Name, held.Version, i < len(listing.Signed)})
		work += requestCost + len(held.Bytes())/replyBytes
	}
	slices.SortFunc(view.Names, func(a, b heldView) int { return strings.Compare(a.Name, b.Name) })
	if next != "" {
		view.Next = fmt.Sprintf("/v1/keys/%s/names?given=%t&after=%s", key.Checksummed(), given, url.QueryEscape(next))
		work = max(work, pageNames*requestCost)
	}
	sourceOf(r.Context()).Requests.Charge(work)
	return view, nil
}
