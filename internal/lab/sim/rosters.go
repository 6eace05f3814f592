package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// planChanges schedules a storm's changes of roster, some of them in a row, and perhaps keeps an operator away for most.
func (w *world) planChanges(length time.Duration) {
	at := w.upTo(length / 4)
	for range 1 + w.IntN(maxChanges) {
		w.after(at, w.changeRoster)
		at += w.upTo(oneOf(w, 0, length/3))
	}
	if w.chance(0.3) {
		w.after(w.upTo(length/4), func() { w.anyone().crash(length) })
	}
	for range 8 {
		w.after(w.upTo(length), func() { w.adversary.useRetiredKeys(w.anyone()) })
	}
}

// changeRoster gives a seat, a liar's or an honest operator's, to an honest newcomer, as soon as the last change is certified.
func (w *world) changeRoster() {
	if !w.stormy {
		return
	}
	current, seat := w.referee.roster(), w.IntN(int(w.size))
	if seated := slices.Collect(w.adversary.seatsIn(current).Seats()); len(seated) > 0 && w.chance(0.5) {
		seat = oneOf(w, seated...)
	}
	if o := w.holder(seat); w.pendingChange() != nil || !w.canSpare(seat) || o != nil && o.heir != nil {
		w.after(50*ms, w.changeRoster)
		return
	}
	if w.chance(0.1) {
		w.amendRules()
		return
	}
	w.note("roster change", seat)
	if len(w.changes) > 0 {
		w.note("roster changes after the first")
	}
	if w.amnesiacs().Without(seat) != 0 {
		w.note("roster changes while an operator is not yet in")
	}
	change, newcomer := w.nextChange(seat)
	if outgoing := w.holder(seat); outgoing != nil && w.chance(0.6) {
		outgoing.heir = newcomer
		outgoing.handOver(change.Version)
	} else {
		newcomer.join()
	}
	w.submit(change, w.size.All(), 100*ms)
}

// amendRules submits a change of roster that leaves every seat as it is, and draws new rules.
func (w *world) amendRules() {
	w.note("changes of rules")
	current := w.referee.roster()
	content := must(current.Amend(oneOf(w, roomy(0), roomy(700*ms), tight(0), tight(300*ms))))
	w.submit(w.signChange(content), w.size.All(), 100*ms)
}

// signChange signs the change that follows the newest certified roster.
func (w *world) signChange(content record.Content) *record.Record {
	change := must(content.Sign(w.cast.genesis.ID(), w.referee.roster().Record, w.cast.offline...))
	w.referee.meet(change, true)
	w.changes = append(w.changes, change)
	return change
}

// holder returns the honest operator in a seat, or nil.
func (w *world) holder(seat int) *operator {
	for _, o := range w.serving() {
		if o.seat == seat {
			return o
		}
	}
	return nil
}

// join starts a newcomer on its empty disk.
func (o *operator) join() {
	o.operators = append(o.operators, o)
	o.start()
}

// handOver waits until the operator's disk knows of the change that retires it, and then starts the heir's key on that
// disk. To the referee it is the same operator as before, bound by all that it has said.
func (o *operator) handOver(version uint64) {
	stranded := o.lost && o.referee.roster().Version() >= version && o.knowsNobody()
	if !stranded && (o.node == nil || o.node.Status().State != wire.Retired || o.stored().Roster < version) {
		o.after(20*ms, func() { o.handOver(version) })
		return
	}
	heir := o.heir
	o.heir = nil
	if o.lost || o.stored().Lost {
		o.note("directories not worth handing over", o)
		heir.join()
		return
	}
	o.note("directories handed over", o)
	o.key, o.lastBatch = heir.key, nil
	o.crash(o.upTo(300 * ms))
}

// knowsNobody reports whether every honest peer in the operator's roster has since changed its key. If its own is retired as
// well, it can call nobody and nobody calls it, so it cannot learn of that.
func (o *operator) knowsNobody() bool {
	if o.node == nil {
		return false
	}
	for l := range o.linksTo(o.size.All()) {
		if l.callee() != nil {
			return false
		}
	}
	return true
}

// stored returns what the operator would find in its log after a power cut.
func (o *operator) stored() signer.Standing {
	disk := o.disk.Clone()
	disk.Crash(nil)
	return standingOn(disk)
}

func standingOn(disk *faultfs.Memory) signer.Standing {
	_, memory, _ := signer.Open(signer.Config{FS: disk, Log: slog.New(slog.DiscardHandler)})
	return memory.Standing
}

// nextChange signs the change that gives a seat to a newcomer, and returns it with that newcomer's machine.
func (w *world) nextChange(seat int) (*record.Record, *operator) {
	current, member := w.referee.roster(), int(w.size)+len(w.changes)
	change := w.signChange(must(current.Replace(seat, w.cast.operator(member))))
	newcomer := newOperator(w, seat, w.cast.keys[member])
	newcomer.lost = true
	return change, newcomer
}

