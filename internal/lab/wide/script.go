package wide

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ark-registry/ark/record"
)

// A script harms a cluster under load. After each episode it repairs all that it broke, and demands that everything recovers.
type script struct {
	*load
	rng     *rand.Rand
	out     io.Writer
	latest  string  // the last thing that was done
	owed    promise // by which the operators must return after this episode, if it is not that of a plain restart
	billing billing
}

// A harm is one step of an episode that has several.
type harm struct {
	what string
	do   func()
}

var episodes = map[string]func(*script){
	"calm": (*script).calm,

	"mirrors-killed":    (*script).mirrorsKilled,
	"mirrors-paused":    (*script).mirrorsPaused,
	"mirrors-silent":    (*script).mirrorsSilent,
	"mirrors-old":       (*script).mirrorsOld,
	"mirrors-old-alone": (*script).mirrorsOldAlone,
	"mirrors-power-cut": (*script).mirrorsPowerCut,
	"relays-lonely":     (*script).relaysLonely,
	"primary-old":       (*script).primaryOld,
	"primary-cut-off":   (*script).primaryCutOff,
	"gateways-paused":   (*script).gatewaysPaused,
	"copy-old":          (*script).copyOld,
	"gateways-cut-off":  (*script).gatewaysCutOff,

	"kill-all":        (*script).killAll,
	"rolling-restart": (*script).rollingRestart,
	"crash-loop":      (*script).crashLoop,
	"pause-all":       (*script).pauseAll,
	"power-cut":       (*script).powerCutAll,
	"power-cut-some":  (*script).powerCutSome,
	"long-power-cut":  (*script).longPowerCut,
	"outage":          (*script).outage,
	"partition":       (*script).partition,
	"long-partition":  (*script).longPartition,
	"chaos":           (*script).chaos,

	"wipe-in-turn":              (*script).wipeInTurn,
	"wipes-and-kills":           (*script).wipesAndKills,
	"power-cut-and-wipe":        (*script).powerCutAndWipe,
	"kill-at-rejoin":            (*script).killAtRejoin,
	"roll-back-in-turn":         (*script).rollBackInTurn,
	"roll-back-and-restart-all": (*script).rollBackAndRestartAll,
	"roll-back-a-moment":        (*script).rollBackAMoment,
	"ancient-disks":             (*script).ancientDisks,
	"restore-in-turn":           (*script).restoreInTurn,
	"five-old-disks":            (*script).fiveOldDisks,
	"five-snapshots":            (*script).fiveSnapshots,
	"disks-full":                (*script).disksFull,
	"damage":                    (*script).damage,
	"operators-old":             (*script).operatorsOld,
	"wiped-alone":               (*script).wipedAlone,
	"disks-fail":                (*script).disksFail,
	"rot-everywhere":            (*script).rotEverywhere,
	"wrong-logs":                (*script).wrongLogs,
	"rescue-in-change":          (*script).rescueInChange,
	"rescue":                    (*script).rescue,

	"leader-paused":   (*script).leaderPaused,
	"leaders-deaf":    (*script).leadersDeaf,
	"leaders-mute":    (*script).leadersMute,
	"leaders-killed":  (*script).leadersKilled,
	"leaders-stopped": (*script).leadersStopped,
	"leader-fitful":   (*script).leaderFitful,
	"leaders-late":    (*script).leadersLate,

	"blip":             (*script).blip,
	"overload":         (*script).overload,
	"slow-operator":    (*script).slowOperator,
	"starved-operator": (*script).starvedOperator,
	"race":             (*script).bigRace,
	"flood":            (*script).flood,
	"convictions":      (*script).convictions,

	"replace":          (*script).replace,
	"rekey":            (*script).rekey,
	"rekey-all":        (*script).rekeyAll,
	"amend":            (*script).amend,
	"revise":           (*script).revise,
	"many-changes":     (*script).manyChanges,
	"sleepers":         (*script).sleepers,
	"long-sleepers":    (*script).longSleepers,
	"outage-in-change": (*script).outageInChange,
	"handover-waits":   (*script).handoverWaits,
	"retired-keys":     (*script).retiredKeys,

	"bell":         (*script).bell,
	"draws":        (*script).draws,
	"rations":      (*script).rations,
	"draw-absence": (*script).drawAbsence,
	"begin-draws":  (*script).beginDraws,
	"sponsors":     (*script).sponsors,

	"bulk-jobs": (*script).bulkJobs,
	"epp":       (*script).epp,
	"key-lists": (*script).keyLists,
	"managers":  (*script).managers,

	"files":             (*script).files,
	"repeated-commands": (*script).repeatedCommands,
	"second-processes":  (*script).secondProcesses,
	"wrong-requests":    (*script).wrongRequests,
	"upgrade-in-turn":   (*script).upgradeInTurn,
	"wrong-clocks":      (*script).wrongClocks,
}

