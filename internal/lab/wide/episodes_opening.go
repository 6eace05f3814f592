package wide

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/net/transport"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

const (
	// ample is an allowance that no plan uses up.
	ample = 1_000_000
	// drawCheckpoints makes a window so long that most of it is more than entryTime before its end.
	drawCheckpoints = 24
	// drawLimit is how long a claim may take that has to outlast a fault and two windows.
	drawLimit = stall + 2*drawCheckpoints*time.Second
	// callAtSeat begins the Call of a claim that one seat alone was given.
	callAtSeat = "at seat "
)

// adopt changes the rules of the opening, and returns once every honest operator works under the new ones.
func (s *script) adopt(opening roster.Opening, what string) bool {
	s.note("%s", what)
	return s.changeRoster(func(r *roster.Roster) (record.Content, error) {
		rules := r.Rules
		rules.Opening = opening
		return r.Amend(rules)
	}, func() {}) && s.demandLive(changesComplete, "after: "+what, s.allOperators()...)
}

func (s *script) liftRules() {
	must(s.heal())
	s.start(s.all()...)
	s.adopt(roster.Opening{}, "the rules of the opening are lifted")
}

// submitAt sends one seat a message of its own making, if that seat can be reached, and reads no reply.
func (l *load) submitAt(seat, shard int, fill func(*wire.Submit)) {
	ctx, cancel := context.WithTimeout(l.ctx, time.Second)
	defer cancel()
	o, m := l.observer.Verifier().Roster().Operators[seat], new(wire.Submit)
	conn, err := transport.Dialer{Registry: l.id, TCP: dialFrom(l.newSource())}.Dial(ctx, o.Addrs[shard], shard, o.Key)
	if err != nil {
		return
	}
	fill(m)
	conn.Send(m)
	time.AfterFunc(3*time.Second, func() { conn.Close() })
}

// offerClaim signs a claim that one seat alone is to be given, and records that.
func (l *load) offerClaim(name string, seat int) *record.Record {
	r := l.sign(record.Content{Name: name, Version: 1, Owner: record.Sole(l.owners.Keys[0].Public()), Data: dataOf(l.token())}, nil)
	l.rec.add(event{Kind: kindOffer, Call: fmt.Sprint(callAtSeat, seat), Start: l.rec.Now(), Name: name, Sent: r.Bytes()})
	return r
}

// push gives new claims straight to one seat, as a client would that heeds no rule. It returns their names.
func (l *load) push(seat, shard, count int) (names []string) {
	sealer := seal.NewSealer(l.id, l.observer.Verifier().Roster())
	l.submitAt(seat, shard, func(m *wire.Submit) {
		for range count {
			name := l.nameIn(shard)
			l.names.KeepApart(name)
			names, m.Envelopes = append(names, name), append(m.Envelopes, sealer.Seal(l.offerClaim(name, seat)))
		}
	})
	return names
}

// keepPushing gives each seat of one shard some claims in each second while harm runs, and records those that it finds saved.
func (s *script) keepPushing(shard, first, then int, harm func()) {
	done := make(chan struct{})
	var pushing sync.WaitGroup
	defer pushing.Wait()
	defer close(done)
	for seat := range seats {
		pushing.Go(func() {
			for waiting := s.push(seat, shard, first); ; waiting = append(waiting, s.push(seat, shard, then)...) {
				select {
				case <-done:
					s.stillAbsent(s.crowd[seat], waiting)
					return
				case <-time.After(time.Second):
					waiting = s.stillAbsent(s.crowd[seat], waiting)
				}
			}
		})
	}
	harm()
}

// stillAbsent looks names up, records those that have a record, and returns the others.
func (l *load) stillAbsent(c *caller, names []string) (absent []string) {
	ctx, cancel := context.WithTimeout(l.ctx, lookupLimit)
	defer cancel()
	began := l.rec.Now()
	records, _ := c.LookupAll(ctx, names, 0)
	for i, r := range records {
		if r == nil {
			absent = append(absent, names[i])
		} else {
			l.rec.add(event{Kind: kindRead, Via: c.via, Call: "LookupAll", Name: names[i], Start: began, Got: [][]byte{r.Bytes()}, Outcome: answered})
		}
	}
	return absent
}

