package mirror

import (
	"time"

	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/keyindex"
)

const (
	// A request for a key's names counts as namesCost lookups, and as one more for every stepsPerLookup entries that it steps over.
	namesCost, stepsPerLookup = 32, 8
	// maxListing is how many such requests read a shard's index at once. They take none of the turns that lookups need.
	maxListing = 2
)

// A lister serves keys' names from one shard's index. It is nil in a mirror that keeps none.
type lister struct {
	service *Service
	index   *keyindex.Index
	turns   chan struct{} // holds a token for each request that reads the index
}

func newLister(s *Service, dir string) *lister {
	return &lister{s, keyindex.New(dir, s.Ledger, s.Log), make(chan struct{}, maxListing)}
}

// names serves a request for a page of a key's names.
func (l *lister) names(source *admit.Source, m *wire.GetNames) wire.Message {
	if l == nil {
		return refusal(m.ID, wire.NoIndex)
	}
	paid := source.Lookups.Take(namesCost)
	if !paid {
		return refusal(m.ID, wire.Overloaded)
	}
	// The reply does not say how old it is, so an index on an old disk, or at a mirror that is cut off, would pass for
	// a whole list. Refuse instead.
	if current, err := l.service.Standing(); err != nil || time.Since(current) > silentAfter {
		return refusal(m.ID, wire.NotReady)
	}
	l.turns <- struct{}{}
	defer func() { <-l.turns }()
	names, steps, err := l.index.Names(m.Key, m.Given, m.After, m.Limit)
	source.Lookups.Charge(steps / stepsPerLookup)
	if err != nil {
		return refusal(m.ID, wire.NotReady)
	}
	bytes := 0
	for _, name := range names {
		bytes += 1 + len(name)
	}
	source.Lookups.Charge(bytes / lookupBytes)
	return &wire.Names{ID: m.ID, Names: names}
}
