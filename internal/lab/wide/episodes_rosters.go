package wide

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/internal/lab/rig"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// changeRoster follows docs/recovery.md: it submits a change, and waits until every shard is in a new epoch.
func (s *script) changeRoster(draft func(*roster.Roster) (record.Content, error), meanwhile func()) bool {
	present := s.observer.Verifier().Roster()
	change := s.signOffline(get(draft(present)), present)
	epochs := s.epochs()
	var err error
	took, ok := s.until(stall, func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, writeLimit)
		defer cancel()
		_, err = s.observer.HandOverSeat(ctx, change)
		return err == nil
	})
	if !s.rec.check(changesComplete, ok, took, "the change was submitted in %.1f s (%v): %s", took.Seconds(), err, s.latest) {
		return false
	}
	meanwhile()
	for shard, epoch := range epochs {
		took, ended := s.until(stall, func() bool { return s.epoch(shard) > epoch })
		ok = s.rec.check(changesComplete, ended, took, "shard %d ended its epoch in %.1f s: %s", shard, took.Seconds(), s.latest) && ok
	}
	return ok
}

func (s *script) signOffline(change record.Content, present *roster.Roster) *record.Record {
	return get(change.Sign(s.id, present.Record, s.secrets.OfflineKeys(seats)...))
}

// trouble is what happens just after a change is certified.
func (s *script) trouble() {
	switch s.rng.IntN(4) {
	case 0:
		s.kill(s.allOperators()...)
		s.start(s.allOperators()...)
		s.note("%s, and all are killed once that is certified", s.latest)
	case 1:
		leader := s.ofSeats(s.leaders(1)...)
		s.pause(leader...)
		s.note("%s, and the leader is paused for 3 s once that is certified", s.latest)
		s.sleep(3 * time.Second)
		s.start(leader...)
	}
}

func (s *script) newKey(seat int) (successor roster.Operator, file string) {
	present, key := s.observer.Verifier().Roster(), record.GenerateKey()
	return rig.WithKey(present.Operators[seat], key), writeKey(s.path("roster-%d.key", present.Version()+1), key)
}

func (s *script) replace() { s.replaceSeat(s.honestSeats(1)[0], s.trouble) }

// replaceSeat gives a seat to a newcomer at another address. The seat's relay keeps the old key's warrant until it is restarted.
func (s *script) replaceSeat(seat int, meanwhile func()) {
	successor, newcomers := s.startNewcomers(seat)
	s.handOver(seat, successor, newcomers, meanwhile)
}

func (s *script) startNewcomers(seat int) (successor roster.Operator, newcomers []*node) {
	successor, file := s.newKey(seat)
	successor.Addrs = nil
	for _, old := range s.operators[seat] {
		n := &node{role: operator, name: old.name + "n", host: seat, port: old.port + 10, seat: seat, shard: old.shard, lab: s.lab, program: old.program, wrongBy: old.wrongBy, keyFile: file}
		newcomers, successor.Addrs = append(newcomers, n), append(successor.Addrs, n.addr())
	}
	s.start(newcomers...)
	return successor, newcomers
}

func (s *script) handOver(seat int, successor roster.Operator, newcomers []*node, meanwhile func()) {
	s.note("seat %d goes to a newcomer", seat)
	if s.changeRoster(func(r *roster.Roster) (record.Content, error) { return r.Replace(seat, successor) }, meanwhile) {
		s.demandLive(changesComplete, "after: "+s.latest, newcomers...)
		s.stop(s.operators[seat]...)
		s.operators[seat] = newcomers
	}
}

var endInLog = regexp.MustCompile(` end=([0-9a-f]{64})`)

