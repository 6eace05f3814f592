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
	if w.verifier == nil {
		length = max(length, oneOf(w, 2*time.Second, 6*time.Second, 12*time.Second))
	}
	w.clockless, w.network.encodes, w.network.latency = w.chance(0.5), w.chance(0.1), oneOf(w, 1*ms, 20*ms, 100*ms)
	w.segmentBytes = oneOf[int64](w, 0, 1, 1, 8<<10)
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
	repeat(0.5, func() { w.look(oneOf(w, inPlay...)) })
	repeat(oneOf(w, 0, 0, 0, 0.5), w.rush)
	for _, fault := range []func(){w.network.reset, w.network.stall, w.network.partition, w.crash, w.failDisk, w.pause, w.wipe, w.rollBack, w.corrupt} {
		repeat(oneOf(w, 0, 0, 0, 0, 0.5, 1.5), fault)
	}
	repeat(oneOf(w, 0, 0, 0, 0.4), w.blackout)
	if w.verifier == nil {
		w.planChanges(length)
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
	mood := silent
	if w.chance(0.2) {
		w.note("calms with hostile liars")
		mood = hostile
	}
	if w.amnesiacs() != 0 && !w.tooManyFaults() {
		w.note("recoveries without the liars' help")
	}
	w.helpOnlyIfNeeded(mood)
	w.await(func() string {
		if change := w.pendingChange(); change != nil {
			if w.chance(0.2) {
				w.submit(change, w.size.All(), 0)
			}
			return "a change of roster is not certified"
		}
		if slices.ContainsFunc(w.operators, func(o *operator) bool { return o.heir != nil }) {
			return "an operator has not retired"
		}
		if w.amnesiacs() != 0 {
			return "an operator has not recovered: " + w.notLive()
		}
		return ""
	})
	began := w.now
	w.await(w.notLive)
	w.settle(w.send(w.sign("calm.ark", nil), w.size.All(), w.IntN(int(w.size))))
	w.result.Calm = w.now - began
	if len(w.changes) > 0 {
		w.await(w.unclosed)
		for _, o := range w.serving() {
			w.adversary.useRetiredKeys(o)
		}
		w.pass(500 * ms)
	}
	if mood == silent && w.chance(0.1) {
		w.note("calms that went on until nothing was held")
		w.await(w.leftovers)
	}
}

// leftovers names something that an operator still holds for a slot, a peer or a client, if there is anything.
func (w *world) leftovers() string {
	for _, o := range w.serving() {
		stats := o.node.Stats()
		if stats.InMemory > 0 || stats.Outbox.Waiting > 0 || stats.Notices > 0 || stats.Held != [roster.MaxSeats]int{} {
			return fmt.Sprintf("%v still holds %+v", o, stats)
		}
	}
	return ""
}

// tooManyFaults reports whether fewer than a quorum are honest and have their memory, so that no progress is promised.
func (w *world) tooManyFaults() bool {
	able := slices.DeleteFunc(w.serving(), func(o *operator) bool { return o.lost })
	return len(able) < w.size.Quorum()
}

// helpOnlyIfNeeded keeps the liars in a mood from now on, but for the times when there are too many faults.
func (w *world) helpOnlyIfNeeded(otherwise mood) {
	w.after(10*ms, func() { w.helpOnlyIfNeeded(otherwise) })
	w.adversary.mood = otherwise
	if w.tooManyFaults() {
		w.adversary.mood = helpful
		w.result.Counts["calms that began or came to have too many faults"] = 1
	}
}

// settle waits until every write is in every ledger and can be read fresh, and these clients know how theirs ended.
func (w *world) settle(clients ...*client) {
	w.await(func() string {
		for _, c := range clients {
			if c.winner.IsZero() {
				return fmt.Sprintf("a client has no certificate for %s, after %d refusals", c.record.Name, c.refused)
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
	return slices.DeleteFunc(slices.Clone(w.operators), func(o *operator) bool { return !o.seated() })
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
