package signer_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/coretest"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/disk"
	"github.com/ark-registry/ark/record"
)

// An operator that has died in a draw again and again has stored its winners each time, beside bundles that it needs.
func TestAStartKeepsOnlyTheSlotsOfItsWinners(t *testing.T) {
	const frames = 32
	r := coretest.New(t, 0)
	fs, err := disk.OpenDir(t.TempDir())
	if err != nil || signer.Init(fs) != nil {
		t.Fatal("there is no log")
	}
	if r.Signer, _, err = signer.Open(r.World, r.Keys[0], fs, 0); err != nil {
		t.Fatal(err)
	}
	large := r.Claim("example").Content
	large.Data = make([]byte, record.MaxData)
	winner, _ := large.With(nil)
	for range frames {
		note := r.Signer.Note()
		note.Winners = [][]*record.Record{slices.Repeat([]*record.Record{winner}, cert.MaxWinners)}
		note.Bundles = []*wire.Bundle{{Updates: []*record.Record{winner}}}
		r.Flush()
	}
	r.Signer.Close()
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before := heap()
	s, read, err := signer.Open(r.World, r.Keys[0], fs, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if kept := heap() - before; kept > 4<<20 {
		t.Errorf("the start keeps %d MiB", kept>>20)
	}
	if last := read[frames]; len(last.Won) != cert.MaxWinners || last.Won[0] != winner.Slot() || last.Bundles[0].Updates[0].Digest() != winner.Digest() {
		t.Error("the last frame has lost its winners' slots, or its bundle")
	}
}
