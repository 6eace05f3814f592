package read

import (
	"context"
	"time"

	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// datesTimeout is short, since dates only add to an answer that is complete without them.
const datesTimeout = 2 * time.Second

// Dates says when versions of a name were certified, to about a second, by the operators' agreed time. It is one server's word. A proof would
// take a whole page of the ledger for each version: see journal/dates-in-pages.md.
//
// A version has no date if it was imported, carried over by a rescue or certified before the registry kept time. Nor has it one for about its first second.
type Dates struct {
	Of map[uint64]time.Time // by version
	// Claimed is the date of the claim that the version asked for goes back to. Changed is that version's own, unless it is the claim. Each is zero if it is not known.
	Claimed, Changed time.Time
}

// Dates returns the dates of a version and of those before it.
func (rd *Reader) Dates(ctx context.Context, from record.Slot) (Dates, error) {
	ctx, cancel := context.WithTimeout(ctx, datesTimeout)
	defer cancel()
	m, err := fetchWhole(ctx, rd.readsOf(from.Name), datesTimeout, func(ctx context.Context, s *conn.Server) (*wire.Dates, error) {
		return conn.Exchange[*wire.Dates](ctx, s, func(id uint64) wire.Message { return &wire.GetDates{ID: id, Slot: from} })
	})
	if err != nil {
		return Dates{}, err
	}
	dates, claim := Dates{Of: map[uint64]time.Time{}}, uint64(1)
	for _, d := range m.Dates {
		if d.Time != 0 {
			dates.Of[d.Version] = time.UnixMilli(int64(d.Time)).UTC().Truncate(time.Second)
		}
		if d.Released && d.Version < from.Version {
			claim = max(claim, d.Version+1)
		}
	}
	if len(m.Dates) > 0 && m.Dates[0].Version+1 >= from.Version { // A server that is further behind may have missed a release.
		dates.Claimed = dates.Of[claim]
	}
	if claim != from.Version {
		dates.Changed = dates.Of[from.Version]
	}
	return dates, nil
}
