package wide

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/client"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A script harms a cluster under load. After each episode it repairs all that it broke, and demands that everything recovers.
type script struct {
	*load
	rng     *rand.Rand
	out     io.Writer
	latest  string
	forgot  bool // whether some operator has lost its memory in this episode
	offline [seats]record.PrivateKey
}

var episodes = map[string]func(*script){
	"calm": func(s *script) { s.served("nothing is harmed", 10*time.Second) },

	"mirrors-killed": (*script).mirrorsKilled, "mirrors-paused": (*script).mirrorsPaused, "mirrors-silent": (*script).mirrorsSilent,
	"mirrors-old": (*script).mirrorsOld, "mirrors-old-alone": (*script).mirrorsOldAlone, "mirrors-power-cut": (*script).mirrorsPowerCut,
	"gateways-paused": (*script).gatewaysPaused,

	"kill-all": (*script).killAll, "power-cut": (*script).powerCutAll, "power-cut-and-wipe": (*script).powerCutAndWipe, "power-cut-some": (*script).powerCutSome,
	"outage": (*script).outage, "blip": (*script).blip, "partition": (*script).partition,
	"long-partition": (*script).longPartition, "long-power-cut": (*script).longPowerCut, "gateways-cut-off": (*script).gatewaysCutOff, "relays-lonely": (*script).relaysLonely,
	"wipe-in-turn": (*script).wipeInTurn, "roll-back-in-turn": (*script).rollBackInTurn, "roll-back-and-restart-all": (*script).rollBackAndRestartAll,
	"roll-back-a-moment": (*script).rollBackAMoment, "kill-at-rejoin": (*script).killAtRejoin,
	"disks-full": (*script).disksFull, "many-changes": (*script).manyChanges, "ancient-disks": (*script).ancientDisks, "pause-all": (*script).pauseAll, "wipes-and-kills": (*script).wipesAndKills, "damage": (*script).damage,

	"leader-paused": (*script).leaderPaused, "leaders-deaf": (*script).leadersDeaf, "leaders-mute": (*script).leadersMute, "leaders-killed": (*script).leadersKilled,
	"slow-operator": (*script).slowOperator, "starved-operator": (*script).starvedOperator, "overload": (*script).overload, "race": (*script).bigRace,

	"replace": (*script).replace, "rekey": (*script).rekey, "amend": (*script).amend, "sleepers": (*script).sleepers,
	"outage-in-change": (*script).outageInChange, "rekey-all": (*script).rekeyAll,
	"chaos": (*script).chaos,

	"five-old-disks": (*script).fiveOldDisks,
}

func (s *script) note(format string, args ...any) {
	s.latest = fmt.Sprintf(format, args...)
	s.rec.add(event{Kind: kindFault, Note: s.latest})
	fmt.Fprintf(s.out, "%6.1fs %s\n", s.rec.now().Seconds(), s.latest)
}

func (s *script) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		must(s.ctx.Err())
	}
}

// wait sleeps for between half of most and all of it.
func (s *script) wait(most time.Duration) {
	s.sleep(most/2 + time.Duration(s.rng.Int64N(int64(most/2))))
}

func (s *script) spare() int { return max(0, tolerated-len(s.liars)) }

func (s *script) honestSeats(n int) []int {
	list := slices.DeleteFunc(s.rng.Perm(seats), func(seat int) bool { return slices.Contains(s.liars, seat) })
	return list[:min(n, len(list))]
}

func allBut(list ...int) (others []int) {
	for seat := range seats {
		if !slices.Contains(list, seat) {
			others = append(others, seat)
		}
	}
	return others
}

func (s *script) recover() bool {
	when, promise := "after: "+s.latest, 43
	if s.forgot {
		promise = 44
	}
	must(s.heal())
	s.start(s.all()...)
	s.note("heal")
	s.forgot = false
	ok := s.demandLive(promise, when, s.allOperators()...) && s.demandProgress(10, stall, when) && s.demandService(48, when)
	s.demandStatus(when)
	return ok
}

// window records that something held for as long as hold took.
func (s *script) window(kind, note string, hold func()) {
	e := event{Kind: kind, Start: s.rec.now(), Note: note}
	hold()
	s.rec.add(e)
}

