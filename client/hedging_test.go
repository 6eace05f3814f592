package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/client/internal/limits"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

const ms = time.Millisecond

func seatsOffered(offers []*offer) (seats []int) {
	for _, o := range offers {
		seats = append(seats, o.seat)
	}
	return seats
}

func wantSeats(t *testing.T, offers []*offer, want ...int) {
	t.Helper()
	if got := seatsOffered(offers); !slices.Equal(got, want) {
		t.Fatalf("the write went to seats %v, want %v", got, want)
	}
}

// wantPauses demands that each seat had a write for its round trip and 30 ms, within the bounds, before the next was asked.
func wantPauses(t *testing.T, offers []*offer) {
	t.Helper()
	for i, o := range offers[:len(offers)-1] {
		roundTrip := time.Duration(1+o.seat) * hop
		want := min(max(roundTrip+30*ms, 60*ms), 120*ms)
		if got := offers[i+1].at.Sub(o.at); got < want || got > min(want+limits.AsNear, 120*ms) {
			t.Errorf("seat %d got it %v after the one before, want %v", i+1, got, want)
		}
	}
}

// wantSpread demands that a write went to the nearest two seats, and then to any others.
func wantSpread(t *testing.T, offers []*offer, count int) {
	t.Helper()
	got := seatsOffered(offers)
	if len(got) != count || got[0] != 0 || got[1] != 1 || len(slices.Compact(slices.Sorted(slices.Values(got)))) != count {
		t.Fatalf("the write went to seats %v, want 0, 1 and %d others", got, count-2)
	}
}

func TestAClaimGoesToFiveSeatsInTurnAndShowsNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 600*ms)
		d.direct(silent, everySeat...)
		c, r := d.connected(), d.claim("secret.ark")
		ctx, cancel := context.WithTimeout(t.Context(), wire.WriteLife)
		defer cancel()
		if _, err := c.Save(ctx, r); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		offers := d.seen()
		wantSpread(t, offers, 5)
		wantPauses(t, offers)
		for i, o := range offers {
			if o.sealed == nil || o.digest != offers[0].digest || bytes.Contains(o.sealed, []byte("secret")) {
				t.Errorf("seat %d did not get the same envelope, or could read it", i)
			}
		}
		if len(d.others) > 0 {
			t.Errorf("the client also sent %T", d.others[0])
		}
	})
}

func TestAnUpdateGoesToFiveSeatsWithinHalfASecond(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 300*ms)
		d.direct(silent, everySeat...)
		first := d.claim("a.ark")
		second := must(first.Next().Sign(d.genesis.ID(), first, alice))
		ctx, cancel := context.WithTimeout(t.Context(), wire.WriteLife)
		defer cancel()
		if _, err := d.connected().SubmitAfter(ctx, first, second); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Fatal(err)
		}
		offers := d.seen()
		wantSpread(t, offers, 5)
		wantPauses(t, offers)
	})
}

func TestFiveSeatsThatNeverAnswerAreGivenUpOn(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 100*ms)
		d.direct(forTheFirst(5, silent), everySeat...)
		must(d.connected().Submit(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSpread(t, offers[:6], 6)
		if waited := offers[5].at.Sub(offers[4].at); waited < wire.WriteLife {
			t.Errorf("a sixth seat was asked after %v", waited)
		}
	})
}

func TestFiveSeatsThatRefuseAreAskedAtOnceAndThenTwoInEachTry(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 5*ms)
		d.direct(forTheFirst(8, refusing(wire.Overloaded)), everySeat...)
		must(d.connected().Save(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSpread(t, offers[:9], 9)
		for i, o := range offers[1:9] {
			pause, endsTry := o.at.Sub(offers[i].at), i == 5 || i == 7
			if endsTry != (pause >= 200*ms) || !endsTry && pause > 10*ms || o.digest != offers[0].digest {
				t.Errorf("seat %d was asked %v after the one before, or got another envelope", o.seat, pause)
			}
		}
	})
}

