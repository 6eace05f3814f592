package updates

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ark-registry/ark/internal/lab/faultfs"
)

// Each update that waits for its time of signing keeps its unpacked message in memory.
func TestAnUpdateThatIsHeldBackNeedsAPlace(t *testing.T) {
	const want = maxWaiting
	for _, host := range []string{"_acme-challenge.a.ark.", "forbidden.a.ark."} {
		synctest.Test(t, func(t *testing.T) {
			secrets := must(ParseSecrets(testSecrets))
			s := must(New(Config{Names: []string{"a.ark"}, Secrets: secrets, Dir: faultfs.NewMemory(), Metrics: prometheus.NewRegistry()}))
			ctx, cancel := context.WithCancel(t.Context())
			var updates sync.WaitGroup
			var held atomic.Int32
			for i := range 3 * maxWaiting {
				m := new(dns.Msg)
				must(0, m.Unpack(signedAt(adding(fmt.Sprint(host, " 5 TXT ", i)), "acme", time.Now().Add(maxLead))))
				held.Add(1)
				updates.Go(func() {
					defer held.Add(-1)
					s.updateOnce(ctx, secrets["acme."], m, "")
				})
			}
			synctest.Wait()
			if got := int(held.Load()); got != want {
				t.Errorf("%d updates of %s are held, want %d", got, host, want)
			}
			if s.queues["a.ark"].hasWorker || !s.waiting[secrets["all."]].TryAcquire(maxWaiting) {
				t.Error("they keep other secrets' updates from the name")
			}
			cancel()
			updates.Wait()
		})
	}
}