// served holds a fault that leaves the operators alone, so every request is owed an answer.
func (s *script) served(note string, d time.Duration) {
	s.note("%s", note)
	s.window(kindServed, note, func() { s.sleep(d) })
}

func (s *script) mirrorsKilled() {
	s.kill(s.mirrors...)
	s.served("all mirrors and relays are killed", 6*time.Second)
	s.start(s.mirrors...)
	s.served("all mirrors and relays are starting", 6*time.Second)
}

func (s *script) mirrorsPaused() {
	s.pause(s.mirrors...)
	s.served("all mirrors and relays are paused", 22*time.Second)
}

func (s *script) mirrorsPowerCut() {
	s.pause(s.mirrors...)
	must(s.unplug(hostsOf(s.mirrors)...))
	s.served("all mirrors and relays are unplugged", 15*time.Second)
	s.powerCut(s.mirrors...)
}

func (s *script) mirrorsSilent() {
	must(s.cut(hostsOf(s.mirrors), allBut()))
	s.served("all mirrors and relays are cut off from the operators", 25*time.Second)
}

// mirrorsOld goes back to the disks of the run's first seconds.
func (s *script) mirrorsOld() {
	for range 2 {
		for _, n := range s.mirrors {
			if s.rng.IntN(3) == 0 {
				s.wipe(n)
			} else {
				s.rollBack(n)
			}
		}
		s.start(s.mirrors...)
		s.window(kindOldDisks, "", func() { s.served("all mirrors and relays are started on old or empty disks", 6*time.Second) })
	}
}

// mirrorsOldAlone has them catch up with nobody, while their own clients can reach no operator either.
func (s *script) mirrorsOldAlone() {
	s.rollBack(s.mirrors...)
	must(s.cut(hostsOf(s.mirrors), allBut()))
	s.start(s.mirrors...)
	s.window(kindOldDisks, "", func() {
		s.served("all mirrors and relays are started on old disks, and cut off from the operators", 12*time.Second)
	})
}

// gatewaysPaused freezes readers between their asks and the answers.
func (s *script) gatewaysPaused() {
	s.note("pause the gateways and mirrors in mid-request, again and again")
	for _, pause := range []time.Duration{300, 800, 1500, 1900, 3000, 7000} {
		readers := slices.Concat(s.gateways, s.mirrors)
		s.pause(readers...)
		s.sleep(pause * time.Millisecond)
		s.start(readers...)
		s.wait(time.Second)
	}
}

func (s *script) killAll() {
	for range 2 {
		s.wait(2 * time.Second)
		s.kill(s.all()...)
		late := s.honestSeats(s.spare())
		s.note("kill every process, and start all but seats %v", late)
		s.start(slices.Concat(s.ofSeats(allBut(late...)...), s.mirrors, s.gateways)...)
		s.demandProgress(10, stall, "after: "+s.latest)
		s.start(s.all()...)
	}
}

func (s *script) powerCutAll() {
	s.powerCut(slices.Concat(s.allOperators(), s.mirrors)...)
	s.note("cut the power of all operators and mirrors")
	s.wait(2 * time.Second)
}

// powerCutSome leaves the others with connections to hosts that have forgotten them.
func (s *script) powerCutSome() {
	for _, count := range []int{s.spare(), 7} {
		victims := s.ofSeats(s.honestSeats(count)...)
		s.powerCut(victims...)
		s.note("cut the power of %s", seatsOf(victims))
		s.wait(2 * time.Second)
		s.recover()
	}
}

func (s *script) powerCutAndWipe() {
	s.powerCutAll()
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.wipe(victims...)
	s.forgot = true
	s.note("cut the power of all, and wipe %s", seatsOf(victims))
}

func (s *script) outage() {
	victims := s.honestSeats(tolerated + 1)
	s.pause(s.ofSeats(victims[:2]...)...)
	s.kill(s.ofSeats(victims[2:]...)...)
	s.note("pause %v and kill %v", victims[:2], victims[2:])
	s.window(kindOutage, s.latest, func() {
		s.sleep(9 * time.Second)
		s.kill(s.gateways[0], s.mirrors[0])
		s.start(s.gateways[0], s.mirrors[0])
		s.sleep(9 * time.Second)
	})
}