func TestARefusalIsBelievedOnlyFromFiveSeats(t *testing.T) {
	for reason, test := range map[wire.Reason]struct {
		seats   int
		want    error
		refused bool
	}{
		wire.Void:          {5, wire.Void.Err(), true},
		wire.BadSignature:  {5, record.ErrBadSignature, true},
		wire.Overloaded:    {5, client.ErrOverloaded, false},
		wire.NotReady:      {9, client.ErrUnavailable, false},
		wire.FutureVersion: {9, client.ErrFutureVersion, false},
	} {
		t.Run(reason.Err().Error(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, 100*ms)
				d.direct(refusing(reason), everySeat[:test.seats-1]...)
				must(d.client().Submit(t.Context(), d.claim("a.ark")))

				d.direct(refusing(reason), everySeat...)
				d.seen()
				_, err := d.client().Submit(t.Context(), d.claim("b.ark"))
				if _, refused := errors.AsType[*client.RefusedError](err); refused != test.refused || !errors.Is(err, test.want) {
					t.Error(err)
				}
				wantSpread(t, d.seen(), test.seats)
			})
		})
	}
}

func TestABadRecordIsNotHeldAgainstTheSeatsThatRefuseIt(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		c := d.client()
		d.direct(refusing(wire.BadSignature), everySeat...)
		_, err := c.Submit(t.Context(), d.claim("bad.ark"))
		wantRefused(t, err, record.ErrBadSignature)
		d.direct(honest, everySeat...)
		d.seen()
		must(c.Submit(t.Context(), d.claim("good.ark")))
		wantSeats(t, d.seen(), 0)
	})
}

func TestSaveGoesRoundOverloadedSeatsSlowlyWithOneEnvelope(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 100*ms)
		d.direct(refusing(wire.Overloaded), everySeat...)
		time.AfterFunc(30*time.Second, func() { d.direct(honest, everySeat...) })
		must(d.client().Save(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSpread(t, offers[:13], 13)
		if len(offers) > 45 || slices.ContainsFunc(offers, func(o *offer) bool { return o.digest != offers[0].digest }) {
			t.Errorf("it was sent %d times in 30 s, or in several envelopes", len(offers))
		}
	})
}

func TestAClaimThatHasWaitedAndBeenRefusedIsSentAgainAsOverdue(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.direct(func(o *offer) { time.Sleep(limits.OverdueAfter); o.refuse(wire.Overloaded) }, everySeat...)
		c := d.connected()
		time.AfterFunc(time.Second, func() { d.direct(honest, everySeat...) })
		must(c.Save(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		for i, o := range offers {
			if o.overdue != (i >= 5) || len(offers) < 6 {
				t.Errorf("offer %d of %d is overdue: %v", i, len(offers), o.overdue)
			}
		}
	})
}

func TestABrokenConnectionBringsInTheNextSeatAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		d.direct(func(o *offer) { o.conn.Close() }, 0)
		must(d.connected().Submit(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSeats(t, offers, 0, 1)
		if pause := offers[1].at.Sub(offers[0].at); pause > 10*ms {
			t.Errorf("after %v", pause)
		}
	})
}

func TestAClaimIsSealedAgainForANewRoster(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		rules := d.roster.Rules
		rules.ClaimBytes++
		change := must(must(d.roster.Amend(rules)).Sign(d.genesis.ID(), d.roster.Record, d.offline...))
		d.roster = must(roster.Parse(change))
		d.direct(func(o *offer) {
			if o.sealed.Roster() == 2 {
				honest(o)
				return
			}
			o.conn.Send(&wire.Rosters{Changes: []*cert.Certified{d.certify(change)}})
			o.refuse(wire.OldRoster)
		}, everySeat...)
		c := d.client()
		must(c.Submit(t.Context(), d.claim("a.ark")))
		wantSeats(t, d.seen(), 0, 0)
		must(c.Submit(t.Context(), d.claim("b.ark")))
		wantSeats(t, d.seen(), 0)
	})
}