// play runs the plan's episodes under load, and then audits every name. It stops at an episode from which the registry does not
// recover, which has broken a promise.
func (s *script) play() {
	if s.bills {
		s.listSponsors()
	}
	if s.open() {
		stop := make(chan struct{})
		var loading sync.WaitGroup
		loading.Go(func() { s.load.run(stop) })
		if s.bills {
			loading.Go(func() { s.claimAsSponsor(stop) })
		}
		s.sleep(3 * time.Second)
		s.snapshot(s.mirrors...)
		for i, name := range s.episodes {
			if episodes[name](s); !s.recover() {
				s.note("it has not recovered from %s, so these episodes are left out: %v", name, s.episodes[i+1:])
				break
			}
			s.sleep(2 * time.Second)
		}
		close(stop)
		loading.Wait()
	}
	s.note("audit")
	s.demandProgress(progress, stall, "at the end") // It also gives the writes whose callers gave up the time to land.
	if s.audit(); s.bills {
		s.judgeBills()
	}
}

// open starts the registry. The server for dynamic updates comes last, since its names have to be claimed first.
func (s *script) open() bool {
	if s.older != "" && !slices.Contains(s.episodes, "upgrade-in-turn") {
		s.upgradeAtOnce()
	} else {
		s.start(slices.Concat(s.allOperators(), s.mirrors)...)
		for _, name := range s.dynamicNames {
			s.claimApart(name, record.Sole(s.owners.Keys[0].Public()))
		}
	}
	if !s.recover() {
		return false
	}
	for _, n := range s.gateways {
		s.learnZoneKey(n)
	}
	return true
}

func (s *script) note(format string, args ...any) {
	s.latest = fmt.Sprintf(format, args...)
	s.rec.add(event{Kind: kindFault, Note: s.latest})
	fmt.Fprintf(s.out, "%6.1fs %s\n", s.rec.Now().Seconds(), s.latest)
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

// recover repairs all that is broken, and reports whether everything then works again.
func (s *script) recover() bool {
	when, owed := "after: "+s.latest, cmp.Or(s.owed, restartedOperatorsReturn)
	must(s.heal())
	s.start(s.all()...)
	s.note("heal")
	s.owed = 0
	ok := s.demandLive(owed, when, s.allOperators()...) && s.demandProgress(progress, stall, when) && s.demandService(readersReturn, when)
	s.demandStatus(when)
	s.demandNoFalseAlarm(when)
	s.demandModestMemory(when)
	return ok
}

// window runs hold, and records that the latest fault lasted for that time.
func (s *script) window(e event, hold func()) {
	e.Start, e.Note = s.rec.Now(), s.latest
	hold()
	s.rec.add(e)
}

// served keeps a fault going for a time, and records that every request is owed an answer meanwhile. It is for faults
// that leave the operators alone.
func (s *script) served(note string, d time.Duration) {
	s.note("%s", note)
	s.window(event{Kind: kindServed}, func() { s.sleep(d) })
}

func (s *script) calm() {
	s.served("nothing is harmed", 10*time.Second)
	s.demandWebService()
}