// blip is workloads/blip.json: five pause for 5 s in a rush, which goes on.
func (s *script) blip() {
	s.rush.Store(int64(s.rushRate))
	defer s.rush.Store(0)
	s.note("a rush of %d claims a second", s.rushRate)
	s.sleep(8 * time.Second)
	s.demandProgress(10, stall, "in the rush, before the blip")
	victims := s.ofSeats(s.honestSeats(tolerated + 1)...)
	s.pause(victims...)
	s.note("pause %s for 5 s in a rush", seatsOf(victims))
	s.window(kindOutage, s.latest, func() { s.sleep(5 * time.Second) })
	s.start(victims...)
	s.sleep(12 * time.Second)
	s.demandProgress(45, prompt, "12 s after: "+s.latest)
}

func (s *script) overload() {
	s.rush.Store(int64(4 * s.rushRate))
	s.note("an overload of %d claims a second, in which the leader is killed and another is wiped", 4*s.rushRate)
	s.sleep(5 * time.Second)
	victims := s.leaders(2)
	s.kill(s.ofSeats(victims[0])...)
	if s.forgot = s.spare() > 1; s.forgot {
		s.wipe(s.ofSeats(victims[1])...)
	}
	s.sleep(3 * time.Second)
	s.start(s.all()...)
	s.sleep(7 * time.Second)
	s.rush.Store(0)
	s.sleep(20 * time.Second)
	s.demandProgress(45, prompt, "20 s after: "+s.latest)
}

// slowOperator lets one honest operator run for a third of the time.
func (s *script) slowOperator() { s.throttle(s.ofSeats(s.honestSeats(1)...), 50*time.Millisecond) }

// starvedOperator is one of just nine, and cannot keep up with the rush.
func (s *script) starvedOperator() {
	list := s.honestSeats(1 + s.spare())
	s.kill(s.ofSeats(list[1:]...)...)
	s.note("kill %v", list[1:])
	s.sleep(4 * time.Second)
	s.throttle(s.ofSeats(list[0]), 10*time.Millisecond)
}

func (s *script) throttle(victim []*node, turn time.Duration) {
	s.rush.Store(int64(s.rushRate))
	defer s.rush.Store(0)
	s.note("%s runs for %v after each pause of 100 ms, in a rush of %d claims a second", seatsOf(victim), turn, s.rushRate)
	done := make(chan struct{})
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for {
			s.pause(victim...)
			time.Sleep(100 * time.Millisecond)
			s.start(victim...)
			select {
			case <-done:
				return
			case <-time.After(turn):
			}
		}
	})
	defer throttle.Wait()
	defer close(done)
	s.sleep(30 * time.Second)
	s.demandProgress(46, stall, "while "+s.latest)
}

// partition leaves no side nine keys, though the liars are on both, and the mirrors reach all.
func (s *script) partition() {
	list := s.honestSeats(seats)
	size := 8 - len(s.liars)
	for len(list) > size {
		must(s.cut(list[:size], list[size:]))
		must(s.cut(list[size:], list[:size]))
		list = list[size:]
	}
	s.note("part the honest operators into groups of at most %d", size)
	s.sleep(200 * time.Millisecond)
	s.window(kindParted, s.latest, func() { s.sleep(12 * time.Second) })
}

// longCut ends just after one of TCP's retransmissions, which by then are 100 s apart.
const longCut = 125 * time.Second

// longPartition parts five honest operators from the rest, so that neither side has a quorum.
func (s *script) longPartition() {
	few := s.honestSeats(tolerated + 1)
	must(s.sever(few, allBut(few...)))
	s.note("no packet passes between %v and the other operators for %v", few, longCut)
	s.window(kindParted, s.latest, func() { s.sleep(longCut) })
}

// longPowerCut has five hosts stay dark for a while, and then start afresh.
func (s *script) longPowerCut() {
	few := s.honestSeats(tolerated + 1)
	must(s.sever(few, slices.Concat(allBut(few...), hostsOf(s.mirrors), hostsOf(s.gateways))))
	s.powerCut(s.ofSeats(few...)...)
	s.note("%v have no power for %v", few, longCut)
	s.window(kindOutage, s.latest, func() { s.sleep(longCut) })
}

