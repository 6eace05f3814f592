package export

import (
	"slices"
	"testing"
)

func TestAShardThatLacksWhatAnotherRefersToIsBehind(t *testing.T) {
	const customer, manager = "example.ark", "example-dns.ark" // in shards 0 and 1
	for _, line := range []string{"$INCLUDE " + manager + " 1", "@ NS ns." + manager + "."} {
		r := newRegistry(2)
		x := NewIndex(r)
		expect := func(want ...bool) {
			t.Helper()
			if must(0, x.Extend(t.Context(), r.pages())); !slices.Equal(x.Behind(), want) {
				t.Errorf("with %q, the shards that are behind are %v", line, x.Behind())
			}
		}
		r.write(customer, line)
		expect(false, true)
		expect(false, false) // A line that leads nowhere holds up only one edition.
		r.write(manager, "ns A 192.0.2.53")
		r.write(customer, line+"\n; edited")
		expect(false, false)
	}
}
