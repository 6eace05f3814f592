package seal

import (
	"encoding/binary"
	"testing"
)

func BenchmarkNewSealer(b *testing.B) {
	w := newWorld(13)
	for b.Loop() {
		NewSealer(w.id, w.roster)
	}
}

func BenchmarkSeal(b *testing.B) {
	w := newWorld(13)
	sealer, claim := NewSealer(w.id, w.roster), w.typical()
	for b.Loop() {
		sealer.Seal(claim)
	}
}

// Run this one with -cpu 1,2,4 to see whether the cache scales.
func BenchmarkShareOfAKnownPoint(b *testing.B) {
	w := newWorld(13)
	e, opener := w.slips(w.sealer.Seal(w.typical()))[0], w.openers[shardOf(w.typical())][0]
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			opener.Share(e)
		}
	})
}

// The share turns out bad here, which takes just as long to find out.
func BenchmarkShareOfAFreshPoint(b *testing.B) {
	w := newWorld(13)
	e, opener := w.slips(w.sealer.Seal(w.typical()))[0], w.openers[shardOf(w.typical())][0]
	for i := uint64(0); b.Loop(); i++ {
		binary.BigEndian.PutUint64(e.point()[:], i)
		opener.Share(e)
	}
}

func BenchmarkOfferAndOpen(b *testing.B) {
	w := newWorld(13)
	claim := w.typical()
	e, opener := w.sealer.Seal(claim), w.openers[shardOf(claim)][0]
	shares, _ := w.unwrap(e, shardOf(claim))
	e = w.slips(e)[0]
	for b.Loop() {
		opening := opener.Begin(e)
		for _, seat := range []int{1, 4, 6, 9, 12} {
			opening.Offer(seat, shares[seat])
		}
		if opener.Open([]Opening{opening})[0] == nil {
			b.Fatal("the envelope is void")
		}
	}
}
