package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/inproc"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
)

// One lying operator answers each of a client's writes with a message of 4 MiB. The test measures the heap, so it does not
// run in parallel with others.
func TestOneLiarCannotFillAClientsMemory(t *testing.T) {
	const liar, writes, allowedMiB = 3, 24, 16
	big := must(record.Content{Name: "padding.ark", Version: 1, Owner: sole(bob), Data: make([]byte, record.MaxData)}.With(nil))
	padding := slices.Repeat([]*record.Record{big}, 1000)
	for name, lie := range map[string]func(*inproc.Cluster, *record.Record) wire.Message{
		"outcomes under a roster that never comes": func(cluster *inproc.Cluster, r *record.Record) wire.Message {
			certified, last := &cert.Certified{Record: r}, r
			for range padding {
				next := last.Next()
				next.Data = big.Data
				last = must(next.With(nil))
				certified.Later = append(certified.Later, last)
			}
			member := say(cluster, cluster.Keys[liar], cert.Header{Roster: 99, Seat: liar}, cert.FastPathEntry(last))
			certified.Certificate = &cert.Quorum{Entry: cert.FastPathEntry(last), Members: slices.Repeat([]cert.Member{member}, 3)}
			return &wire.Outcome{Slot: r.Slot(), Certified: certified}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				submitted := make(chan transport.Conn, 1)
				cluster := inproc.StartSimulated(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
					return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
						switch m.(type) {
						case *wire.Submit: // no write is ever decided
							if s.Seat == liar {
								submitted <- conn
							}
							return nil
						case *wire.GetRosters:
							return nil
						}
						return m
					}}
				})})
				onlyTheLiar := func(ctx context.Context, addr string) (net.Conn, error) {
					if addr != cluster.Genesis.Roster.Operators[liar].Addrs[0] {
						return nil, net.ErrClosed
					}
					return cluster.Dial(ctx, addr)
				}
				victim, before := cluster.ClientWith(client.Config{Dial: onlyTheLiar}), heapMiB()
				for i := range writes {
					r := claim(cluster, fmt.Sprintf("name-%d.ark", i), alice)
					victim.SubmitAfterAsync(nil, r, time.Time{}, func(*client.Outcome, error) {})
					(<-submitted).Send(lie(cluster, r))
					// The liar's status comes after its lie on the same connection, so the lie has been dealt with by then.
					check(t, victim.Status(t.Context())[liar].Err)
				}
				if grown := heapMiB() - before; grown > allowedMiB {
					t.Errorf("the client holds %d MiB after %d lies", grown, writes)
				}
			})
		})
	}
}

func heapMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second collection empties the pools of buffers
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

func TestHistoriesShareOneBudgetThatAClaimDoesNotNeed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		must(c.Release(ctx, must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record, alice))
		awaitCheckpointed(ctx, c, "a.ark")

		release := c.HoldHistoryBudget()
		_, err := c.History(ctx, "a.ark")
		wantRefused(t, err, record.ErrTooLarge)
		if refusal, _ := errors.AsType[*client.RefusedError](err); !refusal.Temporary() {
			t.Error("a short history is refused for good, because others are long")
		}
		// Otherwise an owner could keep others from a released name by giving it a long history first.
		expect(t, cluster, true, 3)(c.Claim(ctx, "a.ark", sole(bob), nil, bob))
		release()

		if history := must(c.History(ctx, "a.ark")); len(history) != 3 || c.HistoryBytes() != 0 {
			t.Fatalf("%d versions, and %d bytes are still counted", len(history), c.HistoryBytes())
		}
	})
}

func TestAnAnswerPaddedWithRepeatedItemsIsNotKept(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{Wrap: tapped(func(s inproc.Server) tap {
			return tap{out: func(conn transport.Conn, m wire.Message) wire.Message {
				a, ok := m.(*wire.Answer)
				if !ok {
					return m
				}
				padded := *a
				padded.Items = slices.Repeat(a.Items, 100)
				return &padded
			}}
		})})
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_, err := c.Lookup(ctx, "a.ark")
		wantRefused(t, err, client.ErrUnavailable)
	})
}