func TestASeatThatOnlySaysThatTheRosterIsOldIsLeft(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		d.direct(refusing(wire.OldRoster), 0)
		must(d.client().Submit(t.Context(), d.claim("a.ark")))
		wantSeats(t, d.seen(), 0, 1)
	})
}

// It leaves when the second seat is connected, and the two have proven the roster. A new client cannot know that its neighbours
// are honest, so it is ready for five seats, and for no more.
func TestAOneShotClaimTakesOneRaceAndFiveHandshakes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 600*ms)
		d.proofTakes = 200 * ms
		began := time.Now().Add(d.proofTakes)
		must(d.client().Submit(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSeats(t, offers, 0, 1, 2, 3, 4)
		if waited := offers[0].at.Sub(began); waited < 2*hop || waited > 2*hop+6*ms || d.dials != 13 || d.handshakes != 5 {
			t.Errorf("it left after %v, with %d dials and %d handshakes", waited, d.dials, d.handshakes)
		}
	})
}

// Only the seat that carries a claim sends its certificate.
func TestAClaimGoesToTwoSeatsOrFiveAndHasOneCertificate(t *testing.T) {
	for latency, copies := range map[time.Duration]int{40 * ms: 1, 400 * ms: 2, 900 * ms: 2, 1200 * ms: 5, 1900 * ms: 5} {
		t.Run(latency.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const writes = 200
				d := newFakeSeats(t, latency)
				c := d.connected()
				must(c.Submit(t.Context(), d.claim("first.ark")))
				d.wantCopies(copies, 1, func() int {
					var all sync.WaitGroup
					for i := range writes {
						all.Go(func() { must(c.Submit(t.Context(), d.claim(fmt.Sprintf("n%d.ark", i)))) })
						time.Sleep(50 * ms)
					}
					all.Wait()
					return writes
				})
			})
		})
	}
}

// An update is slow sooner than a claim is, after 600 ms. It is too brief for a second request, so each of its seats sends the certificate.
func TestAnUpdateGoesToTwoSeatsOrFiveAndHasACertificateFromEach(t *testing.T) {
	for latency, copies := range map[time.Duration]int{40 * ms: 1, 400 * ms: 2, 500 * ms: 2, 800 * ms: 5, 1100 * ms: 5, 1900 * ms: 5} {
		t.Run(latency.String(), func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, latency)
				c := d.connected()
				d.stream(c, ms, ms)
				d.wantCopies(copies, copies, func() int { return len(d.stream(c, 50*ms, 10*time.Second)) })
			})
		})
	}
}

// wantCopies demands that each of the writes which send makes and counts goes to so many seats, the nearest among them, and has so many certificates.
func (d *fakeSeats) wantCopies(copies, certificates int, send func() (writes int)) {
	time.Sleep(time.Second)
	d.seen()
	d.outcomes.Store(0)
	writes := send()
	time.Sleep(time.Second)
	seats := seatsOffered(d.seen())
	offers, atNearest := len(seats), len(slices.DeleteFunc(seats, func(seat int) bool { return seat != 0 }))
	if sent := int(d.outcomes.Load()); offers != copies*writes || atNearest != writes || sent != certificates*writes {
		d.t.Errorf("%d writes had %d offers, %d at the nearest seat, and %d certificates", writes, offers, atNearest, sent)
	}
}

func TestAClientReturnsToANearSeatThatHasRecovered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 600*ms)
		c := d.connected()
		d.direct(silent, 0)
		d.stream(c, 100*ms, 5*time.Second)
		d.direct(honest, 0)
		d.stream(c, 100*ms, 70*time.Second)
		d.seen()
		d.stream(c, 100*ms, 100*ms)
		wantSeats(t, d.seen()[:1], 0)
	})
}

