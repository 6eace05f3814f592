package dns

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestAStoreKeepsTheNewestValuesWithinItsLimit(t *testing.T) {
	const limit = 256 << 10
	s, want, random := newStore(limit), map[storeKey][]byte{}, rand.New(rand.NewPCG(1, 2))
	draw := func() storeKey { return storeKey{0: byte(random.Int()), 31: byte(random.IntN(32))} }
	var keys []storeKey
	for i := range 50_000 {
		key := draw()
		want[key], keys = bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 1+random.IntN(60)), append(keys, key)
		s.put(&key, want[key])
		if recent := keys[max(0, i-random.IntN(300))]; !bytes.Equal(s.get(&recent), want[recent]) {
			t.Fatalf("a recent key has %x, want %x", s.get(&recent), want[recent])
		}
		if other := draw(); s.get(&other) != nil && !bytes.Equal(s.get(&other), want[other]) {
			t.Fatalf("a key has %x, want %x", s.get(&other), want[other])
		}
	}
	held := 0
	for i := range s.parts {
		held += len(s.parts[i].newer.data) + len(s.parts[i].older.data)
	}
	if held > limit {
		t.Errorf("it holds %d bytes", held)
	}
}

func TestKeysWithOneHashAreToldApart(t *testing.T) {
	s, key := newStore(1024), storeKey{1}
	s.put(&key, []byte("one"))
	if p, hash := s.lock(&key); p.newer.get(&storeKey{1, 31: 1}, hash) != nil {
		t.Error("one key has another's value")
	}
}