// handoverWaits gives an honest seat to a newcomer while four others are down, so that only eight staying seats can
// show it where the old roster ended. It must wait and say so, even when given a false digest. With the digest from the
// outgoing operator's log, it must become the ninth voter.
func (s *script) handoverWaits() {
	list := s.honestSeats(1 + s.spare())
	outgoing := s.operators[list[0]]
	s.kill(s.ofSeats(list[1:]...)...)
	s.note("kill %v", list[1:])
	s.sleep(3 * time.Second)
	successor, newcomers := s.startNewcomers(list[0])
	tell := func(n *node, end string) {
		s.stop(n)
		n.trueEnd = end
		s.start(n)
	}
	demandWaiting := func() {
		all(newcomers, func(n *node) bool {
			took, ok := s.until(stall, func() bool { _, said := n.readiness(); return strings.Contains(said, "awaits true-end") })
			return s.rec.check(newcomersAwaitTheTrueEnd, ok, took, "%s took %.1f s to ask for the true end (%t)", n.name, took.Seconds(), ok)
		})
		s.window(event{Kind: kindParted, Promise: newcomersAwaitTheTrueEnd}, func() { s.sleep(8 * time.Second) })
	}
	s.handOver(list[0], successor, newcomers, func() {
		demandWaiting()
		s.note("the newcomer is given a false end")
		for _, n := range newcomers {
			tell(n, strings.Repeat("1", 64))
		}
		demandWaiting()
		s.note("the newcomer is given the true end, and %v are still down", list[1:])
		for shard, n := range newcomers {
			ends := endInLog.FindAllSubmatch(get(os.ReadFile(s.log(outgoing[shard]))), -1)
			if s.rec.check(newcomersAwaitTheTrueEnd, len(ends) > 0, 0, "%s has logged no end", outgoing[shard].name) {
				tell(n, string(ends[len(ends)-1][1]))
			}
		}
	})
	s.demandProgress(newcomersAwaitTheTrueEnd, stall, "after: "+s.latest)
}

// outageInChange gives a seat a new key while four others are down, and is slow to start that key. That leaves eight.
func (s *script) outageInChange() {
	list := s.honestSeats(1 + s.spare())
	s.kill(s.ofSeats(list[1:]...)...)
	s.note("kill %v", list[1:])
	s.sleep(6 * time.Second)
	s.rekeySeat(list[0], func() {})
	s.note("%v are down, and seat %d is between its old key and its new one", list[1:], list[0])
	// Make a reader who was handed the change. Only such a reader must refuse the old key's checkpoints, and the load
	// has none.
	v := s.observer.Verifier()
	handed := &caller{get(client.Dial(s.ctx, client.Config{
		Reveal: true, Genesis: s.genesis, Memory: client.NoMemory, HandedChanges: v.Changes(0),
		Dial: dialFrom(s.newSource()),
	})), viaNew, false}
	defer handed.Close()
	s.window(event{Kind: kindOutage, Promise: retiredKeysCountForNothing, Known: v.Roster().Version()}, func() {
		s.lookup(handed, kindStale, s.nameIn(0))
		s.sleep(15 * time.Second)
	})
	s.demandStatus("while " + s.latest)
}

func (s *script) rekey() { s.rekeySeat(s.leaders(1)[0], s.trouble) }

// rekeySeat leaves the seat stopped, and ready to start with the new key on the same directory.
func (s *script) rekeySeat(seat int, meanwhile func()) {
	successor, file := s.newKey(seat)
	s.note("seat %d gets a new key", seat)
	if s.changeRoster(func(r *roster.Roster) (record.Content, error) { return r.Replace(seat, successor) }, meanwhile) {
		s.stop(s.operators[seat]...)
		for _, n := range s.operators[seat] {
			n.keyFile = file
		}
	}
}

