package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// Far more updates wait than the seats have places for. Neither refusals nor retries may leave the shared rate unused, or spend it on repetitions.
func TestABacklogOfUpdatesDrainsAsFastAsTheSharedRateAllows(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const perLane, lanesInSharedRate, shards, seconds = 10, 3, 2, 10
		rules := roster.DefaultRules()
		rules.UpdateBytes = perLane * seal.SignatureCost
		ctx, cluster, c := start(t, inproc.Options{Shards: shards, Rules: &rules})
		claims := make([]*record.Record, perLane*lanesInSharedRate*shards*seconds)
		var writes sync.WaitGroup
		for i := range claims {
			claims[i] = claim(cluster, fmt.Sprintf("n%d.ark", i), alice)
			writes.Go(func() { must(c.Save(ctx, claims[i])) })
		}
		writes.Wait()

		began := time.Now()
		for _, from := range claims {
			writes.Go(func() { must(c.Set(ctx, from, []byte("a"), alice)) })
		}
		if writes.Wait(); time.Since(began) > seconds*time.Second*3/2 {
			t.Errorf("what the shared rate carries in %d s took %v", seconds, time.Since(began))
		}
	})
}