// pendingChange returns the change that has been submitted and cannot be certified yet, or nil.
func (w *world) pendingChange() *record.Record {
	if len(w.changes) < len(w.referee.rosters) {
		return nil
	}
	return w.changes[len(w.changes)-1]
}

// reader returns the Verifier of one who knows the roster up to some version.
func (w *world) reader(version uint64) *cert.Verifier {
	if w.verifier != nil {
		return w.verifier
	}
	v := cert.NewVerifier(w.cast.genesis)
	for _, change := range w.changes[:version-1] {
		s := w.referee.slots[change.Slot()]
		if err := v.Follow(&cert.Certified{Record: change, Certificate: w.adversary.assemble(s, *s.decided)}); err != nil {
			w.violate("a reader cannot follow a certified change: %v", err)
		}
	}
	return v
}

// unclosed names an operator to which some retired key may still count, if there is one.
func (w *world) unclosed() string {
	if why := w.notLive(); why != "" {
		return why
	}
	for _, o := range w.serving() {
		if open := o.node.Stats().OpenRoster; open < w.referee.roster().Version() {
			return fmt.Sprintf("%v has not closed roster %d", o, open)
		}
	}
	return ""
}

// useRetiredKeys shows an operator an invented checkpoint, under each roster that it has closed. The referee notices if
// the operator takes it.
func (a *adversary) useRetiredKeys(o *operator) {
	if o.node == nil || o.checkpoint == nil {
		return
	}
	for version := uint64(1); version < o.node.Stats().OpenRoster; version++ {
		sameKey := func(old, next roster.Operator) bool { return old.Key == next.Key }
		if slices.EqualFunc(a.referee.rosters[version-1].Operators, a.referee.rosters[version].Operators, sameKey) {
			continue // only the rules changed
		}
		a.note("forgeries with retired keys", o, version)
		o.receiveFromAnyPeer(&wire.Checkpoint{Certified: a.inventCheckpoint(o.checkpoint.Checkpoint, version)})
	}
}

// inventCheckpoint forges a certificate of an old roster for a checkpoint that adds nothing to k.
func (a *adversary) inventCheckpoint(k cert.Checkpoint, version uint64) *cert.CertifiedCheckpoint {
	k.Number, k.Prev = k.Number+1, record.Digest{1}
	return &cert.CertifiedCheckpoint{Checkpoint: k, Certificate: a.certifyUnder(version, k.Slot(), k.Digest())}
}

// certifyUnder makes a certificate of an old roster that holds the key which the next one retired. It signs with the
// roster's other keys too, whoever has them, and so stands for any quorum that leaked keys could complete.
func (a *adversary) certifyUnder(version uint64, id record.Slot, digest record.Digest) *cert.Quorum {
	q := &cert.Quorum{Entry: cert.Entry{Kind: cert.Endorsement, Slot: id, Digest: digest}}
	old, next := a.referee.rosters[version-1], a.referee.rosters[version]
	signers := a.size.All()
	for seat := 0; signers.Len() > a.size.Quorum(); seat++ {
		if old.Operators[seat].Key == next.Operators[seat].Key {
			signers = signers.Without(seat)
		}
	}
	for seat := range signers.Seats() {
		header := cert.Header{Roster: version, Seat: seat, Incarnations: make([]uint64, a.size)}
		batch := cert.NewBatch(a.cast.genesis.ID(), a.cast.private(old.Operators[seat].Key), header, []cert.Entry{q.Entry})
		q.Members = append(q.Members, batch.Signed(0).Member)
	}
	return q
}

// receiveFromAnyPeer delivers a message at once, even if no liar has a seat any more.
func (o *operator) receiveFromAnyPeer(m wire.Message) {
	seat := (o.seat + 1) % int(o.size)
	o.turn(0, func() { o.receive(seat, o.verifier.Roster().Operators[seat].Key, m) })
}

// amnesiacs returns the seats whose holders, present or to come, may have lost their memory or are not yet in. With more
// than the liars' number, none could recover.
func (w *world) amnesiacs() (seats roster.Set) {
	for _, o := range w.operators {
		awaited := w.pendingChange() != nil && o.key.Public() == w.cast.keys[int(w.size)+len(w.changes)-1].Public()
		if o.lost && (awaited || o.seated()) {
			seats = seats.With(o.seat)
		}
	}
	return seats
}

// canSpare reports whether all could still recover if a seat lost its memory, every rollback came to light and
// every handover failed.
func (w *world) canSpare(seat int) bool {
	seats := w.amnesiacs().With(seat)
	for _, o := range w.serving() {
		if o.rolledBack != nil || o.heir != nil {
			seats = seats.With(o.seat)
		}
	}
	return seats.Len() <= w.size.Liars()
}

// seated reports whether the operator, or the heir to its disk, holds its seat under the newest certified roster.
func (o *operator) seated() bool {
	return o.referee.roster().Operators[o.seat].Key == o.key.Public() || o.heir != nil && o.heir.seated()
}