// shakeMemories restarts operators in ways that make them forget what they can, since the opening's phase and the
// allowances must outlast that. The caller has taken the snapshots.
func (s *script) shakeMemories(forgetful []int) {
	s.sleep(4 * time.Second)
	s.kill(s.allOperators()...)
	s.start(s.allOperators()...)
	s.note("  all operators are killed and started")
	s.demandLive(restartedOperatorsReturn, "under the rules of an opening", s.allOperators()...)
	s.sleep(4 * time.Second)
	for i, seat := range forgetful {
		[]func(...*node){s.wipe, s.rollBack}[i%2](s.ofSeats(seat)...)
	}
	s.start(s.allOperators()...)
	s.note("  %v start on empty and old disks", forgetful)
	s.demandLive(forgetfulOperatorsReturn, "under the rules of an opening", s.allOperators()...)
	s.sleep(4 * time.Second)
}

// bell closes the registry for a minute. Claims are pushed at every seat until after the opening, and some claimants wait for it.
func (s *script) bell() {
	defer s.liftRules()
	forgetful := s.honestSeats(s.spare())
	s.snapshot(s.ofSeats(forgetful...)...)
	opens := time.Unix(time.Now().Add(time.Minute).Unix(), 0)
	rules := roster.Opening{OpensAt: opens.Unix(), DrawUntil: opens.Unix(), DrawCheckpoints: roster.DefaultDrawCheckpoints, ClaimsPerDay: ample, ClaimsBurst: ample}
	if !s.adopt(rules, "the registry is closed for a minute") {
		return
	}
	s.rec.add(event{Kind: kindClosed, Start: s.rec.Now(), End: opens.Sub(s.rec.Began), Note: s.latest})
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for range 10 {
		name := s.nameApart()
		for range 3 {
			waiting.Go(func() {
				c := s.dial(viaNew)
				defer c.Close()
				ctx, cancel := context.WithDeadline(s.ctx, opens.Add(stall))
				defer cancel()
				err := c.AwaitOpening(ctx, name)
				s.rec.check(nothingBeforeTheBell, err == nil && !time.Now().Before(opens), 0, "the wait ended %v after the opening: %v", time.Since(opens), err)
				s.enterDraw(c, name)
			})
		}
	}
	s.keepPushing(s.rng.IntN(s.shards), 1, 1, func() {
		s.demandNotOpen(opens)
		s.shakeMemories(forgetful)
		s.sleep(time.Until(opens) + 2*time.Second)
	})
}

// demandNotOpen checks that a client is told the opening time, although it has only the genesis file, which names no
// opening.
func (s *script) demandNotOpen(opens time.Time) {
	c, name, token := s.dial(viaNew), s.nameIn(0), s.token()
	defer c.Close()
	s.write(c, event{Call: "Claim", Name: name, Token: token}, writeLimit, func(ctx context.Context) (*client.Outcome, error) {
		outcome, err := c.Claim(ctx, name, s.newOwner(record.Owner{}), dataOf(token), s.signers...)
		closed, ok := errors.AsType[*client.NotOpenError](err)
		s.rec.check(nothingBeforeTheBell, ok && closed.OpensAt.Equal(opens), 0, "a claim %v before the opening ended with: %v", time.Until(opens), err)
		return outcome, err
	})
}

// enterDraw makes one call of Claim, which must be told who has won.
func (l *load) enterDraw(c *caller, name string) {
	token, began := l.token(), time.Now()
	outcome := l.write(c, event{Call: "Claim", Note: noteEntrant, Name: name, Token: token}, drawLimit, func(ctx context.Context) (*client.Outcome, error) {
		return c.Claim(ctx, name, l.newOwner(record.Owner{}), dataOf(token), l.signers...)
	})
	l.rec.check(drawsLoseNoClaim, outcome == saved || outcome == lost, time.Since(began), "a claim of %s in a draw was %s", name, outcome)
}

