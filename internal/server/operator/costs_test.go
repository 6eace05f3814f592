package operator_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// behindRelays starts a cluster that trusts no address, and whose seat 0 has a relay.
func behindRelays(t *testing.T, limits admit.Limits) *inproc.Cluster {
	return inproc.StartSimulated(t, inproc.Options{Limits: &limits, Mirrors: 1, Certified: true, Relays: true})
}

// writeHistory gives a name so many versions, each with so much data, and waits until they are in the ledger.
func writeHistory(t *testing.T, c *inproc.Cluster, name string, versions, size int) {
	key, owner := record.GenerateKey(), c.Client()
	outcome, err := owner.Claim(t.Context(), name, record.Sole(key.Public()), make([]byte, size), key)
	for version := 2; err == nil && version <= versions; version++ {
		outcome, err = owner.Set(t.Context(), outcome.Certified.Record, fmt.Appendf(nil, "%*d", size, version), key)
	}
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(3 * time.Second)
}

// pester sends seat 0 one request after another from an address until ctx ends, and returns the replies that are no refusals.
func pester(ctx context.Context, c *inproc.Cluster, host byte, request wire.Message) (served []wire.Message) {
	o := c.Genesis.Roster.Operators[0]
	conn, err := transport.Dialer{Registry: c.Genesis.ID(), TCP: c.DialFrom(host), Limits: transport.Generous}.Dial(ctx, o.Addrs[0], 0, o.Key)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	for {
		conn.Send(request)
		reply, err := conn.Recv()
		if err != nil {
			return served
		}
		if _, refused := reply.(*wire.Refusal); !refused {
			served = append(served, reply)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func lasting(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func askFor(name string, times int) *wire.Ask {
	return &wire.Ask{Ask: cert.Ask{Names: slices.Repeat([]record.NameHash{record.HashName(name)}, times)}}
}

func TestAMobOfLookupsDoesNotCrowdOutHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := behindRelays(t, admit.Default())
		writeHistory(t, c, "deep", 200, 8)
		var mob sync.WaitGroup
		defer mob.Wait()
		for host := range byte(40) {
			mob.Go(func() { pester(lasting(t, 3*time.Second), c, 10+host, askFor("deep.ark", 16)) })
		}
		time.Sleep(2 * time.Second)
		history := &wire.GetHistory{Slot: record.Slot{Name: record.HashName("deep.ark"), Version: 200}}
		if served := pester(lasting(t, time.Second/2), c, 2, history); len(served) == 0 {
			t.Error("no page was served")
		}
	})
}

func TestAnOperatorServesAMobOfHistoriesInTurnAndWithinItsCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const versions, sources, seconds = 100, 20, 2
		c := behindRelays(t, admit.Default())
		writeHistory(t, c, "deep", versions, 8)
		history := &wire.GetHistory{Slot: record.Slot{Name: record.HashName("deep.ark"), Version: 1}}
		var mob sync.WaitGroup
		pages := make([]int, sources)
		for i := range pages {
			mob.Go(func() { pages[i] = len(pester(lasting(t, seconds*time.Second), c, byte(10+i), history)) })
		}
		mob.Wait()
		const capacity = 5000 // lookups a second
		if least, most := slices.Min(pages), slices.Max(pages); least == 0 || most > 2*least || least*sources*versions > (1+seconds)*capacity {
			t.Errorf("the sources were served %v pages, each of which reads %d records", pages, versions)
		}
	})
}

func TestALookupOfALargeRecordCountsAsSeveral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := admit.Default()
		limits.Lookups = 1000
		c := inproc.StartSimulated(t, inproc.Options{Limits: &limits})
		writeHistory(t, c, "small", 1, 8)
		writeHistory(t, c, "large", 1, record.MaxData)
		small := len(pester(lasting(t, time.Second), c, 2, askFor("small.ark", 50)))
		large := len(pester(lasting(t, time.Second), c, 3, askFor("large.ark", 50)))
		if large == 0 || large > small/3 {
			t.Errorf("one budget bought %d asks for a small record, and %d for one of 4 KiB", small, large)
		}
	})
}

func TestStrangersWhoAskForPagesCannotFillTheLinkOfASeatWithRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 4
		limits := admit.Default()
		limits.CatchUpBytes = 4 << 20
		c := behindRelays(t, limits)
		writeHistory(t, c, "long", 50, record.MaxData)
		pages, bytes := c.Client().Status(t.Context())[0].Checkpoint.Pages, 0
		for _, reply := range pester(lasting(t, seconds*time.Second), c, 2, &wire.GetPages{Count: pages, Size: pages}) {
			for _, page := range reply.(*wire.Pages).Pages {
				bytes += len(page)
			}
		}
		if bytes == 0 || bytes > seconds*int(limits.CatchUpBytes)/4 {
			t.Errorf("a stranger drew %d kB in %d s", bytes/1000, seconds)
		}
	})
}
