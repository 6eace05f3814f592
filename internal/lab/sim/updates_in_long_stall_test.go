package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/knownbug"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

var standstills = []mutation{
	{"marking a rival good ahead of the log", "fastpath/fastpath.go", "^TestANameWithRivalUpdatesIsReadWhileTheLogStandsStill$", []string{"if others.awaitLog() &&", "if false &&"}},
	{"keeping the last version's certificate from peers", "admission/chains.go", "^TestOperatorsThatHaveMissedSeveralVersions", []string{"ac.showPrev(it.update)", ""}},
}

// Updates are promised to go on whatever the leader does. Here no leader's blocks get through for 20 s, and each of 75 owners
// updates its name every 1.2 s. That is a small load, but enough for every operator to report as often as it may.
func TestUpdatesOutlastALogThatStandsStill(t *testing.T) {
	attack(t, followers, func(w *world) {
		var newest []*record.Record
		for range 75 {
			newest = append(newest, w.insist(w.sign(w.coin(0), nil)).record)
		}
		w.await(w.unanswered)
		w.await(w.referee.unsaved)

		mend, began := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) }), w.now
		owners, sent := make([]*client, len(newest)), make([]time.Duration, len(newest))
		for turn := 0; w.now < began+20*time.Second; turn++ {
			i := turn % len(owners)
			if owners[i] != nil && owners[i].outcome == nil {
				w.violate("an update that was sent %v after the log had stopped has no certificate %v later", sent[i]-began, w.now-sent[i])
			}
			newest[i] = w.sign(newest[i].Name, newest[i])
			owners[i], sent[i] = w.submit(newest[i], setOf(w.anyone().seat)), w.now
			w.pass(16 * ms)
		}
		mend()
		w.settle()
	})
}

// updateThroughALongStandstill stops the log for 50 s, as four lying leaders can after a spell of trouble. Each of 20 owners updates its name every 1.2 s.
func updateThroughALongStandstill(t *testing.T, updateBytes int) {
	s := usual(4, 0)
	s.rules.UpdateBytes, s.segment = updateBytes, 0
	play(t, s, func(w *world) {
		var newest []*record.Record
		for range 20 {
			newest = append(newest, w.insist(w.sign(w.coin(0), nil)).record)
		}
		w.await(w.unanswered)
		w.await(w.referee.unsaved)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		owners, began := make([]*client, len(newest)), w.now
		for turn := 0; w.now < began+50*time.Second; turn++ {
			i := turn % len(owners)
			if owners[i] != nil && owners[i].outcome == nil {
				w.violate("updates have stopped %v after the log", w.now-began)
			}
			newest[i] = w.sign(newest[i].Name, newest[i])
			owners[i] = w.submit(newest[i], setOf(1))
			w.pass(60 * ms)
		}
	})
}

func TestFewUpdatesOutlastALongStandstill(t *testing.T) {
	updateThroughALongStandstill(t, roster.DefaultRules().UpdateBytes)
}

// Here the same updates take a quarter of one lane.
func TestManyUpdatesOutlastALongStandstill(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "updates-stop-in-a-standstill", "updates have stopped")
	updateThroughALongStandstill(t, 64_000)
}

// Nobody lies. Owners sign two rivals each, a little further apart for each name, while the log stands still. Where five operators have
// endorsed one, four liars could have certified it, so no nine vouch for the version before. The others must then complete its certificate.
func TestANameWithRivalUpdatesIsReadWhileTheLogStandsStill(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.await(w.absent)
		var claims []*record.Record
		for range 20 {
			claims = append(claims, w.claimed(w.coin(0)))
		}
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		for i, claim := range claims {
			w.submit(w.sign(claim.Name, claim), setOf(1))
			w.pass(time.Duration(i) * 2 * ms)
			w.submit(w.sign(claim.Name, claim), setOf(7))
			w.pass(100 * ms)
		}
		w.pass(5 * time.Second)
		for _, claim := range claims {
			answer := &cert.Answer{Checkpoint: w.at(0).ledger.Checkpoint()}
			question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{{Names: []cert.Prefix{cert.PrefixOf(claim.Slot().Name)}}}}
			for _, m := range w.serving() {
				answer.Statements = append(answer.Statements, m.node.Statement(question))
			}
			if vouchers := answer.Vouchers(0, w.referee.newest[claim.Slot().Name].Version).Len(); vouchers < w.size.Quorum() {
				w.violate("%s cannot be read, since only %d operators vouch for its newest certified version", claim.Name, vouchers)
			}
		}
	})
}

// The liars mark an update first before five operators, and never endorse it. They have shown the other four its owner's rival.
func TestANameWithRivalUpdatesIsReadBesideLiarsWhileTheLogStandsStill(t *testing.T) {
	knownbug.Parallel(t)
	knownbug.Expect(t, "rivals-beside-liars", "cannot be read")
	attack(t, followers, func(w *world) {
		claim, five := w.claimed("a.ark"), setOf(1, 2, 4, 5, 7)
		w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Proposal](m) })
		w.bundle(w.honest()&^five, 6, w.sign(claim.Name, claim))
		update := w.sign(claim.Name, claim)
		w.certifyAhead(five, 3, 0, update)
		mirror := new(entrant)
		for _, m := range w.serving() {
			m.turn(0, func() { m.node.Watch(mirror, []record.Slot{update.Slot()}) })
		}
		if w.pass(5 * time.Second); mirror.outcome == nil {
			w.violate("%s cannot be read, since only the liars have the certificate of its newest version", claim.Name)
		}
	})
}

// Neither rival has nine firsts, so both must be bundled again before the log can choose.
func TestRivalsThatSplitTheOperatorsAreSettledSoon(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		w.await(w.absent)
		var slowest time.Duration
		for range 10 {
			claim := w.claimed(w.coin(0))
			began, one, other := w.now, w.submit(w.sign(claim.Name, claim), setOf(1)), w.submit(w.sign(claim.Name, claim), setOf(7))
			w.until(func() bool { return one.outcome != nil && other.outcome != nil })
			slowest = max(slowest, w.now-began)
		}
		if t.Log("the slowest race took", slowest); slowest > 1500*ms {
			w.violate("a race took %v", slowest)
		}
	})
}
