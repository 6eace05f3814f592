package client_test

import (
	"context"
	"errors"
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

// The steps follow each other faster than checkpoints do, so the operators answer for old slots just as for new ones.
func TestAClaimReportsWhoHasTheNameNow(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, first := start(t, inproc.Options{Operators: 13})
		again, other := cluster.Client(), cluster.Client()
		for i := range 10 {
			name := fmt.Sprint("moved-", i)
			claimed := expect(t, cluster, true, 1)(first.Claim(ctx, name, sole(alice), nil, alice))
			expect(t, cluster, true, 2)(first.Release(ctx, claimed, alice))
			expect(t, cluster, true, 3)(other.Claim(ctx, name, sole(bob), nil, bob))
			// Alice's claim has the same content as version 1, but the name is Bob's.
			if holder := expect(t, cluster, false, 3)(again.Claim(ctx, name, sole(alice), nil, alice)); !holder.Owner.Equal(sole(bob)) {
				t.Fatalf("Alice is shown %v as the owner", holder.Owner)
			}
		}
	})
}

func TestAClaimHasItsOutcomeBeforeItsNameIsLookedUp(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var decided, leaked atomic.Bool
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				switch m.(type) {
				case *wire.Ask, *wire.Peek, *wire.GetHistory, *wire.Watch:
					leaked.CompareAndSwap(false, !decided.Load() && !seeksProof(m))
				}
				return m
			}, out: func(_ transport.Conn, m wire.Message) wire.Message {
				if _, ok := m.(*wire.Outcome); ok {
					decided.Store(true)
				}
				return m
			}}
		})})
		expect(t, cluster, true, 1)(c.Claim(ctx, "secret.ark", sole(alice), nil, alice))
		if leaked.Load() {
			t.Fatal("the name was looked up first")
		}
	})
}

func TestAClaimThatCannotBeConfirmedIsUnknown(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var refusing atomic.Bool
		refusing.Store(true)
		asked := make(chan struct{}, 1)
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				ask, ok := m.(*wire.Ask)
				if !ok || !refusing.Load() || seeksProof(m) {
					return m
				}
				conn.Send(&wire.Refusal{ID: ask.ID, Reason: wire.Overloaded})
				select {
				case asked <- struct{}{}:
				default:
				}
				return nil
			}}
		})})
		impatient, cancel := context.WithCancel(ctx)
		go func() {
			<-asked
			cancel()
		}()
		// The certificate is of an identical claim, so only a lookup can show that the name is still as this one asks.
		must(cluster.Client().Claim(ctx, "a.ark", sole(alice), nil, alice))
		_, err := c.Claim(impatient, "a.ark", sole(alice), nil, alice)
		if _, refused := errors.AsType[*client.RefusedError](err); refused || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		refusing.Store(false)
		expect(t, cluster, true, 1)(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
	})
}

func TestOfTwoEditsOfOneVersionOnlyOneIsSaved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, desk := start(t, inproc.Options{})
		laptop := cluster.Client()
		read := expect(t, cluster, true, 1)(desk.Claim(ctx, "a.ark", sole(alice), []byte("first"), alice))
		second := expect(t, cluster, true, 2)(desk.Set(ctx, read, []byte("from the desk"), alice))

		expect(t, cluster, false, 2)(laptop.Set(ctx, read, []byte("from the laptop"), alice))
		expect(t, cluster, false, 2)(laptop.Set(ctx, read, read.Data, alice)) // it changes nothing, but is out of date too
		expect(t, cluster, false, 2)(laptop.Transfer(ctx, read, sole(bob), alice))
		expect(t, cluster, false, 2)(laptop.Release(ctx, read, alice))

		// The verdicts stand when the name has moved on, and its old versions are known only from its history.
		expect(t, cluster, true, 3)(desk.Set(ctx, second, []byte("third"), alice))
		awaitCheckpointed(ctx, desk, "a.ark")
		expect(t, cluster, true, 2)(desk.Set(ctx, read, []byte("from the desk"), alice))
		expect(t, cluster, false, 2)(laptop.Set(ctx, read, []byte("from the laptop"), alice))
		lost := make(chan error, 1)
		laptop.SubmitAfterAsync(nil, claim(cluster, "a.ark", bob), time.Time{}, func(_ *client.Outcome, err error) { lost <- err })
		expect(t, cluster, false, 1)(nil, <-lost)
		if versions := len(must(desk.History(ctx, "a.ark"))); versions != 3 {
			t.Fatalf("%d versions", versions)
		}
	})
}