func (s *script) adoptDraws() bool {
	rules := roster.Opening{DrawUntil: time.Now().Add(time.Hour).Unix(), DrawCheckpoints: drawCheckpoints, ClaimsPerDay: ample, ClaimsBurst: ample}
	return s.adopt(rules, "claims are settled by draws")
}

// draws has rivals enter window after window, each of which is harmed in another way.
func (s *script) draws() {
	defer s.liftRules()
	if !s.adoptDraws() {
		return
	}
	var rivals sync.WaitGroup
	defer rivals.Wait()
	enter := func(d time.Duration) {
		for began := time.Now(); time.Since(began) < d; s.sleep(250 * time.Millisecond) {
			name := s.nameApart()
			for i := range 1 + intN(4) {
				rivals.Go(func() {
					time.Sleep(time.Duration(i) * 300 * time.Millisecond)
					s.someone(func(c *caller) { s.enterDraw(c, name) })
				})
			}
		}
	}
	few := s.leaders(s.spare())
	for _, harm := range []harm{
		{fmt.Sprint("kill ", few), func() { s.kill(s.ofSeats(few...)...) }},
		{"kill all operators", func() { s.kill(s.allOperators()...) }},
		{"pause five", func() { s.pause(s.ofSeats(s.honestSeats(tolerated + 1)...)...) }},
		{"cut the leader off", func() { must(s.sever(s.leaders(1), allBut())) }},
		{fmt.Sprint("wipe ", few), func() { s.wipe(s.ofSeats(few...)...) }},
	} {
		s.window(event{Kind: kindDrawing}, func() { enter(entryTime + 8*time.Second + time.Duration(s.rng.IntN(6))*time.Second) })
		harm.do()
		s.note("  %s, in a draw", harm.what)
		enter(3 * time.Second)
		must(s.heal())
		s.start(s.all()...)
		s.demandLive(forgetfulOperatorsReturn, "after: "+s.latest, s.allOperators()...)
		enter(6 * time.Second)
	}
}

// drawAbsence keeps one honest operator away for longer than a window. With four liars who help only their own bundles,
// no other claim can enter the log meanwhile. For each name, an honest claimant races a friend of the liars, who hands
// them its claim unsealed.
func (s *script) drawAbsence() {
	defer s.liftRules()
	if !s.adoptDraws() {
		return
	}
	c := s.dial(viaNew)
	defer c.Close()
	s.until(stall, func() bool { return s.lookup(c, kindRead, s.dynamicNames[0]) }) // It learns the roster while it can.
	var rivals sync.WaitGroup
	defer rivals.Wait()
	absent := s.ofSeats(s.honestSeats(1)...)
	s.pause(absent...)
	defer s.start(absent...)
	s.note("  pause %s for 40 s, in a draw", seatsOf(absent))
	s.window(event{Kind: kindDrawing}, func() {
		for range 40 {
			name, liar := s.nameApart(), pick(s.liars)
			rivals.Go(func() { s.enterDraw(c, name) })
			s.submitAt(liar, record.HashName(name).Shard(s.shards), func(m *wire.Submit) { m.Updates = [][]byte{s.offerClaim(name, liar).Bytes()} })
			s.sleep(250 * time.Millisecond)
		}
		s.sleep(30 * time.Second)
	})
}

// rations gives each seat a small allowance, and far more claims than that. No restart and no loss of a disk may fill it again.
func (s *script) rations() {
	const burst, perDay = 40, 4320
	defer s.liftRules()
	forgetful, began := s.honestSeats(s.spare()), time.Now()
	if !s.adopt(roster.Opening{ClaimsPerDay: perDay, ClaimsBurst: burst}, "claims are rationed") {
		return
	}
	w := event{Kind: kindRationed, Start: s.rec.Now(), Note: s.latest, Shards: s.shards}
	s.snapshot(s.ofSeats(forgetful...)...)
	s.keepPushing(s.rng.IntN(s.shards), burst+10, 3, func() { s.shakeMemories(forgetful) })
	w.Allowance = burst + 1 + int(perDay*time.Since(began).Hours()/24)
	s.rec.add(w)
}