// gatewaysCutOff takes the uplink of every mirror and gateway away. The operators are well throughout.
func (s *script) gatewaysCutOff() {
	must(s.sever(hostsOf(s.gateways), slices.Concat(allBut(), hostsOf(s.mirrors))))
	must(s.sever(hostsOf(s.mirrors), allBut()))
	s.note("no packet passes between the gateways, the mirrors and the operators for %v", longCut)
	s.sleep(longCut)
}

// relaysLonely leaves each mirror its own operator and no other. A relay then takes writes and answers pings, but can prove no lookup.
func (s *script) relaysLonely() {
	for _, n := range s.mirrors {
		must(s.sever([]int{n.host}, allBut(n.seat)))
	}
	s.served("each mirror and relay reaches only its own operator", 25*time.Second)
}

// inTurn harms all honest operators, as many at a time as may lose their memory, and waits for each to be live again.
func (s *script) inTurn(what string, harm func(...*node)) {
	for group := range slices.Chunk(s.honestSeats(seats), max(1, s.spare())) {
		victims := s.ofSeats(group...)
		harm(victims...)
		s.note("%s %v", what, group)
		s.start(victims...)
		if !s.demandLive(44, "after: "+s.latest, victims...) {
			return
		}
	}
}

func (s *script) wipeInTurn() { s.inTurn("wipe", s.wipe) }

// rollBackInTurn takes every disk back to one moment, one group after another.
func (s *script) rollBackInTurn() {
	s.snapshot(honest(s.allOperators())...)
	s.wait(4 * time.Second)
	s.inTurn("roll back", s.rollBack)
}

func (s *script) rollBackAndRestart(age time.Duration) {
	victims := s.ofSeats(s.honestSeats(s.spare())...)
	s.snapshot(victims...)
	s.wait(age)
	s.kill(s.allOperators()...)
	s.rollBack(victims...)
	s.forgot = true
	s.note("kill all, and roll %s back by up to %v", seatsOf(victims), age)
}

func (s *script) rollBackAndRestartAll() { s.rollBackAndRestart(6 * time.Second) }
func (s *script) rollBackAMoment()       { s.rollBackAndRestart(40 * time.Millisecond) }

// killAtRejoin strikes when a peer has begun the epoch that lets the wiped operator in.
func (s *script) killAtRejoin() {
	list := s.honestSeats(2)
	victim, peer := s.operators[list[0]][0], s.operators[list[1]][0]
	s.wipe(victim)
	s.forgot = true
	for range 2 {
		granted := s.awaitLog(peer, "msg=live")
		s.start(victim)
		granted(stall)
		s.kill(victim)
		s.note("kill the wiped %s just as its rejoin is granted", victim.name)
	}
}

// ancientDisks go back to before their own seats' new keys, a rejoin and a restart of all.
func (s *script) ancientDisks() {
	list := s.honestSeats(s.spare())
	victims := s.ofSeats(list...)
	s.snapshot(victims...)
	for _, seat := range list[:(len(list)+1)/2] {
		s.rekeySeat(seat, s.trouble)
		s.start(s.operators[seat]...)
		s.demandLive(51, "after: "+s.latest, s.operators[seat]...)
	}
	s.wait(3 * time.Second)
	s.kill(s.allOperators()...)
	s.rollBack(slices.Concat(victims, s.mirrors)...)
	s.forgot = true
	s.note("kill all, and roll %v and the mirrors back to before the changes of key", list)
}

// pauseAll outlasts every timer, even that of an idle connection. Only the clients go on.
func (s *script) pauseAll() {
	s.pause(s.all()...)
	s.note("pause every server for 65 s")
	s.sleep(65 * time.Second)
}

// wipesAndKills wipes the leaders again as soon as they are back, and kills them as they return.
func (s *script) wipesAndKills() {
	victims := s.ofSeats(s.leaders(s.spare())...)
	s.wipe(victims...)
	s.start(victims...)
	s.note("wipe the next leaders %s", seatsOf(victims))
	s.demandLive(44, "after: "+s.latest, victims...)
	s.wipe(victims...)
	s.forgot = true
	s.note("wipe %s again, and kill them twice as they return", seatsOf(victims))
	for range 2 {
		s.start(victims...)
		s.wait(time.Second)
		s.kill(victims...)
	}
}