func TestAnEditThatWasMadeInTheRecordItselfIsNotCalledDone(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		must(c.Claim(ctx, "a.ark", sole(alice), []byte("first"), alice))
		read := must(c.Lookup(ctx, "a.ark")).Record
		read.Data = []byte("second")
		if outcome, err := c.Set(ctx, read, read.Data, alice); !errors.Is(err, record.ErrEdited) {
			t.Errorf("nothing was written, and the call gives %+v and the error %v", outcome, err)
		}
	})
}

func TestSaveWaitsForTheHistoryThatShowsItsOutcome(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStage(t, 4)
		c, r := s.Client(), claim(s.Cluster, "a.ark", alice)
		must(c.Set(s.ctx, must(c.Save(s.ctx, r)).Certified.Record, []byte("later"), alice))
		awaitCheckpointed(s.ctx, c, "a.ark")
		until := time.Now().Add(20 * time.Second)
		s.direct(func(_ int, _ transport.Conn, m wire.Message) bool {
			_, wantsHistory := m.(*wire.GetHistory)
			return wantsHistory && time.Now().Before(until)
		})
		if _, err := c.Submit(s.ctx, r); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		expect(t, s.Cluster, true, 1)(c.Save(s.ctx, r))
	})
}

func awaitCheckpointed(ctx context.Context, c *client.Client, name string) {
	for must(c.Lookup(ctx, name)).Certified().Checkpoint == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestTheSameEditWithOtherSignaturesIsSaved(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, c := start(t, inproc.Options{})
		either := record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), bob.Public()}}
		read := expect(t, cluster, true, 1)(c.Claim(ctx, "a.ark", either, nil, alice))
		expect(t, cluster, true, 2)(c.Set(ctx, read, []byte("agreed"), alice))
		expect(t, cluster, true, 2)(c.Set(ctx, read, []byte("agreed"), bob))
	})
}

func TestAWriteOutlastsOverloadAndIsNeverCalledRefusedOnceItHasLeft(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var overloaded atomic.Bool
		var refusals atomic.Int32
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(conn transport.Conn, m wire.Message) wire.Message {
				digests := digestsIn(m)
				if len(digests) == 0 || !overloaded.Load() {
					return m
				}
				conn.Send(&wire.Refusal{Record: digests[0], Reason: wire.Overloaded})
				refusals.Add(1)
				return nil
			}}
		})})
		// afterSomeAttempts runs f once each operator could have refused three times.
		afterSomeAttempts := func(f func()) {
			for enough := refusals.Load() + 12; refusals.Load() < enough && ctx.Err() == nil; {
				time.Sleep(5 * time.Millisecond)
			}
			f()
		}
		overloaded.Store(true)
		go afterSomeAttempts(func() { overloaded.Store(false) })
		expect(t, cluster, true, 1)(c.Save(ctx, claim(cluster, "a.ark", alice)))

		overloaded.Store(true)
		go afterSomeAttempts(func() { c.Close() })
		if _, err := c.Save(ctx, claim(cluster, "b.ark", alice)); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
	})
}

func TestARecordThatCannotBeStoredIsNotSent(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, cluster, reader := start(t, inproc.Options{})
		errDiskFull := errors.New("the disk is full")
		var stored []string
		c := cluster.ClientWith(client.Config{BeforeSend: func(r *record.Record) error {
			if r.Name == "b.ark" {
				return errDiskFull
			}
			stored = append(stored, r.Name)
			return nil
		}})
		_, err := c.Claim(ctx, "b.ark", sole(alice), nil, alice)
		wantRefused(t, err, errDiskFull)
		must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
		if must(reader.Lookup(ctx, "b.ark")).Record != nil || !slices.Equal(stored, []string{"a.ark"}) {
			t.Fatalf("b.ark was sent, or the wrong records were stored: %v", stored)
		}
	})
}

