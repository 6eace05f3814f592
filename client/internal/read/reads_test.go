package read

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/client/internal/async"
	"github.com/ark-registry/ark/client/internal/conn"
	"github.com/ark-registry/ark/client/internal/fault"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A sink counts the names that it is asked for.
type sink struct {
	transport.Conn
	names  int
	closed bool
}

func (c *sink) Close() error { c.closed = true; return nil }

func (c *sink) Send(m wire.Message) {
	if a, ok := m.(*wire.Ask); ok {
		c.names += len(a.Names)
	}
}

// A rig steps a reader by hand, under a clock of its own. Server i is 10(i+1) ms away, and answers in 200 ms more.
type rig struct {
	*testing.T
	*reads
	sinks []sink
	now   time.Time
	names int
}

func fourSeats(t *testing.T) *roster.Roster {
	operators := make([]roster.Operator, 4)
	for i := range operators {
		name := fmt.Sprint("operator-", i)
		operators[i] = roster.Operator{
			Name: name, Country: "ZZ", Key: record.GenerateKey().Public(), OfflineKey: record.GenerateKey().Public(), Addrs: []string{name + ":1"},
			SealingKey: roster.SealingKeyOf(record.GenerateKey()),
		}
	}
	r, err := roster.NewWithRules("test", roster.DefaultRules(), operators)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func newRig(t *testing.T, servers int) *rig {
	pool := conn.NewPool(t.Context(), conn.Config{Verifier: cert.NewVerifier(&roster.Genesis{Roster: fourSeats(t)})})
	pool.Close() // so that it dials nothing
	sh := pool.Shards[0]
	sh.Servers = nil
	for seat := range servers {
		sh.Servers = append(sh.Servers, conn.NewServer(sh, seat, ""))
	}
	sh.Operators = sh.Servers
	r := &rig{T: t, reads: newReads(sh, 0), sinks: make([]sink, servers), now: time.Now()}
	for seat, s := range sh.Servers {
		roundTrip := time.Duration(1+seat) * 10 * time.Millisecond
		s.Attach(&r.sinks[seat], roundTrip)
		r.standing(s).raced, r.standing(s).usual = 200*time.Millisecond+roundTrip, 200*time.Millisecond+roundTrip
	}
	return r
}

// addStripe gives the nearest server a further connection.
func (r *rig) addStripe(stripe *sink) { r.Servers[0].AttachStripe(stripe, &r.sinks[0], nil) }

// step lets time pass, begins some lookups, and checks how many names each server has been asked for in all.
func (r *rig) step(wait time.Duration, lookups int, want ...int) {
	r.Helper()
	r.now = r.now.Add(wait)
	r.lastRace = r.now
	for range lookups {
		r.names++
		r.pending++
		r.arrived = append(r.arrived, &lookup{hash: record.NameHash{byte(r.names), byte(r.names >> 8)}})
	}
	r.makeQueries(r.now)
	r.supervise(r.now)
	r.dispatch(r.now, nil)
	for seat := range want {
		if r.sinks[seat].names != want[seat] {
			r.Fatalf("the servers were asked %+v, want %v", r.sinks, want)
		}
	}
}

// speak has some servers reply to their probes.
func (r *rig) speak(seats ...int) {
	for _, seat := range seats {
		r.Servers[seat].Hear(time.Unix(0, 0)) // long ago, so that the next ask comes with a probe
	}
}

func TestLookupsLeaveSilentServersLongBeforeAnAnswerIsDue(t *testing.T) {
	r := newRig(t, 6)
	r.step(0, 1, 1, 0, 0, 0, 0, 0)
	r.step(80*time.Millisecond, 1, 1, 2, 0, 0, 0, 0) // the probe that came with the ask is unanswered, so all are probed
	r.speak(4)
	r.step(110*time.Millisecond, 0, 1, 2, 0, 0, 2, 0) // its neighbours are not tried in turn
}

func TestAnsweringProbesIsNotEnough(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1, 1, 0, 0)
	r.speak(0)
	r.step(300*time.Millisecond, 1, 2, 0, 0)
	r.speak(0)
	r.step(20*time.Millisecond, 1, 2, 3, 0) // the first ask is overdue, and the second does not wait to be
}

func TestOneNameThatIsHeldUpDoesNotDriveAReaderAway(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1, 1, 0, 0)
	r.speak(0)
	r.standing(r.Servers[0]).heard = r.now.Add(time.Millisecond) // it has answered a later ask
	r.step(400*time.Millisecond, 1, 2, 1, 0)
}