// disksFull lets no file of an honest server grow beyond a size that its busiest will soon reach, so that a write is cut short.
func (s *script) disksFull() {
	victims := honest(slices.Concat(s.allOperators(), s.mirrors))
	for _, n := range victims {
		var largest int64
		filepath.Walk(s.path("data-%s", n.name), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				largest = max(largest, info.Size())
			}
			return nil
		})
		n.mayExit.Store(true)
		s.do(exec.Command("prlimit", "--pid", fmt.Sprint(n.process.Load().Pid()), fmt.Sprint("--fsize=", largest+s.rng.Int64N(20_000))))
	}
	s.note("the disks of all operators and mirrors fill up")
	s.sleep(8 * time.Second)
	exited := len(victims) - len(processes(victims))
	s.rec.check(49, exited > 0, time.Nanosecond, "%d of %d servers exited when their disks were full", exited, len(victims))
	s.kill(victims...)
	for _, n := range victims {
		n.mayExit.Store(false)
	}
}

// manyChanges is what the years bring. The list of changes outgrows what a client may send in one message.
func (s *script) manyChanges() {
	for i := 0; i < 260 && s.changeRules(func() {}); i++ {
		if s.latest = fmt.Sprint("change ", i+2, " of the rules"); i%20 == 0 {
			s.note("%s", s.latest)
		}
	}
}

func (s *script) damage() {
	for i, seat := range s.honestSeats(s.spare()) {
		n := s.operators[seat][s.rng.IntN(s.shards)]
		s.kill(n)
		file := s.path("data-%s/%s", n.name, []string{"ledger-pages", "ledger-checkpoint"}[i%2])
		data := get(os.ReadFile(file))
		data[len(data)/2] ^= 0xff
		must(os.WriteFile(file, data, 0o600))
		s.note("damage %s", file[len(s.dir):])
	}
	s.forgot = true
}

// prompt is the limit where the documents speak of seconds. Four bad leaders in a row are said to cost about 7.
const prompt = 15 * time.Second

// leaders returns the next n honest seats that are to lead shard 0.
func (s *script) leaders(n int) (list []int) {
	for seat := s.foremost(0).Leader; len(list) < n; seat = (seat + 1) % seats {
		if !slices.Contains(s.liars, seat) {
			list = append(list, seat)
		}
	}
	return list
}

func (s *script) endure(format string, args ...any) {
	s.note(format, args...)
	s.demandProgress(41, prompt, "while "+s.latest)
}

func (s *script) leaderPaused() {
	victims := s.leaders(min(1, s.spare()))
	s.pause(s.ofSeats(victims...)...)
	s.endure("the leader %v is paused for 35 s", victims)
	s.sleep(35 * time.Second)
}

func (s *script) leadersKilled() {
	victims := s.leaders(s.spare())
	s.kill(s.ofSeats(victims...)...)
	s.endure("the next leaders %v are dead", victims)
}

func (s *script) leadersDeaf() {
	victims := s.leaders(s.spare())
	must(s.cut(allBut(), victims))
	s.endure("the next leaders %v hear no peer", victims)
}

func (s *script) leadersMute() {
	victims := s.leaders(s.spare())
	must(s.cut(victims, allBut()))
	s.endure("no peer hears the next leaders %v", victims)
}

// bigRace has 300 claimants, behind 30 new clients, go for one name at once.
func (s *script) bigRace() {
	s.note("300 claimants race for one name, three times")
	for range 3 {
		name := s.use(secretName())
		s.keepApart(name)
		all(make([]struct{}, 30), func(struct{}) bool {
			c := s.dial("new")
			defer c.Close()
			return all(make([]struct{}, 10), func(struct{}) bool {
				r := s.sign(record.Content{Name: name, Version: 1, Owner: s.newOwner(record.Owner{}), Data: dataOf(s.token())}, nil)
				began := time.Now()
				outcome := s.save(c, "race", nil, r, writeLimit)
				return s.rec.check(12, (outcome == saved || outcome == lost) && time.Since(began) < 10*time.Second, time.Since(began), "a claim in a race was %s", outcome)
			})
		})
	}
}

