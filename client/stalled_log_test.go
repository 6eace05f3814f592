package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// The log decides nothing, and no server can get the certificate of one name's update, so nobody can answer for that name. A tenth of a
// reader's lookups are of it. They must not slow down the others, nor have the reader ask much more than it otherwise would.
func TestANameThatWaitsForAStalledLogCostsOtherNamesNothing(t *testing.T) {
	simulate(t, readBesideAHeldName)
}

func readBesideAHeldName(t *testing.T) {
	const seconds, perSecond, statementsTake = 8, 1000, 150 * ms
	var stalled, withheld atomic.Bool
	var askedForFree, askedForHeld, askedOfOperators atomic.Int64
	ctx, cluster, owner := start(t, inproc.Options{Operators: 13, Mirrors: 4, Certified: true, Relays: true, Wrap: tapped(func(s inproc.Server) tap {
		return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
			switch m.(type) {
			case *wire.Proposal:
				if stalled.Load() {
					return nil
				}
			case *wire.Outcome:
				if withheld.Load() {
					return nil
				}
			case *wire.Statement:
				time.AfterFunc(statementsTake, func() { conn.Send(m) })
				return nil
			}
			return m
		}, in: func(_ transport.Conn, m wire.Message) wire.Message {
			if ask, ok := m.(*wire.Ask); ok && withheld.Load() {
				for _, name := range ask.Names {
					if name == record.HashName("held.ark") {
						askedForHeld.Add(1)
					} else {
						askedForFree.Add(1)
					}
					if s.Mirror < 0 {
						askedOfOperators.Add(1)
					}
				}
			}
			return m
		}}
	})})
	first := must(owner.Claim(ctx, "held.ark", sole(alice), nil, alice)).Certified.Record
	reader := cluster.Client()
	for range 10 {
		must(reader.Lookup(ctx, "free.ark"))
	}
	stalled.Store(true)
	must(owner.Set(ctx, first, []byte("new"), alice))
	withheld.Store(true)

	var lookups sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	var refused int
	for i := range seconds * perSecond {
		time.Sleep(time.Second / perSecond)
		lookups.Add(1)
		if i%10 == 0 {
			reader.LookupAsync("held.ark", time.Time{}, func(*client.Result, error) { lookups.Done() })
			continue
		}
		began := time.Now()
		reader.LookupAsync(fmt.Sprint("free-", i), time.Time{}, func(_ *client.Result, err error) {
			defer lookups.Done()
			mu.Lock()
			defer mu.Unlock()
			if took = append(took, time.Since(began)); err != nil {
				refused++
			}
		})
	}
	lookups.Wait()
	slices.Sort(took)
	free, held := float64(len(took)), float64(seconds*perSecond/10)
	if slowest := took[len(took)-1]; refused > 0 || slowest > statementsTake+100*ms {
		t.Errorf("%d lookups of other names were refused, and the slowest took %v", refused, slowest)
	}
	// A held name goes to the reader's own server, to one more as far as the credit allows, and to the panel of five.
	ofFree, ofHeld, ofOperators := float64(askedForFree.Load())/free, float64(askedForHeld.Load())/held, float64(askedOfOperators.Load())/held
	if ofFree > 1.1 || ofHeld > 9 || ofOperators > 7 {
		t.Errorf("free names were asked for %.2f times, and held ones %.2f; operators were asked %.2f names for each of those", ofFree, ofHeld, ofOperators)
	}
}
