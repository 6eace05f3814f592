package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/client/internal/limits"
)

// Each update is slow enough to be hedged. A lone one is spared a second request, so each of its five seats sends the certificate. Several
// for each update of a large job would fill a slow link, so only its last few may get more than one.
func TestHowManyCertificatesAnUpdateIsSent(t *testing.T) {
	const holders, job, lastFew = 5, 1000, limits.Bulk / 4
	for _, c := range []struct{ updates, least, most int }{{1, holders, holders}, {job, job, job + (holders-1)*lastFew}} {
		t.Run(fmt.Sprint(c.updates, " at once"), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, 600*ms)
				owner := d.connected()
				var writers sync.WaitGroup
				for i := range c.updates {
					prev := d.claim(fmt.Sprintf("name-%d.ark", i))
					update := must(must(client.DraftSet(prev, []byte("; new"))).Sign(d.genesis.ID(), prev, alice))
					writers.Go(func() {
						if _, err := owner.SaveAfter(t.Context(), prev, update); err != nil {
							t.Error(err)
						}
					})
				}
				writers.Wait()
				time.Sleep(time.Second)
				offers, sent := len(d.seen()), int(d.outcomes.Load())
				if offers < 2*c.updates || sent < c.least || sent > c.most {
					t.Errorf("%d offers have brought %d certificates, want %d to %d", offers, sent, c.least, c.most)
				}
			})
		})
	}
}
