package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

func TestWasClaimedIsRightAndTellsNoServerTheName(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var asked sync.Map
		spy := func(_ transport.Conn, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.Ask:
				for _, hash := range m.Names {
					asked.Store(cert.PrefixOf(hash), true)
				}
			case *wire.Peek:
				asked.Store(cert.PrefixOf(m.Name), true)
			}
			return m
		}
		ctx, cluster, c := start(t, inproc.Options{Shards: 2, Mirrors: 1, Wrap: tapped(func(inproc.Server) tap { return tap{in: spy} })})
		if must(c.WasClaimed(ctx, "name-0")) {
			t.Error("a name is claimed in an empty registry")
		}

		// The first three share 12 bits of their hashes, so that one round cannot tell them apart. The third stays free.
		var names []string
		for i := 0; len(names) < 3; i++ {
			name := fmt.Sprintf("near-%d.ark", i)
			if hash := record.HashName(name); hash[0] == 0xa5 && hash[1]>>4 == 0x3 && hash.Shard(2) == 0 {
				names = append(names, name)
			}
		}
		for i := range 20 {
			names = append(names, fmt.Sprintf("name-%d.ark", i))
		}
		isClaimed := func(i int) bool { return i%3 != 2 }
		var claims sync.WaitGroup
		for i, name := range names {
			if isClaimed(i) {
				claims.Go(func() { must(c.Submit(ctx, claim(cluster, name, alice))) })
			}
		}
		claims.Wait()
		time.Sleep(5 * time.Second) // for a checkpoint

		asked.Clear()
		for i, name := range names {
			if claimed := must(c.WasClaimed(ctx, name)); claimed != isClaimed(i) {
				t.Errorf("%s: claimed is %t", name, claimed)
			}
			if _, told := asked.Load(cert.PrefixOf(record.HashName(name))); told {
				t.Errorf("a server was told the hash of %s", name)
			}
		}
		must(c.Lookup(ctx, names[2]))
		if _, told := asked.Load(cert.PrefixOf(record.HashName(names[2]))); !told {
			t.Error("the spy does not see even an ordinary lookup")
		}
	})
}

func TestWasClaimedMissesNoSavedClaimAndEndsInAnIdleRegistry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		_, cluster, c := start(t, inproc.Options{Mirrors: 1})
		for i := range 5 {
			name := fmt.Sprintf("name-%d.ark", i)
			time.Sleep(time.Duration(i) * 3100 * time.Millisecond)
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if must(c.WasClaimed(ctx, name)) {
				t.Errorf("%s is claimed too soon", name)
			}
			t.Logf("the answer for a free name took %v", time.Since(began))
			if must(c.Submit(ctx, claim(cluster, name, alice))); !must(c.WasClaimed(ctx, name)) {
				t.Errorf("the claim of %s is missed", name)
			}
		}
	})
}
