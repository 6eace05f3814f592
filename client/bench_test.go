package client_test

import (
	"fmt"
	"testing"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
)

// These measure a client that is made for one operation. The servers run in the same process, so their share is included.

func BenchmarkDial(b *testing.B) {
	oneShots(b, func(*inproc.Cluster, *client.Client, int) {})
}

func BenchmarkOneShotLookup(b *testing.B) {
	oneShots(b, func(_ *inproc.Cluster, c *client.Client, _ int) { must(c.Lookup(b.Context(), "a.ark")) })
}

func BenchmarkOneShotClaim(b *testing.B) {
	oneShots(b, func(cluster *inproc.Cluster, c *client.Client, i int) {
		must(c.Submit(b.Context(), claim(cluster, fmt.Sprintf("name-%d.ark", i), alice)))
	})
}

func oneShots(b *testing.B, use func(*inproc.Cluster, *client.Client, int)) {
	cluster := inproc.Start(b, inproc.Options{Operators: 13})
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		c := must(client.Dial(b.Context(), client.Config{Genesis: cluster.Genesis, Memory: client.NoMemory}))
		use(cluster, c, i)
		c.Close()
	}
}