// Its own link may be what holds such a client's writes up.
func TestAClientWithManyWritesUnderWayIsSlowToGoBeyondTwoSeats(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 3*time.Second)
		writes := len(d.stream(d.connected(), 20*time.Microsecond, 50*ms))
		if copies := float64(len(d.seen())) / float64(writes); copies > 2 {
			t.Errorf("each write was sent %.2f times", copies)
		}
	})
}

func TestAnOverloadedRegistryIsSparedMostWrites(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		c := d.connected()
		d.stream(c, 100*ms, 100*ms)
		d.direct(func(o *offer) { time.Sleep(time.Duration(1+o.seat) * hop); o.refuse(wire.Overloaded) }, everySeat...)
		d.seen()
		const writes = 1000
		var all sync.WaitGroup
		for i := range writes {
			claim := d.claim(fmt.Sprintf("name%d.ark", i))
			all.Go(func() {
				if _, err := c.Submit(t.Context(), claim); !errors.Is(err, client.ErrOverloaded) {
					t.Error(err)
				}
			})
			time.Sleep(10 * ms)
		}
		all.Wait()
		if offers := len(d.seen()); offers > writes {
			t.Errorf("%d writes were offered %d times", writes, offers)
		}
	})
}

// The liars serve the client well at first. Then each passes outcomes on before any honest seat does, and says that it
// bundled the write.
func TestNoLiarHoldsAWriteUpForLongerThanTheSchedule(t *testing.T) {
	const latency, every, length = 600 * ms, 100 * ms, 30 * time.Second
	const fifthAsked, fromTheFarthest = 4 * limits.MostPause, 13 * hop
	dropping := func(o *offer) { o.answer(true) }
	for name, test := range map[string]struct {
		liars []int
		lie   func(*offer)
	}{
		"silent":                 {[]int{0, 1, 2, 3}, silent},
		"dropping":               {[]int{0, 1, 2, 3}, dropping},
		"slandering the best":    {[]int{1, 3, 5, 7}, dropping},
		"dragging":               {[]int{0}, func(o *offer) { time.Sleep(1200 * ms); o.bundle(); o.answer(true) }},
		"keeping outcomes back":  {[]int{0}, func(o *offer) { o.bundle() }},
		"refusing":               {[]int{0, 1}, refusing(wire.Overloaded)},
		"finding fault":          {[]int{0, 1}, refusing(wire.BadSignature)},
		"refusing late":          {[]int{0}, func(o *offer) { time.Sleep(1900 * ms); o.refuse(wire.NotReady) }},
		"covering for the first": {[]int{0, 1}, func(o *offer) { o.answer(o.seat == 0) }},
		"giving false notice":    {[]int{0, 1, 2, 3}, refusing(wire.Elsewhere)},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				d := newFakeSeats(t, latency)
				c := d.connected()
				d.stream(c, every, time.Second)
				d.direct(test.lie, test.liars...)
				if first := slices.Max(d.stream(c, every, 3*time.Second)); first > latency+limits.SlowUpdate+400*ms {
					t.Errorf("one of the first writes took %v", first)
				}
				d.seen()
				took := d.stream(c, every, length)
				toHonest := slices.DeleteFunc(d.seen(), func(o *offer) bool { return slices.Contains(test.liars, o.seat) })
				slowest, copies := slices.Max(took), float64(len(toHonest))/float64(len(took))
				if slowest > latency+fifthAsked+fromTheFarthest+2*limits.GatherFor || copies > 6 {
					t.Errorf("the slowest write took %v, and honest seats were sent each %.2f times", slowest, copies)
				}
			})
		})
	}
}

