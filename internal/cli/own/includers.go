package own

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// includersPatience bounds the search for the names that include another. Nothing lists them, so the search reads the
// ledger, and a large one takes longer than anybody would wait. Only a test changes it.
var includersPatience = 15 * time.Second

// findIncluder returns a name whose $INCLUDE line leads to the present claim of another, or "". isWhole is false if the
// search has run out of time before the end of the ledger.
func (a *App) findIncluder(ctx context.Context, c *client.Client, of *record.Record) (includer string, isWhole bool, _ error) {
	name, tenure := of.Name, of.HeldUnder()
	brief, cancel := context.WithTimeout(ctx, a.Timeout)
	defer cancel()
	if err := c.AwaitCheckpoints(brief); err != nil {
		return "", false, errUnread(fmt.Errorf("the names that include %s cannot be found: %w", name, err))
	}
	reading, cancel := context.WithTimeout(ctx, includersPatience)
	defer cancel()
	seen := map[string]bool{}
	for cursor := client.Cursor(""); !isWhole; isWhole = cursor.CaughtUp() {
		records, next, err := c.Changes(reading, cursor)
		if err != nil && reading.Err() != nil {
			break
		} else if err != nil {
			return "", false, errUnread(fmt.Errorf("the names that include %s cannot be found: %w", name, err))
		}
		for _, r := range records {
			if include, _ := zone.IncludeIn(r); include.Name == name && (include.Pin.IsZero() || include.Pin == tenure) {
				seen[r.Name] = true
			} else {
				delete(seen, r.Name)
			}
		}
		cursor = next
	}
	if len(seen) > 0 {
		includer = slices.Min(slices.Collect(maps.Keys(seen)))
	}
	return includer, isWhole, nil
}
