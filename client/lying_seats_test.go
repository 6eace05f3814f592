package client_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// Each of these attacks beat the client in an independent review: see journal/review-of-the-road.md.

// The nearest seats earn a client's trust, and then sit on a burst of writes. No later write has an outcome, so the client cannot
// tell that from a stall. It may take twice as long to find out as a lone write takes to reach five seats, however many wait.
func TestLiarsCannotPassForAStall(t *testing.T) {
	const burst, lone = 200, 6500 * ms
	// Liars who give way bundle a write just before an honest seat would be asked, so that no witness speaks against them.
	for _, giveWay := range []bool{false, true} {
		for _, kind := range []string{"claims", "updates"} {
			t.Run(fmt.Sprint(kind, " giving way ", giveWay), func(t *testing.T) {
				simulate(t, func(t *testing.T) {
					d := newFakeSeats(t, 100*ms)
					c := d.connected()
					write := func(name string) {
						var prev *record.Record
						r := d.claim(name)
						if kind == "updates" {
							prev, r = r, must(r.Next().Sign(d.genesis.ID(), r, alice))
						}
						if _, err := c.SubmitAfter(t.Context(), prev, r); err != nil {
							t.Error(err)
						}
					}
					write("trust.ark")
					d.direct(func(o *offer) { o.answer(true) }, 0)
					if d.direct(silent, 1, 2, 3); giveWay {
						d.direct(func(o *offer) { o.bundle() }, 3)
					}
					began := time.Now()
					var all sync.WaitGroup
					for i := range burst {
						all.Go(func() { write(fmt.Sprintf("name%d.ark", i)) })
						time.Sleep(100 * time.Microsecond)
					}
					all.Wait()
					took := time.Since(began)
					if t.Logf("the burst took %v", took); took > 2*lone {
						t.Fail()
					}
				})
			})
		}
	}
}

// A mirror drags out its answers to a burst of lookups, so that the reader spends all its credit on asking others. When the burst
// is over, the mirror answers everything promptly but for one name.
func TestAMirrorCannotCensorAReaderThatItHasPutInDebt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var dragging, censoring atomic.Bool
		var answered atomic.Int64
		ctx, cluster, c := start(t, inproc.Options{Mirrors: 1, Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
				a, ok := m.(*wire.Answer)
				switch {
				case !ok:
					return m
				case s.Mirror < 0:
					time.AfterFunc(150*ms, func() { conn.Send(m) })
				case dragging.Load():
					time.AfterFunc(200*ms, func() { conn.Send(m) })
				default:
					rest := *a
					rest.Items = slices.DeleteFunc(slices.Clone(a.Items), func(it cert.Item) bool { return censoring.Load() && it.Record != nil })
					if answered.Add(int64(len(rest.Items))); len(rest.Items) > 0 {
						conn.Send(&rest)
					}
				}
				return nil
			}}
		})})
		must(c.Save(ctx, claim(cluster, "censored.ark", alice)))
		readUntil(ctx, t, c, 5, func() bool { return answered.Load() > 300 })
		dragging.Store(true)
		var lookups sync.WaitGroup
		look := func(name string) {
			lookups.Add(1)
			c.LookupAsync(name, time.Time{}, func(_ *client.Result, err error) {
				defer lookups.Done()
				if err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		for i := range 1000 {
			look(fmt.Sprint("burst-", i))
		}
		lookups.Wait()
		dragging.Store(false)
		censoring.Store(true)
		for i := range 200 {
			look(fmt.Sprint("free-", i))
			if i >= 100 && i%20 == 0 {
				look("censored.ark")
			}
			time.Sleep(100 * ms)
		}
		lookups.Wait()
	})
}

// Anyone can run mirrors, so any number of them may lie. These say at once that they are overloaded, whenever one name is asked for.
func TestMirrorsCannotCensorANameByRefusingIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		censored := record.HashName("censored.ark")
		var answered atomic.Int64
		ctx, _, c := start(t, inproc.Options{Mirrors: 5, Wrap: tapped(func(s inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				ask, ok := m.(*wire.Ask)
				if ok && s.Mirror >= 0 && slices.Contains(ask.Names, censored) {
					conn.Send(&wire.Refusal{ID: ask.ID, Reason: wire.Overloaded})
					return nil
				} else if ok && s.Mirror >= 0 {
					answered.Add(1)
				}
				return m
			}}
		})})
		readUntil(ctx, t, c, 5, func() bool { return answered.Load() > 50 })
		for range 10 {
			if _, err := c.Lookup(ctx, "censored.ark"); err != nil {
				t.Error(err)
			}
			time.Sleep(300 * ms)
		}
	})
}
