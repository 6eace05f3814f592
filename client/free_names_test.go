package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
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
	knownbug.Expect(t, "lookup-shows-a-free-name", "a server was told the hash")
	simulate(t, func(t *testing.T) {
		var servers eavesdropper
		ctx, _, c := start(t, servers.options())
		if must(c.Lookup(ctx, "a.ark")); len(servers.take("a.ark")) > 0 {
			t.Error("a server was told the hash of a free name")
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

func TestAPlainClaimOfAReleasedNameDoesNotSingleItOut(t *testing.T) {
	knownbug.Expect(t, "claim-shows-a-released-name", "the released name was looked up alone")
	simulate(t, func(t *testing.T) {
		var servers eavesdropper
		ctx, cluster, owner := start(t, servers.options())
		must(owner.Release(ctx, must(owner.Save(ctx, claim(cluster, "a.ark", alice))).Certified.Record, alice))
		must(owner.Set(ctx, must(owner.Save(ctx, claim(cluster, "b.ark", alice))).Certified.Record, []byte("edited"), alice))
		time.Sleep(5 * time.Second) // for a checkpoint
		servers.take()
		must(cluster.Client().Claim(ctx, "a.ark", sole(bob), nil, bob))
		if sent := servers.take("a.ark", "b.ark"); sent["a.ark"] && !sent["b.ark"] {
			t.Error("the released name was looked up alone")
		}
	})
}