func TestAColdReaderAsksASecondServerAsSoonAsItHasOne(t *testing.T) {
	r := newRig(t, 2)
	clear(r.standings)
	r.Servers[1].Attach(nil, 0)
	r.step(0, 1, 1, 0)
	r.Servers[1].Attach(&r.sinks[1], 20*time.Millisecond)
	r.step(time.Millisecond, 0, 1, 1)
}

func TestALightReaderCannotGoOnAskingTwice(t *testing.T) {
	const rounds, each = 400, 10
	r := newRig(t, 2)
	for range rounds { // each lookup is answered, but only when it has become overdue
		r.step(0, each)
		r.speak(0, 1)
		r.step(time.Second, 0)
		r.speak(0, 1)
		clear(r.asks)
		r.pending = 0
	}
	if asked := r.sinks[0].names + r.sinks[1].names; asked > rounds*each*3/2 {
		t.Fatalf("%d names were asked for %d lookups", asked, rounds*each)
	}
}

func TestAHeavyReaderCanMoveAllItsLookupsOffASilentServer(t *testing.T) {
	r := newRig(t, 2)
	for range 10 {
		r.step(time.Millisecond, 100)
	}
	r.speak(1)
	r.step(time.Second, 0, 1000, 1000)
}

func TestABacklogEarnsNoCreditForAskingTwice(t *testing.T) {
	const rounds, each = 300, 10
	r := newRig(t, 4)
	for range rounds { // nothing is answered
		r.step(100*time.Millisecond, each)
		r.speak(0, 1, 2, 3)
	}
	asked := 0
	for _, s := range r.sinks {
		asked += s.names
	}
	if asked > rounds*each*5/4 {
		t.Fatalf("%d names were asked for %d lookups", asked, rounds*each)
	}
}

func TestAnIdleReaderGetsItsCreditBack(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 0)
	r.debt = leastCredit
	if r.step(leastCredit*repaidEvery, 0); r.credit(1) != leastCredit {
		t.Fatalf("it has %d", r.credit(1))
	}
}

func TestWhatAFullServerRefusesSpillsOverToAnother(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 5, 5, 0, 0)
	r.speak(0)
	r.Refused(r.Servers[0], &wire.Refusal{ID: 1, Reason: wire.Overloaded, RetryMS: 50})
	r.step(0, 1, 5, 6, 0)
	clear(r.asks)
	r.now = r.standing(r.Servers[0]).restsUntil
	r.step(time.Millisecond, 1, 6, 6, 0)
}

func TestOneServerThatKeepsRefusingDoesNotEndALookup(t *testing.T) {
	r := newRig(t, 2)
	r.step(0, 1, 1, 0)
	r.speak(0)
	q := r.asks[1].queries[0]
	var ended error
	q.first.done = func(_ *Result, err error) { ended = err }
	refuse := func(a *ask) { r.Refused(a.to.Server, &wire.Refusal{ID: a.ID, Reason: wire.Overloaded}) }
	refuse(q.asked[0])
	r.step(0, 0, 1, 1)
	r.speak(1)
	r.standing(r.Servers[0]).restsUntil = r.now
	r.step(time.Second, 0, 2, 1) // the second server is late, so the first is asked again
	refuse(q.asked[2])
	if ended != nil {
		t.Fatal("one server was enough:", ended)
	}
	refuse(q.asked[1])
	if !errors.Is(ended, fault.ErrOverloaded) {
		t.Fatal("two servers of four were not enough:", ended)
	}
}

// The second server is slow, and the third has refused only another name.
func TestALookupIsRefusedWithinASecondWhileTheOperatorsAreOverloaded(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1, 1, 0, 0)
	var ended error
	r.asks[1].queries[0].first.done = func(_ *Result, err error) { ended = err }
	r.Refused(r.Servers[0], &wire.Refusal{ID: 1, Reason: wire.Overloaded, RetryMS: 250})
	r.step(0, 0, 1, 1, 0)
	expire := func(age time.Duration) { r.locked(func(then *async.Callbacks) { r.expire(r.now.Add(age), then) }) }
	if expire(time.Second); ended != nil {
		t.Fatal("one server was enough:", ended)
	}
	r.standing(r.Servers[2]).refused(r.now.Add(time.Millisecond), true)
	if expire(time.Second / 2); ended != nil {
		t.Fatal("the slow server was given no time:", ended)
	}
	if expire(time.Second); !errors.Is(ended, fault.ErrOverloaded) {
		t.Fatal("two servers of four were not enough:", ended)
	}
}

func TestWhatWasAskedOnALostStripeIsAskedAgainAtOnce(t *testing.T) {
	r, stripe := newRig(t, 3), new(sink)
	r.addStripe(stripe)
	r.step(0, 5, 0, 0, 0)
	r.LostStripe(stripe)
	r.step(0, 0, 0, 5, 0)
}

