package read

import (
	"context"
	"errors"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/internal/cli/shell"
	"github.com/ark-registry/ark/record"
)

// defaultMaxGiven bounds the names that are listed although others gave them to the key without its signature. It has
// room for a registrar's portfolio that has just changed hands, and still limits how long a stranger can make a key's
// holder wait.
const defaultMaxGiven = 100_000

// A search is what the ledger, or mirrors' indexes, have shown of some keys' names.
type search struct {
	records map[string]*record.Record
	signed  map[string]bool // by one of the keys
	indexView
}

// An indexView says how far a list can be taken for whole.
type indexView struct {
	Complete  bool `json:"complete"` // it is proven that no name is left out
	Mirrors   int  `json:"mirrors"`  // that gave their whole index, for the key and the shard where the fewest did
	MoreGiven bool `json:"more_given"`
}

func newSearch() search {
	return search{records: map[string]*record.Record{}, signed: map[string]bool{}}
}

func (s *search) add(listing *client.Listing) {
	for _, r := range listing.Signed {
		s.records[r.Name], s.signed[r.Name] = r, true
	}
	for _, r := range listing.Given {
		s.records[r.Name] = r
	}
	s.MoreGiven = s.MoreGiven || listing.MoreGiven
}

// searchIndexes finds the names of some keys. After an error it still returns those that it has proven.
func (a *App) searchIndexes(
	ctx context.Context, c *client.Client, keys []record.PublicKey, maxGiven int,
) (search, error) {
	s := newSearch()
	for i, key := range keys {
		listing, err := c.NamesOf(ctx, key, maxGiven)
		if s.add(listing); i == 0 || listing.Mirrors < s.Mirrors {
			s.Mirrors = listing.Mirrors
		}
		if err == nil {
			continue
		}
		if s.Mirrors = 0; errors.Is(err, client.ErrNoIndex) {
			return s, exit.Errorf(exit.Unavailable,
				"no mirror is known that lists the names of a key. Name one with --mirror, or leave out --quick")
		}
		return s, exit.Errorf(exit.Unavailable, "the names of a key cannot be listed: %v", err)
	}
	a.Notef("Searched the index of %s. Each name is proven fresh, but a mirror can leave a name out, "+
		"and learns of a new one a few seconds late.", shell.Counted(s.Mirrors, "mirror"))
	return s, nil
}

// holding describes a name that only a search has shown.
func (s search) holding(name string, keys keySet) holding {
	h := holdingOf(name, s.records[name], keys)
	if !s.signed[name] {
		const given = "your key has not signed for it"
		if h.State = "given"; h.Comment == "" {
			h.Comment = given
		} else {
			h.Comment = given + ", and " + h.Comment
		}
	}
	return h
}

// checkGiven tells the user if some names that were given to the key are left out. That is an error, unless the user
// chose the limit.
func (a *App) checkGiven(s search, f listFlags) error {
	if !s.MoreGiven {
		return nil
	}
	const leftOut = "More than %d names have been given to a key, and the rest of those are left out. " +
		"Raise --max-given to see them."
	if !f.hasChosenMax {
		return exit.Errorf(exit.Error, leftOut, f.maxGiven)
	}
	a.Notef(leftOut, f.maxGiven)
	return nil
}
