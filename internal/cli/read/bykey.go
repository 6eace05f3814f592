package read

import (
	"context"
	"errors"
	"fmt"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/cli/exit"
	"github.com/ark-registry/ark/record"
)

// defaultMaxGiven has room for a registrar's portfolio that has just changed hands, and still bounds what a stranger can make a key's
// holder wait for.
const defaultMaxGiven = 100_000

// A search is what mirrors' indexes have shown of some keys' names.
type search struct {
	records map[string]*record.Record
	signed  map[string]bool // by one of the keys
	indexView
}

// An indexView says how far a list can be taken for whole.
type indexView struct {
	Mirrors   int  `json:"mirrors"` // that gave their whole list, for the key and the shard where the fewest did
	MoreGiven bool `json:"more_given"`
}

// searchIndexes finds the names of some keys. After an error it still returns those that it has proven.
func searchIndexes(ctx context.Context, c *client.Client, keys []record.PublicKey, maxGiven int) (search, error) {
	s := search{records: map[string]*record.Record{}, signed: map[string]bool{}}
	for i, key := range keys {
		listing, err := c.NamesOf(ctx, key, maxGiven)
		for _, r := range listing.Signed {
			s.records[r.Name], s.signed[r.Name] = r, true
		}
		for _, r := range listing.Given {
			s.records[r.Name] = r
		}
		if i == 0 || listing.Mirrors < s.Mirrors {
			s.Mirrors = listing.Mirrors
		}
		s.MoreGiven = s.MoreGiven || listing.MoreGiven
		if err != nil {
			s.Mirrors = 0
			return s, err
		}
	}
	return s, nil
}

// holding describes a name that only an index has shown.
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

// explain tells the user what the search does not prove. If it has failed, the names that the home directory knows are still a result, as
// they are without --key. But an empty or broken-off list must not pass for an answer.
func (a *App) explain(s search, failure error, knownHere, maxGiven int) error {
	if failure != nil {
		why := fmt.Sprintf("the names of a key cannot be listed: %v", failure)
		if errors.Is(failure, client.ErrNoIndex) {
			why = "no mirror is known that lists the names of a key. Name one with --mirror"
		}
		if knownHere == 0 || len(s.records) > 0 {
			return exit.Errorf(exit.Unavailable, "%s", why)
		}
		a.Notef("warning: only the names that are known here are shown, since %s", why)
		return nil
	}
	source := "1 mirror's index"
	if s.Mirrors > 1 {
		source = fmt.Sprintf("the indexes of %d mirrors", s.Mirrors)
	}
	a.Notef("Searched %s. Each name is proven fresh, but a mirror can leave a name out, and learns of a new one a few seconds late.", source)
	if s.MoreGiven {
		a.Notef("More than %d names have been given to a key, and the rest of those are left out. Raise --max-given to see them.", maxGiven)
	}
	return nil
}