// The four nearest seats drop every write. If the second were always one of them, every write would wait for the third.
func TestAClientWhoseWritesAreSlowDrawsItsSecondSeatAtRandom(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const latency = 900 * ms
		d := newFakeSeats(t, latency)
		d.direct(silent, 0, 1, 2, 3)
		took := d.stream(d.connected(), 100*ms, 20*time.Second)
		if slices.Sort(took); took[len(took)/2] > latency+250*ms {
			t.Errorf("the usual write took %v", took[len(took)/2])
		}
	})
}

func TestACrowdSpreadsOverSeatsThatAreAboutAsNear(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 20*ms)
		// The first four seats are within a millisecond of each other, and the rest are far.
		dial := func(ctx context.Context, addr string) (net.Conn, error) {
			seat := time.Duration(slices.IndexFunc(d.roster.Operators, func(o roster.Operator) bool { return o.Addrs[0] == addr }))
			if seat < 4 {
				time.Sleep((3-seat)*hop + seat*ms/4)
			} else {
				time.Sleep(10 * hop)
			}
			return d.dial(ctx, addr)
		}
		for _, connect := range []bool{false, true} {
			var chosen roster.Set
			for i := range 40 {
				c := must(client.Dial(t.Context(), client.Config{Genesis: d.genesis, Memory: client.NoMemory, Reveal: true, Dial: dial}))
				if connect {
					check(t, c.Connect(t.Context()))
				}
				must(c.Submit(t.Context(), d.claim(fmt.Sprintf("n%d.ark", i))))
				c.Close()
				chosen = chosen.With(d.seen()[0].seat)
			}
			if chosen.Len() < 3 || chosen >= 1<<4 {
				t.Errorf("with connect %v, the first choices were %v", connect, slices.Collect(chosen.Seats()))
			}
		}
	})
}

func TestANewClientPassesFourSilentNeighboursAtOnceAndWithOneRace(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		d.greeting = d.checkpointAged(0)
		d.direct(silent, 0, 1, 2, 3)
		must(d.client().Submit(t.Context(), d.claim("a.ark")))
		offers := d.seen()
		wantSeats(t, offers, 0, 1, 2, 3, 4)
		wantPauses(t, offers)
		d.wantDials(13)
	})
}

func TestASeatThatHasNoRoomForClaimsIsStillSentUpdates(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		c := d.connected()
		d.direct(refusing(wire.Overloaded), 0)
		must(c.Submit(t.Context(), d.claim("a.ark")))
		d.direct(honest, 0)
		d.stream(c, ms, ms)
		wantSeats(t, d.seen(), 0, 1, 0)
	})
}

// Seat 0 sits on a burst of claims, and then serves a later one.
func TestWritesThatALaterOneHasOvertakenAreAllHedged(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 50*ms)
		c := d.connected()
		d.direct(silent, 0, 1)
		var burst sync.WaitGroup
		began := time.Now()
		for i := range 20 {
			burst.Go(func() { must(c.Submit(t.Context(), d.claim(fmt.Sprintf("n%d.ark", i)))) })
		}
		time.Sleep(500 * ms)
		d.direct(honest, 0)
		must(c.Submit(t.Context(), d.claim("later.ark")))
		if burst.Wait(); time.Since(began) > 1500*ms {
			t.Errorf("the burst took %v", time.Since(began))
		}
	})
}

// The other seats have refused nothing, and would go first if those five were blamed.
func TestSeatsThatRefuseABadRecordKeepTheirPlaces(t *testing.T) {
	simulate(t, func(t *testing.T) {
		d := newFakeSeats(t, 10*ms)
		c := d.connected()
		d.direct(refusing(wire.BadSignature), everySeat...)
		ctx, cancel := context.WithTimeout(t.Context(), 50*ms)
		defer cancel()
		if _, err := c.Submit(ctx, d.claim("bad.ark")); err == nil {
			t.Fatal("it was saved")
		}
		wantSpread(t, d.seen(), 5)
		d.direct(honest, everySeat...)
		must(c.Submit(t.Context(), d.claim("good.ark")))
		wantSeats(t, d.seen(), 0)
	})
}