// changeRoster follows docs/operating.md: it submits a change, and waits until every shard is in a new epoch.
func (s *script) changeRoster(draft func(*roster.Roster) (record.Content, error), meanwhile func()) bool {
	present := s.observer.Verifier().Roster()
	change := get(get(draft(present)).Sign(s.id, present.Record, s.offline[:]...))
	epochs := make([]uint64, s.shards)
	for shard := range epochs {
		epochs[shard] = s.epoch(shard)
	}
	var err error
	took, ok := s.until(stall, func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, writeLimit)
		defer cancel()
		_, err = s.observer.HandOverSeat(ctx, change)
		return err == nil
	})
	if !s.rec.check(51, ok, took, "the change was submitted in %.1f s (%v): %s", took.Seconds(), err, s.latest) {
		return false
	}
	meanwhile()
	for shard, epoch := range epochs {
		took, ended := s.until(stall, func() bool { return s.epoch(shard) > epoch })
		ok = s.rec.check(51, ended, took, "shard %d ended its epoch in %.1f s: %s", shard, took.Seconds(), s.latest) && ok
	}
	return ok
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
	successor = present.Operators[seat]
	successor.Key, successor.SealingKey = key.Public(), roster.SealingKeyOf(key)
	return successor, writeKey(s.path("roster-%d.key", present.Version()+1), key)
}

func (s *script) replace() { s.replaceSeat(s.honestSeats(1)[0], s.trouble) }

// replaceSeat gives a seat to a newcomer at another address. The seat's relay keeps the old key's warrant until it is restarted.
func (s *script) replaceSeat(seat int, meanwhile func()) {
	successor, file := s.newKey(seat)
	successor.Addrs = nil
	var newcomers []*node
	for _, old := range s.operators[seat] {
		n := &node{role: operator, name: old.name + "n", host: seat, port: old.port + 10, seat: seat, shard: old.shard, lab: s.lab, keyFile: file}
		newcomers, successor.Addrs = append(newcomers, n), append(successor.Addrs, n.addr())
	}
	s.start(newcomers...)
	s.retired = append(s.retired, newcomers...)
	s.note("seat %d goes to a newcomer", seat)
	if s.changeRoster(func(r *roster.Roster) (record.Content, error) { return r.Replace(seat, successor) }, meanwhile) {
		s.demandLive(51, "after: "+s.latest, newcomers...)
		s.stop(s.operators[seat]...)
		s.operators[seat] = newcomers
	}
}

// outageInChange gives a seat a new key while four others are down, and is slow to start that key. That leaves eight.
func (s *script) outageInChange() {
	list := s.honestSeats(1 + s.spare())
	s.kill(s.ofSeats(list[1:]...)...)
	s.note("kill %v", list[1:])
	s.sleep(6 * time.Second)
	s.rekeySeat(list[0], func() {})
	s.note("%v are down, and seat %d is between its old key and its new one", list[1:], list[0])
	s.window(kindOutage, s.latest, func() { s.sleep(15 * time.Second) })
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
		if !s.demandLive(51, "after: "+s.latest, s.operators[seat]...) {
			return
		}
	}
	victims := slices.Concat(s.ofSeats(list[:min(1, s.spare())]...), s.mirrors)
	s.wipe(victims...)
	s.start(victims...)
	s.note("wipe %v and the mirrors, now that no honest seat has its first key", list[:min(1, s.spare())])
	s.sleep(5 * time.Second)
	reader := s.dial("new")
	defer reader.Close()
	all([]func() bool{
		func() bool { return s.demandLive(44, "after: "+s.latest, s.ofSeats(list[0])...) },
		func() bool { return s.demandService(52, "after: "+s.latest) },
		func() bool {
			took, ok := s.until(stall, func() bool { return s.lookup(reader, kindRead, s.nameIn(0)) })
			return s.rec.check(52, ok, took, "a client with only the genesis file had a lookup answered (%t) in %.1f s after: %s", ok, took.Seconds(), s.latest)
		},
	}, func(demand func() bool) bool { return demand() })
}

func (s *script) amend() {
	s.note("the rules are amended")
	s.changeRules(s.trouble)
}

func (s *script) changeRules(meanwhile func()) bool {
	return s.changeRoster(func(r *roster.Roster) (record.Content, error) {
		rules := r.Rules
		rules.ClaimBytes++
		return r.Amend(rules)
	}, meanwhile)
}

