package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// An eavesdropper notes every name's hash that any server of a registry is sent.
type eavesdropper struct {
	mu   sync.Mutex
	told map[record.NameHash]bool
}

func (e *eavesdropper) options() inproc.Options {
	e.take()
	spy := func(_ transport.Conn, m wire.Message) wire.Message {
		var hashes []record.NameHash
		switch m := m.(type) {
		case *wire.Ask:
			hashes = m.Names
		case *wire.Peek:
			hashes = append(hashes, m.Name)
		case *wire.GetHistory:
			hashes = append(hashes, m.Slot.Name)
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		for _, hash := range hashes {
			e.told[hash] = true
		}
		return m
	}
	return inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: spy} })}
}

// take returns those of some names that have been sent since it was last called.
func (e *eavesdropper) take(names ...string) map[string]bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	sent := map[string]bool{}
	for _, name := range names {
		if e.told[record.HashName(name)] {
			sent[name] = true
		}
	}
	e.told = map[record.NameHash]bool{}
	return sent
}

func TestALookupShowsNoServerANameThatWasNeverClaimed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var servers eavesdropper
		ctx, cluster, _ := start(t, servers.options())
		c, found := cluster.PlainClient(client.Config{}), make(chan *client.Result, 1)
		// Each call reports whether it has found the name.
		calls := map[string]func(name string) bool{
			"Lookup":      func(name string) bool { return must(c.Lookup(ctx, name)).Record != nil },
			"LookupStale": func(name string) bool { return must(c.LookupStale(ctx, name)).Record != nil },
			"History":     func(name string) bool { return len(must(c.History(ctx, name))) > 0 },
			"LookupAll": func(name string) bool {
				records, errs := c.LookupAll(ctx, []string{name}, 0)
				return must(records[0], errs[0]) != nil
			},
			"LookupAsync": func(name string) bool {
				c.LookupAsync(name, time.Time{}, func(r *client.Result, err error) { found <- must(r, err) })
				return (<-found).Record != nil
			},
			"Certificate": func(name string) bool {
				_, err := c.Certificate(ctx, name, 1)
				return !errors.Is(err, client.ErrNotCertified)
			},
			"Prove": func(name string) bool {
				_, _, err := c.Prove(ctx, name, [16]byte{1})
				return !errors.Is(err, client.ErrWouldReveal)
			},
		}
		for call, finds := range calls {
			name := strings.ToLower(call) + ".ark"
			if finds(name) || len(servers.take(name)) > 0 {
				t.Errorf("%s has found a free name, or has told a server its hash", call)
			}
			must(cluster.Client().Claim(ctx, name, sole(alice), nil, alice))
			if call == "LookupStale" {
				time.Sleep(5 * time.Second) // for a checkpoint
			}
			if !finds(name) {
				t.Errorf("%s misses a name that has just been claimed", call)
			}
		}
	})
}

// A program that has not chosen to reveal names must not be refused for what hiding them costs.
func TestACrowdOfHidingLookupsSharesItsBranches(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var fetches atomic.Int64
		count := func(_ transport.Conn, m wire.Message) wire.Message {
			if _, isFetch := m.(*wire.GetLeaves); isFetch {
				fetches.Add(1)
			}
			return m
		}
		ctx, cluster, owner := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: count} })})
		const claimed, asked = 600, 3000
		each := func(names int, do func(n int, name string)) {
			var all sync.WaitGroup
			for n := range names {
				all.Go(func() { do(n, fmt.Sprintf("n%d.ark", n)) })
			}
			all.Wait()
		}
		each(claimed, func(_ int, name string) { must(owner.Save(ctx, claim(cluster, name, alice))) })
		c := cluster.PlainClient(client.Config{})
		each(asked, func(n int, name string) {
			if found, err := c.Lookup(ctx, name); err != nil || found.Record.Held() != (n < claimed) {
				t.Errorf("%s: %v, %v", name, found, err)
			}
		})
		if fetches.Load() > 100 {
			t.Errorf("%d lookups have made %d requests for branches", asked, fetches.Load())
		}
	})
}

// The neighbours' records take ten seconds to cross the link.
func TestAnEditedNameAmongLargeNeighboursIsCheckedOverASlowLink(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, owner := start(t, inproc.Options{})
		var writes sync.WaitGroup
		for n := range 80 {
			writes.Go(func() {
				first := must(owner.Save(ctx, claim(cluster, fmt.Sprintf("n%d.ark", n), alice))).Certified.Record
				must(owner.Set(ctx, first, make([]byte, record.MaxData), alice))
			})
		}
		writes.Wait()
		time.Sleep(5 * time.Second) // for a checkpoint
		reader := cluster.ClientWith(client.Config{Dial: overSlowLink(cluster, 256)})
		if free, errs := reader.Available(within(t, time.Minute), []string{"n1.ark"}); free[0] || errs[0] != nil {
			t.Errorf("it is called free: %v, with the error %v", free[0], errs[0])
		}
	})
}

func TestAskingWhetherAReleasedNameIsAvailableShowsItToNoServer(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var servers eavesdropper
		ctx, cluster, owner := start(t, servers.options())
		isFree := map[string]bool{"a.ark": true, "b.ark": true, "c.ark": false, "d.ark": false}
		for name, free := range isFree {
			if first := must(owner.Save(ctx, claim(cluster, name, alice))).Certified.Record; free {
				must(owner.Release(ctx, first, alice))
			} else {
				must(owner.Set(ctx, first, []byte("edited"), alice))
			}
		}
		time.Sleep(5 * time.Second) // for a checkpoint
		servers.take()
		expect := func(name string, free bool) {
			sent := servers.take("a.ark", "b.ark", "c.ark", "d.ark")
			if free != isFree[name] || len(sent) != len(isFree) {
				t.Errorf("%s is called free: %v, and servers can tell that it asked for one of %v", name, free, sent)
			}
		}
		for name := range isFree {
			free, errs := cluster.Client().Available(ctx, []string{name})
			expect(name, must(free[0], errs[0]))
		}
	})
}

func TestAnOldDraftForAReleasedNameIsToldWhyItIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		first := must(c.Save(ctx, claim(cluster, "a.ark", alice))).Certified.Record
		release := must(c.Save(ctx, must(must(client.DraftRelease(first)).Sign(cluster.Genesis.ID(), first, alice)))).Certified.Record
		old := record.After("a.ark", release, record.Format1)
		old.Owner = sole(bob)
		_, err := c.SaveAfter(ctx, release, must(old.Sign(cluster.Genesis.ID(), release, bob)))
		wantRefused(t, err, roster.ErrOldClaim)
	})
}