func TestANameIsNotGivenToAKeyThatNobodyCouldHold(t *testing.T) {
	simulate(t, func(t *testing.T) {
		ctx, _, c := start(t, inproc.Options{})
		offTheCurve := record.PublicKey{2}
		_, err := c.Claim(ctx, "a.ark", record.Owner{Threshold: 1, Keys: []record.PublicKey{alice.Public(), offTheCurve}}, nil, alice)
		wantRefused(t, err, record.ErrBadKey)
		_, err = c.Transfer(ctx, must(c.Claim(ctx, "a.ark", sole(alice), nil, alice)).Certified.Record, record.Sole(offTheCurve), alice)
		wantRefused(t, err, record.ErrBadKey)
	})
}

// Writers race to append their own tokens to one name, each from what it last read, while an operator is restarted again
// and again. The name must end with exactly the tokens whose edits returned no error.
func TestRacingEditsLoseNothingWhileOperatorsRestart(t *testing.T) {
	const writers, tokensEach = 6, 5
	ctx, cluster, c := startReal(t, inproc.Options{})
	must(c.Claim(ctx, "a.ark", sole(alice), nil, alice))
	appendToken := func(c *client.Client, token byte) error {
		for {
			read, err := c.Lookup(ctx, "a.ark")
			if err == nil {
				_, err = c.Set(ctx, read.Record, append(slices.Clone(read.Record.Data), token), alice)
			}
			// A token that was said to be lost or refused, and was saved all the same, would be appended twice.
			if _, refused := errors.AsType[*client.RefusedError](err); ctx.Err() != nil || !refused && !errors.Is(err, client.ErrLost) {
				return err
			}
		}
	}
	var running sync.WaitGroup
	var saved atomic.Int32
	for writer := range writers {
		own := cluster.Client()
		running.Go(func() {
			for i := range tokensEach {
				if err := appendToken(own, byte(writer*tokensEach+i)); err != nil {
					t.Error(err)
				}
				saved.Add(1)
			}
		})
	}
	for seat := 0; saved.Load() < writers*tokensEach && ctx.Err() == nil; seat = (seat + 1) % 4 {
		cluster.Stop(seat)
		cluster.Restart(seat)
		if err := cluster.AwaitLive(ctx); err != nil {
			t.Error(err)
		}
	}
	running.Wait()
	tokens := slices.Sorted(slices.Values(must(c.Lookup(ctx, "a.ark")).Record.Data))
	if len(tokens) != writers*tokensEach || len(slices.Compact(tokens)) != writers*tokensEach {
		t.Fatalf("the name holds the tokens %v", tokens)
	}
}

func TestNoCallSendsTheClaimOfAReleasedNameUnsealed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var exposed atomic.Bool
		ctx, cluster, c := start(t, inproc.Options{Wrap: tapped(func(inproc.Server) tap {
			return tap{in: func(_ transport.Conn, m wire.Message) wire.Message {
				if submit, ok := m.(*wire.Submit); ok {
					for _, raw := range submit.Updates {
						exposed.CompareAndSwap(false, must(record.Parse(raw)).Held())
					}
				}
				return m
			}}
		})})
		for name, send := range map[string]func(release, r *record.Record) (*client.Outcome, error){
			"update":       func(_, r *record.Record) (*client.Outcome, error) { return c.Update(ctx, r) },
			"submit":       func(_, r *record.Record) (*client.Outcome, error) { return c.Submit(ctx, r) },
			"save":         func(_, r *record.Record) (*client.Outcome, error) { return c.Save(ctx, r) },
			"submit-after": func(release, r *record.Record) (*client.Outcome, error) { return c.SubmitAfter(ctx, release, r) },
			"wrong-parent": func(_, r *record.Record) (*client.Outcome, error) { return c.SubmitAfter(ctx, r, r) },
			"edited-parent": func(release, r *record.Record) (*client.Outcome, error) {
				edited := *release
				edited.Owner = r.Owner
				return c.SaveAfter(ctx, &edited, r)
			},
		} {
			release := must(c.Release(ctx, must(c.Claim(ctx, name, sole(alice), nil, alice)).Certified.Record, alice)).Certified.Record
			r := must(must(client.DraftClaim(name, release, sole(bob), nil)).Sign(cluster.Genesis.ID(), release, bob))
			outcome, err := send(release, r)
			if exposed.Load() {
				t.Fatalf("%s has sent the claim in the clear", name)
			}
			expect(t, cluster, true, 3)(outcome, err)
		}
	})
}
