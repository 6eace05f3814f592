package mirror

import (
	"testing"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger/ledgertest"
)

func TestADateIsChargedForThePageThatItHashes(t *testing.T) {
	const names, size = 50, 4000
	g, fs := ledgertest.New(t, 1), faultfs.NewMemory()
	l, claims := g.Open(fs), g.Claims(0, names, size)
	g.Commit(l, claims...)
	s, request := NewService(ServiceConfig{Verifier: g.Verifier, Ledger: l, FS: fs}), &wire.GetDates{Slot: claims[0].Slot()}
	_, first := s.dates(request)
	if _, cached := s.dates(request); first-cached < names*size/hashedBytes {
		t.Errorf("a date costs %d lookups, and %d once it is cached", first, cached)
	}
}
