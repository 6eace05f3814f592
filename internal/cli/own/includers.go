package own

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/gateway/zone"
	"github.com/ark-registry/ark/record"
)

// includersPatience bounds the search for the names that include another. Nothing lists them, so the search reads the
// ledger, and a large one takes longer than anybody would wait. Only a test changes it.
var includersPatience = 20 * time.Second

// findIncluder returns a name whose $INCLUDE line leads to the present claim of another, or "". isWhole is false if some
// shard has not been read to its end, since it is down or too large.
func findIncluder(ctx context.Context, c *client.Client, of *record.Record) (includer string, isWhole bool) {
	ctx, cancel := context.WithTimeout(ctx, includersPatience)
	defer cancel()
	found, errs := make([][]string, c.Verifier().Shards()), make([]error, c.Verifier().Shards())
	var shards sync.WaitGroup
	for shard := range found {
		shards.Go(func() { found[shard], errs[shard] = includersIn(ctx, c, shard, of) })
	}
	shards.Wait()
	if all := slices.Concat(found...); len(all) > 0 {
		includer = slices.Min(all)
	}
	return includer, errors.Join(errs...) == nil
}

// includersIn returns those that it has found even if there is an error.
func includersIn(ctx context.Context, c *client.Client, shard int, of *record.Record) ([]string, error) {
	seen, tenure := map[string]bool{}, of.HeldUnder()
	_, err := c.AwaitCheckpoint(ctx, shard)
	for cursor, isLast := client.Cursor(""), false; err == nil && !isLast; isLast = cursor.CaughtUp() {
		var records []*record.Record
		records, cursor, err = c.ChangesIn(ctx, shard, cursor)
		for _, r := range records {
			if include, _ := zone.IncludeIn(r); include.Name == of.Name && (include.Pin.IsZero() || include.Pin == tenure) {
				seen[r.Name] = true
			} else {
				delete(seen, r.Name)
			}
		}
	}
	return slices.Collect(maps.Keys(seen)), err
}
