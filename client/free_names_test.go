package client_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// listeningFor describes a registry whose servers set told when one of them is sent enough of a name's hash to guess the name.
func listeningFor(name string, told *atomic.Bool) inproc.Options {
	matches := func(hash record.NameHash) bool { return cert.PrefixOf(hash) == cert.PrefixOf(record.HashName(name)) }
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
		if slices.ContainsFunc(hashes, matches) {
			told.Store(true)
		}
		return m
	}
	return inproc.Options{Wrap: tapped(func(inproc.Server) tap { return tap{in: spy} })}
}

func TestALookupShowsNoServerANameThatWasNeverClaimed(t *testing.T) {
	knownbug.Expect(t, "lookup-shows-a-free-name", "a server was told the hash")
	simulate(t, func(t *testing.T) {
		var told atomic.Bool
		ctx, _, c := start(t, listeningFor("a.ark", &told))
		if must(c.Lookup(ctx, "a.ark")); told.Load() {
			t.Error("a server was told the hash of a free name")
		}
	})
}

func TestAskingWhetherAReleasedNameIsAvailableShowsItToNoServer(t *testing.T) {
	knownbug.Expect(t, "released-name-leaks", "a server was told the hash")
	simulate(t, func(t *testing.T) {
		var told atomic.Bool
		ctx, cluster, owner := start(t, listeningFor("a.ark", &told))
		must(owner.Release(ctx, must(owner.Save(ctx, claim(cluster, "a.ark", alice))).Certified.Record, alice))
		time.Sleep(5 * time.Second) // for a checkpoint
		told.Store(false)
		if free, errs := cluster.Client().Available(ctx, []string{"a.ark"}); !free[0] {
			t.Fatal("the name is not available:", errs[0])
		}
		if told.Load() {
			t.Error("a server was told the hash of a released name")
		}
	})
}