// sleepers keeps mirrors, gateways, a client and, if there is room, an operator away while five seats change hands.
func (s *script) sleepers() {
	list := s.honestSeats(6)
	asleep := slices.Concat(s.mirrors, s.gateways)
	if s.spare() > 1 {
		asleep = append(asleep, s.operators[list[5]]...)
	}
	for i, n := range asleep {
		if i%2 == 0 {
			s.pause(n)
		} else {
			s.kill(n)
		}
	}
	idle := s.dial("go")
	defer idle.Close()
	s.lookup(idle, kindRead, s.nameIn(0))
	for _, seat := range list[:5] {
		s.replaceSeat(seat, func() {})
	}
	s.start(s.all()...)
	s.note("wake those who slept through five changes of roster")
	s.demandService(52, "after: "+s.latest)
	r := s.sign(get(client.DraftClaim(s.nameIn(0), nil, s.newOwner(record.Owner{}), dataOf(s.token()))), nil)
	took, ok := s.until(stall, func() bool { return s.save(idle, "claim", nil, r, writeLimit) == saved })
	s.rec.check(52, ok, took, "an idle client's claim took %.1f s after five changes of roster", took.Seconds())
}

// chaos waits for nothing. Only operators of one fixed group lose their memory, so that those and the liars never exceed four.
func (s *script) chaos() {
	forgetful := s.honestSeats(s.spare())
	s.forgot = true
	s.snapshot(s.ofSeats(forgetful...)...)
	s.note("chaos, in which %v may lose their memory", forgetful)
	for began := time.Now(); time.Since(began) < 40*time.Second; s.wait(1500 * time.Millisecond) {
		list := s.rng.Perm(seats)[:1+s.rng.IntN(6)]
		some, reader := s.ofSeats(list...), slices.Concat(s.mirrors, s.gateways)[s.rng.IntN(len(s.mirrors)+len(s.gateways))]
		switch dice := s.rng.IntN(14); {
		case dice == 0:
			s.kill(append(some, reader)...)
			s.note("  kill %v and %s", list, reader.name)
		case dice == 1:
			s.pause(append(some, reader)...)
			s.note("  pause %v and %s", list, reader.name)
		case dice == 2:
			must(s.heal())
			must(s.cut(list, allBut(list...)))
			s.note("  nobody else hears %v", list)
		case dice == 3:
			must(s.heal())
			must(s.cut(allBut(list...), list))
			s.note("  %v hear nobody else", list)
		case dice == 4:
			s.powerCut(some...)
			s.start(some...)
			s.note("  cut the power of %v, and start them", list)
		case dice < 7 && len(forgetful) > 0:
			victim := s.ofSeats(forgetful[s.rng.IntN(len(forgetful))])
			if dice == 5 {
				s.wipe(victim...)
				s.note("  wipe %s", seatsOf(victim))
			} else {
				s.rollBack(victim...)
				s.note("  roll back %s", seatsOf(victim))
			}
			s.start(victim...)
		case dice == 7 && reader.role == mirror:
			s.rollBack(reader)
			s.start(reader)
			s.note("  roll back %s", reader.name)
		default:
			must(s.heal())
			s.start(s.all()...)
		}
	}
	s.latest = "chaos"
}

// fiveOldDisks is beyond what docs/threat-model.md defends, though nobody lies. Four operators are paused while the other nine
// save writes. Then five of those nine return on old disks, and the four that know better are down for a while.
func (s *script) fiveOldDisks() {
	list := s.rng.Perm(seats)
	behind, old, wise := s.ofSeats(list[:4]...), s.ofSeats(list[4:9]...), s.ofSeats(list[9:]...)
	s.pause(s.allOperators()...)
	s.kill(behind...)
	s.snapshot(old...)
	s.start(wise...)
	s.sleep(5 * time.Second)
	s.kill(slices.Concat(wise, s.mirrors)...)
	s.rollBack(old...)
	s.start(slices.Concat(behind, old)...)
	s.forgot = true
	s.note("%v were down for 5 s; now %v have old disks, and %v are down", list[:4], list[4:9], list[9:])
	s.sleep(10 * time.Second)
}
