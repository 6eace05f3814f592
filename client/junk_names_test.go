package client_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/admit"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// A stranger gives a key many names, and one mirror says that the key has signed for them. Each then costs a search of its history, and
// servers allow a reader only so many of those in a second.
func TestGiftsThatAMirrorCallsSignedDoNotSpoilAListing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var gifts []string
		for i := range 600 {
			gifts = append(gifts, fmt.Sprintf("gift%03d.ark", i))
		}
		indexes := []func(*wire.GetNames) []string{listing(strings.Join(gifts, " "), ""), listing("mine.ark", strings.Join(gifts, " "))}
		limits := admit.Default()
		limits.Requests, limits.Lookups = limits.Requests/50, limits.Lookups/50 // so the gifts stand for 30,000
		cluster := inproc.StartSimulated(t, inproc.Options{Mirrors: 2, Limits: &limits, Wrap: func(_ *inproc.Cluster, s inproc.Server) func(transport.Conn) transport.Conn {
			if s.Mirror < 0 {
				return nil
			}
			return func(conn transport.Conn) transport.Conn { return &scriptedIndex{conn, indexes[s.Mirror]} }
		}})
		c := cluster.Client()
		must(c.Claim(t.Context(), "mine.ark", sole(alice), nil, alice))
		for some := range slices.Chunk(gifts, 50) {
			var giving sync.WaitGroup
			for _, name := range some {
				giving.Go(func() {
					first := must(c.Claim(t.Context(), name, sole(bob), nil, bob)).Certified.Record
					next := first.Next()
					next.Owner = record.Sole(alice.Public())
					must(c.SaveAfter(t.Context(), first, must(next.Sign(cluster.Genesis.ID(), first, bob))))
				})
			}
			giving.Wait()
		}
		time.Sleep(10 * time.Second)
		l, err := cluster.Client().NamesOf(t.Context(), alice.Public(), len(gifts))
		check(t, err)
		wantListing(t, l, "mine.ark", strings.Join(gifts, " "))
	})
}
