package dns

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
)

func TestTheCacheGivesNoAnswerThatWasNeverTrue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiveRig(t)
		r.server = must(newServer(Config{Client: r.all, Key: newKey(t), MaxTTL: DefaultMaxTTL, CacheFor: time.Hour}))
		go r.server.runWorker(t.Context())
		save := func(name, data string) { r.save(record.Format2, name, data) }
		save("plan.ark", "; none yet")
		save("early.ark", "$INCLUDE plan.ark 1")
		r.ask(local, "early.ark.")
		r.ask(local, "host.ark.")
		save("plan.ark", "www A 192.0.2.1")
		save("site.ark", "$INCLUDE plan.ark 2")
		r.expectAddress("www.site.ark.", "192.0.2.1")
		save("host.ark", "ns A 192.0.2.53")
		save("shop.ark", "@ A 192.0.2.2\nsub NS ns.host.ark.")
		r.expectAddress("shop.ark.", "192.0.2.2")

		// The cached version's server lapses only after the name has left it.
		save("shop.ark", "sub NS ns.example.")
		save("host.ark", "")
		r.expect("sub.shop.ark.", "NOERROR | | sub.shop.ark. 60 NS ns.example.")

		before := r.all.lookups.Load()
		if r.expectAddress("www.site.ark.", "192.0.2.1"); r.all.lookups.Load() != before {
			t.Error("a name with a manager is not cached")
		}
	})
}

func TestALapsedDelegationHidesNoWildcard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newLiveRig(t)
		r.save(record.Format2, "acme.ark", "ns A 192.0.2.53")
		r.save(record.Format2, "shop.ark", "* A 192.0.2.1\n_acme-challenge.www NS ns.acme.ark.")
		r.expect("a.www.shop.ark.", "NXDOMAIN aa | | SOA")
		r.save(record.Format2, "acme.ark", "")
		r.expectAddress("www.shop.ark.", "192.0.2.1")
		r.expectAddress("a.www.shop.ark.", "192.0.2.1")
	})
}

// A farAway is a registry whose lookups each take a third of a second more.
type farAway struct{ Registry }

func (d farAway) LookupAsync(name string, deadline time.Time, done func(*client.Result, error)) {
	time.AfterFunc(time.Second/3, func() { d.Registry.LookupAsync(name, deadline, done) })
}

func TestTheNamesOfADelegationsServersAreLookedUpSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, data := newLiveRig(t), ""
		for i := range 13 {
			r.save(record.Format2, fmt.Sprintf("host%d.ark", i), "ns A 192.0.2.53")
			data += fmt.Sprintf("@ NS ns.host%d.ark.\n", i)
		}
		r.save(record.Format2, "shop.ark", data)
		r.server = must(newServer(Config{Client: farAway{r.remote}, Key: newKey(t), MaxTTL: DefaultMaxTTL}))
		go r.server.runWorker(t.Context())
		if reply := r.ask(local, "www.shop.ark."); len(reply.Ns) != 13 {
			t.Errorf("got %s", summary(reply))
		}
	})
}