// rekeyAll gives every honest seat a new key at its old address, as the years will. Then one operator and all mirrors lose their disks.
func (s *script) rekeyAll() {
	list := s.honestSeats(seats)
	for _, seat := range list {
		s.rekeySeat(seat, func() {})
		s.start(s.operators[seat]...)
		if !s.demandLive(changesComplete, "after: "+s.latest, s.operators[seat]...) {
			return
		}
	}
	victims := slices.Concat(s.ofSeats(list[:min(1, s.spare())]...), s.mirrors)
	s.wipe(victims...)
	s.start(victims...)
	s.note("wipe %v and the mirrors, now that no honest seat has its first key", list[:min(1, s.spare())])
	s.sleep(5 * time.Second)
	reader := s.dial(viaNew)
	defer reader.Close()
	all([]func() bool{
		func() bool { return s.demandLive(forgetfulOperatorsReturn, "after: "+s.latest, s.ofSeats(list[0])...) },
		func() bool { return s.demandService(sleepersFollowChanges, "after: "+s.latest) },
		func() bool {
			took, ok := s.until(stall, func() bool { return s.lookup(reader, kindRead, s.nameIn(0)) })
			return s.rec.check(sleepersFollowChanges, ok, took, "a client with only the genesis file had a lookup answered (%t) in %.1f s after: %s", ok, took.Seconds(), s.latest)
		},
	}, func(demand func() bool) bool { return demand() })
}

// amend changes the rules. It first checks that eight offline keys are too few for that.
func (s *script) amend() {
	present := s.observer.Verifier().Roster()
	rules := present.Rules
	rules.UpdateBytes++
	draft := get(present.Amend(rules))
	s.demandNoChange("eight offline keys have changed the rules", get(draft.With(s.signOffline(draft, present).Shares[1:])))

	s.note("the rules are amended")
	s.changeRules(s.trouble)
}

// demandNoChange sends a bad change of roster, and checks that it is not saved. An error proves little, since the
// client would not believe such a certificate, or may have given up too soon. So a lookup must then show that the
// version has no record.
func (s *script) demandNoChange(otherwise string, change *record.Record) {
	ctx, cancel := context.WithTimeout(s.ctx, lookupLimit)
	defer cancel()
	_, refusal := s.observer.Submit(ctx, change)
	var newest *client.Result
	s.until(stall, func() bool {
		newest, _ = s.observer.Lookup(s.ctx, record.RosterName)
		return newest != nil
	})
	s.rec.check(changesVerify, refusal != nil && newest != nil && (newest.Record == nil || newest.Record.Version < change.Version), 0, "%s", otherwise)
}

func (s *script) changeRules(meanwhile func()) bool {
	return s.changeRoster(func(r *roster.Roster) (record.Content, error) {
		rules := r.Rules
		rules.ClaimBytes++
		return r.Amend(rules)
	}, meanwhile)
}

// manyChanges makes as many changes of roster as years would, until their list is more than a client may send in one
// message.
func (s *script) manyChanges() {
	for i := 0; i < 260 && s.changeRules(func() {}); i++ {
		if s.latest = fmt.Sprint("change ", i+2, " of the rules"); i%20 == 0 {
			s.note("%s", s.latest)
		}
	}
}

func (s *script) sleepers() { s.sleepThrough(tolerated + 1) }

// longSleepers keeps some servers away until fewer than five of the operators that they knew are left.
func (s *script) longSleepers() { s.sleepThrough(seats - tolerated) }

// sleepThrough keeps mirrors, gateways, a client and, if there is room, an operator away while some seats change hands.
func (s *script) sleepThrough(changes int) {
	list := s.honestSeats(changes + 1)
	asleep := s.readers()
	if s.spare() > 1 {
		asleep = append(asleep, s.operators[list[changes]]...)
	}
	for i, n := range asleep {
		if i%2 == 0 {
			s.pause(n)
		} else {
			s.kill(n)
		}
	}
	idle := s.dial(viaGo)
	defer idle.Close()
	s.lookup(idle, kindRead, s.nameIn(0))
	for _, seat := range list[:changes] {
		s.replaceSeat(seat, func() {})
	}
	s.start(s.all()...)
	s.note("wake those who slept through %d changes of roster", changes)
	s.demandService(sleepersFollowChanges, "after: "+s.latest)
	r := s.sign(get(client.DraftClaim(s.nameIn(0), nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil)
	took, ok := s.until(stall, func() bool { return s.save(idle, "claim", nil, r, writeLimit) == saved })
	s.rec.check(sleepersFollowChanges, ok, took, "an idle client's claim took %.1f s after %d changes of roster", took.Seconds(), changes)
}