// A liar is quick with one name, and censors another. To close the stripe on which an honest server was asked for both would throw
// away the only answer that is coming.
func TestAStripeStaysOpenWhileOneOfItsNamesIsWaitedFor(t *testing.T) {
	r, needed, idle := newRig(t, 2), new(sink), new(sink)
	r.addStripe(needed)
	r.step(0, 2)
	r.addStripe(idle)
	slow := r.asks[1]
	r.backUp(slow)
	r.step(0, 0)
	q := slow.queries[0]
	quick := q.asked[1]
	q.answeredAt, q.answeredBy, q.first.ended, quick.queries[0] = r.now, quick, true, nil
	r.speak(0, 1)
	r.step(time.Second, 0)
	if needed.closed || !idle.closed {
		t.Fatalf("the stripe that is needed is closed: %v, and the idle one: %v", needed.closed, idle.closed)
	}
}

func TestAStripeThatOthersHaveOutrunIsClosed(t *testing.T) {
	r, stripe := newRig(t, 3), new(sink)
	r.addStripe(stripe)
	r.step(0, 1, 0, 0, 0)
	r.step(400*time.Millisecond, 0, 0, 1, 0)
	q := r.asks[1].queries[0]
	q.answeredAt, q.answeredBy = r.now, q.asked[1]
	r.now = r.now.Add(time.Second)
	r.supervise(r.now)
	if !stripe.closed {
		t.Fatal("it would be used again")
	}
}

// Thieves delay the way to the nearest server for three minutes, so it is outrun whenever it is tried. See journal/bugs/siege.md.
func TestAReaderReturnsToItsNearestServerTenSecondsAfterALongSiege(t *testing.T) {
	r := newRig(t, 3)
	nearest, end := r.Servers[0], r.now.Add(3*time.Minute)
	for now := r.now; now.Before(end); now = r.standing(nearest).bannedUntil.Add(raceEvery) {
		r.standing(nearest).strike(now, outrunBan)
	}
	if r.candidates(r.Servers, end.Add(10*time.Second))[0].Server != nearest {
		t.Fatalf("the nearest server is still passed over, until %v after the siege", r.standing(nearest).bannedUntil.Sub(end))
	}
}

// The four nearest servers hold every answer back, and the fifth was outrun once.
func TestSlowServersNearbyCannotKeepAFartherOneOutOfTheRaces(t *testing.T) {
	r := newRig(t, 5)
	for _, s := range r.Servers[:4] {
		r.standings[s] = &standing{health: health{raced: 620 * time.Millisecond, usual: 620 * time.Millisecond}}
	}
	r.standing(r.Servers[4]).strike(r.now, outrunBan)
	for range outrunBan/raceEvery + 3 {
		r.now = r.now.Add(raceEvery + time.Millisecond)
		r.arrived = append(r.arrived, new(lookup))
		r.makeQueries(r.now)
		r.dispatch(r.now, nil)
		r.speak(0, 1, 2, 3, 4)
	}
	if r.sinks[4].names == 0 {
		t.Fatalf("the servers were asked %+v", r.sinks)
	}
}

// The first server sits on the lookup, the reader has no credit to ask another, and the others have refused other names.
func TestALookupThatOnlyAnOverdueServerHoldsIsRefusedInAnOverload(t *testing.T) {
	r := newRig(t, 3)
	r.step(0, 1, 1, 0, 0)
	r.speak(0)
	var ended error
	r.asks[1].queries[0].first.done = func(_ *Result, err error) { ended = err }
	r.Full(r.Servers[1], r.now.Add(time.Millisecond))
	r.Full(r.Servers[2], r.now.Add(time.Millisecond))
	late := r.now.Add(time.Second)
	expire := func() { r.locked(func(then *async.Callbacks) { r.expire(late, then) }) }
	if expire(); ended != nil {
		t.Fatal("a server that keeps up was not waited for:", ended)
	}
	r.debt = 100 * leastCredit
	r.step(time.Second, 0, 1, 0, 0)
	if expire(); !errors.Is(ended, fault.ErrOverloaded) {
		t.Fatal("the lookup still waits:", ended)
	}
}

func TestABannedOperatorDoesNotKeepAnotherFromBeingDialled(t *testing.T) {
	r := newRig(t, 4)
	for _, s := range r.Servers[2:] {
		s.Attach(nil, 0)
	}
	before := r.census(r.now).enough
	r.standing(r.Servers[0]).strike(r.now, outrunBan)
	if after := r.census(r.now).enough; !before || after {
		t.Errorf("two of four are enough: %v, and with one of them banned: %v", before, after)
	}
}

func (*sink) Remote() transport.Remote { return transport.Remote{} }
