package primary

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ark-registry/ark/internal/gateway/dnstest"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/record"
)

// The second change is large enough to make the third wait, and then no page is added that could carry it.
func TestAManagersChangesReachRealSecondariesByIncrements(t *testing.T) {
	dnstest.Isolated(t, func(t *testing.T) {
		cluster, key := inproc.Start(t, inproc.Options{Shards: 2}), record.GenerateKey()
		c, cfg := cluster.Client(), local(t, cluster, addr)
		claim := func(name, data string) *record.Record {
			return must(c.Claim(t.Context(), name, record.Sole(key.Public()), []byte(data), key)).Certified.Record
		}
		plan, customers := claim("plan", "@ TXT first"), make([]*record.Record, 20)
		var claims sync.WaitGroup
		for i := range customers {
			claims.Go(func() { customers[i] = claim(fmt.Sprint("c", i), "$INCLUDE plan.ark 1") })
		}
		claims.Wait()
		await := func(others ...*record.Record) {
			for _, r := range customers {
				others = append(others, &record.Record{Content: record.Content{Name: r.Name, Data: plan.Data}})
			}
			awaitSecondaries(t, cfg.Top, append(others, plan)...)
		}
		cfg.Secondaries = realAddresses()
		p, _ := run(t, cfg)
		startSecondaries(t)
		await()
		full := p.full.Load()
		var large []byte
		for i := range 100 {
			large = fmt.Appendf(large, "h%d A 192.0.2.1\n", i)
		}
		plan = must(c.Set(t.Context(), plan, large, key)).Certified.Record
		await()
		plan = must(c.Release(t.Context(), plan, key)).Certified.Record
		await(claim("a", "@ TXT a"), claim("b", "@ TXT b"), claim("c", "@ TXT c"), claim("d", "@ TXT d"))
		if p.full.Load() > full {
			t.Error("a secondary fell back on a full transfer")
		}
		t.Logf("the editions were %v", p.published())
	})
}
