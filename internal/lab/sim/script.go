package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// names are those that a storm writes to: few, so that writes collide.
var names = []string{"a.ark", "b.ark", "c.ark"}

// boot starts an honest operator in every seat but the liars'.
func (w *world) boot(liars roster.Set) {
	w.adversary.seats = liars
	for seat := range (w.size.All() &^ liars).Seats() {
		w.operators = append(w.operators, newOperator(w, seat, w.cast.keys[seat]))
	}
	for _, o := range w.operators {
		o.init()
		o.start()
	}
	w.adversary.pulse()
	w.await(w.notLive)
}

// storm draws a world and its weather. Each kind of trouble is absent from many runs, so that it cannot mask the others.
func (w *world) storm() {
	liars, count := roster.Set(0), w.size.Liars()
	if w.chance(0.15) {
		count = w.IntN(count)
	}
	for _, seat := range w.Perm(int(w.size))[:count] {
		liars = liars.With(seat)
	}
	length := oneOf(w, 1000*ms, 2000*ms, 2000*ms, 4000*ms)
	if w.chance(0.03) {
		length = 15 * time.Second
	}
	if w.chance(0.06) {
		w.verifier = nil
	}
	w.clockless, w.network.encodes, w.network.latency = w.chance(0.5), w.chance(0.1), oneOf(w, 1*ms, 20*ms, 100*ms)
	w.adversary.mood = helpful
	w.boot(liars)

	w.stormy, w.network.spikes = true, oneOf(w, 0, 0, 0.02, 0.1)
	w.network.pageless = w.chance(0.1)
	w.adversary.scheme(length)
	repeat := func(perSecond float64, do func()) {
		for range int(perSecond*length.Seconds() + w.Float64()) {
			w.after(w.upTo(length), do)
		}
	}
	inPlay := names[:1+w.IntN(len(names))]
	w.write(inPlay[0])
	repeat(oneOf(w, 0.5, 1, 2), func() { w.write(oneOf(w, inPlay...)) })
	repeat(1, func() { w.read(oneOf(w, inPlay...)) })
	for _, fault := range []func(){w.network.reset, w.network.stall, w.network.partition, w.crash, w.failDisk, w.pause, w.wipe, w.rollBack, w.corrupt} {
		repeat(oneOf(w, 0, 0, 0, 0, 0.5, 1.5), fault)
	}
	repeat(oneOf(w, 0, 0, 0, 0.4), w.blackout)
	if w.verifier == nil {
		w.after(w.upTo(length/2), w.changeRoster)
	}
	w.pass(length)
}

func (w *world) calm() {
	w.note("calm")
	w.stormy, w.network.spikes = false, 0
	w.network.heal()
	for _, o := range w.operators {
		o.relieve()
	}
	// One who has lost its memory and four silent liars are five faults, so the liars must first help it back. With fewer
	// faults it must recover without them.
	if w.rosterChange != nil || w.amnesiacs() > 0 {
		if w.adversary.mood = helpful; w.rosterChange == nil && w.amnesiacs()+w.adversary.seats.Len() <= w.size.Liars() {
			w.note("recoveries without the liars' help")
			w.adversary.mood = silent
		}
		w.await(func() string {
			if w.rosterChange != nil && w.referee.newest(w.rosterChange.Name) == nil && w.chance(0.2) {
				w.submit(w.rosterChange, w.size.All(), 0)
			}
			if w.amnesiacs() > 0 {
				return "an operator has not recovered: " + w.notLive()
			}
			return ""
		})
	}
	if w.adversary.mood = silent; w.chance(0.2) {
		w.note("calms with hostile liars")
		w.adversary.mood = hostile
	}
	began := w.now
	w.await(w.notLive)
	w.settle(w.submit(w.sign("calm.ark", nil), w.size.All(), 0))
	w.result.Calm = w.now - began
}

// settle waits until every write is in every ledger and can be read fresh, and these clients know how theirs ended.
func (w *world) settle(clients ...*client) {
	w.await(func() string {
		for _, c := range clients {
			if c.winner.IsZero() {
				return "a client has no certificate for " + c.record.Name
			}
		}
		if what := w.referee.outstanding(); what != "" {
			return what
		}
		return w.unreadable(clients[0].record.Name)
	})
}

// serving returns the honest operators that hold a seat under the newest certified roster.
func (w *world) serving() []*operator {
	return slices.DeleteFunc(slices.Clone(w.operators), func(o *operator) bool {
		return w.referee.roster().Operators[o.seat].Key != o.key.Public()
	})
}

func (w *world) notLive() string {
	for _, o := range w.serving() {
		if o.node == nil {
			return fmt.Sprintf("%v is down", o)
		} else if state := o.node.Status().State; state != wire.Live {
			return fmt.Sprintf("%v is %v", o, state)
		}
	}
	return ""
}

// amnesiacs counts the operators that may have lost their memory. With more than the liars' number, none could recover.
func (w *world) amnesiacs() (count int) {
	for _, o := range w.operators {
		if o.lost && (o.isNewcomer() || w.referee.roster().Operators[o.seat].Key == o.key.Public()) {
			count++
		}
	}
	return count
}

func (w *world) anyone() *operator { return oneOf(w, w.operators...) }

func (w *world) crash() { w.anyone().crash(w.upTo(time.Second)) }

func (w *world) blackout() {
	w.note("blackout")
	for _, o := range w.operators {
		o.crash(w.upTo(300 * ms))
	}
}

func (w *world) pause() {
	o := w.anyone()
	w.note("pause", o)
	o.pausedUntil = max(o.pausedUntil, w.now+w.upTo(1500*ms))
}

// failDisk fails one of an operator's next writes, which stops it in the middle of whatever it was storing.
func (w *world) failDisk() {
	o := w.anyone()
	if step := 1 + w.IntN(8); o.failAt == 0 {
		o.failAt = o.disk.Steps() + step
		o.disk.FailStep(step, faultfs.Failure(w.chance(0.5)))
	}
}

func (w *world) wipe() { w.anyone().wipe() }

func (w *world) rollBack() {
	o := w.anyone()
	snapshot := o.disk.Clone()
	w.after(w.upTo(1500*ms), func() { o.replaceDisk("rollback", snapshot) })
}

func (w *world) corrupt() {
	o := w.anyone()
	damaged := o.disk.Clone()
	if files := must(damaged.List()); len(files) > 0 {
		name := oneOf(w, files...)
		damaged.Crash(nil)
		damaged.Flip(name, w.Int64N(1+must(damaged.Open(name)).Size()))
		o.replaceDisk("corruption", damaged)
	}
}

// changeRoster gives a seat, a liar's or an honest operator's, to an honest newcomer.
func (w *world) changeRoster() {
	if w.amnesiacs() >= w.size.Liars() {
		return
	}
	first, seat := w.cast.genesis.Roster, w.IntN(int(w.size))
	w.note("roster change", seat)
	content := must(first.Replace(seat, w.cast.operator(int(w.size))))
	w.rosterChange = must(content.Sign(w.cast.genesis.ID(), first.Record, w.cast.offline...))
	w.referee.meet(w.rosterChange, true)
	newcomer := newOperator(w, seat, w.cast.keys[w.size])
	newcomer.lost = true
	w.operators = append(w.operators, newcomer)
	newcomer.start()
	w.submit(w.rosterChange, w.size.All(), 100*ms)
}
