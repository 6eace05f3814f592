package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// An operator that is needed votes from an old disk, and soon has signed more batches than it has forgotten. Only then does one of
// the forgotten ones turn up. It must stop, whatever brings that batch's header.
func TestAnOperatorStopsOnAnyHeaderThatItHasForgotten(t *testing.T) {
	t.Parallel()
	type forgotten struct {
		report *wire.Report
		twin   *cert.Header // what it has since signed under the same number
	}
	for name, witness := range map[string]func(*world, forgotten) wire.Message{
		"in a heartbeat": func(_ *world, f forgotten) wire.Message {
			return &wire.Heartbeat{Run: 1, Serial: 1, Headers: []*cert.Header{f.report.Member.Header}}
		},
		"in a report": func(_ *world, f forgotten) wire.Message { return &wire.Reports{Reports: []*wire.Report{f.report}} },
		"in a block": func(_ *world, f forgotten) wire.Message {
			return &wire.Proposal{Block: &wire.Block{Height: 1, Reports: []*wire.Report{f.report}}}
		},
		"in a certificate": func(w *world, _ forgotten) wire.Message {
			return &wire.Checkpoint{Certified: w.at(2).ledger.Checkpoint()}
		},
		"in evidence": func(_ *world, f forgotten) wire.Message {
			return &wire.Evidence{Cases: []*cert.Evidence{{
				A: cert.Signed{Member: cert.Member{Header: f.report.Member.Header}}, B: cert.Signed{Member: cert.Member{Header: f.twin}},
			}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			attack(t, followers, func(w *world) {
				victim, f := w.at(1), forgotten{}
				w.claimed("a.ark")
				backup := victim.backUp()
				w.claimed("b.ark")
				for _, frame := range victim.stored() {
					f.report = cmp.Or(frame.Report, f.report)
				}
				lost, message := f.report.Member.Header, witness(w, f)

				// All eight peers seem to answer, and to know nothing of those batches. The victim then hears nobody else.
				w.drop(func(from, to *machine, _ wire.Message) bool { return from == victim || to == victim })
				victim.replaceAndVouch(backup)
				w.referee.forgive(victim)
				w.until(func() bool { return victim.node != nil })
				for seat := range w.honest(victim.seat).Seats() {
					victim.turn(0, func() {
						victim.receive(seat, &wire.Heartbeat{Run: 1, Serial: 1, Remembers: true, Roster: 1, Checkpoint: 1}, true)
					})
				}
				w.until(func() bool { return victim.status().State == wire.Live })
				junk := []seal.Envelope{w.seal(w.forge("junk.ark", nil))}
				for number := range uint64(150) { // Each bundle draws a receipt, in a batch of its own.
					w.tell(setOf(victim.seat), 3, &wire.Bundle{Seat: 3, Number: number, Envelopes: junk})
					w.pass(25 * ms)
				}
				for _, frame := range victim.stored() {
					if frame.Batch != nil && frame.Batch.Header.Contradicts(lost) {
						f.twin = frame.Batch.Header
					}
				}
				w.assume(f.twin != nil && victim.status().State == wire.Live)
				if victim.answers() {
					w.violate("%v answers readers from a disk that may be old", victim)
				}

				if is[*wire.Evidence](message) {
					message = witness(w, f)
				}
				w.assume(victim.receive(3, message, true) == nil)
				if is[*wire.Evidence](message) { // The others get no turn, in which the operator might make evidence of them.
					victim.tick()
				}
				if !victim.node.Stats().Lost {
					w.violate("%v goes on voting, though it has been shown that it has forgotten batch %d", victim, lost.Number)
				}
			})
		})
	}
}

// Only liars have heard what an operator has said since the registry began. It loses its directory, and somebody prepares a new one.
// None of its peers can tell, but they can do without it.
func TestADirectoryThatIsPreparedAgainIsNotBelieved(t *testing.T) {
	play(t, usual(13, 0), func(w *world) {
		victim, prepared := w.machines[1], faultfs.NewMemory()
		mend := w.drop(func(from, _ *machine, m wire.Message) bool { return from == victim && !is[*wire.Heartbeat](m) })
		w.claimed("a.ark")
		forgotten := victim.stint()
		must(0, signer.Init(prepared))
		victim.replaceAndVouch(prepared)
		w.referee.forgive(victim) // It is judged by what comes of it.
		mend()
		if w.until(func() bool { return victim.status().State == wire.Live }); victim.stint() == forgotten {
			w.violate("%v takes part again in a life in which it has forgotten what it said", victim)
		}
	})
}

// The key of an operator that has never restarted is started on an empty disk elsewhere. The log accepts that one's request, and the
// first must then keep out of the new life, or between them they would contradict themselves. Its own request is kept from the log.
func TestAnOperatorMakesWayForAnotherProcessWithItsKey(t *testing.T) {
	attack(t, 0, func(w *world) {
		first := w.at(1)
		first.unattended = true
		w.mute(first, false)
		w.askElsewhere(first)
		for range 800 {
			if w.pass(10 * ms); first.status().State == wire.Live && first.stint().life == 1 {
				w.violate("%v takes part in a life that was given to another process with its key", first)
			}
		}
	})
}

// askedToRejoin wipes an operator, and returns when it has asked to be let back in.
func (w *world) askedToRejoin(m *machine) {
	asked := false
	w.adversary.eavesdrop = func(message wire.Message) {
		p, isHeartbeat := message.(*wire.Heartbeat)
		asked = asked || isHeartbeat && p.Rejoin != nil
	}
	m.replaceDisk(faultfs.NewMemory())
	w.until(func() bool { return asked })
}

// An operator loses a second disk just after its return, while the shard is busy.
func TestASecondRejoinIsGrantedAtOnce(t *testing.T) {
	s := usual(13, setOf(3, 6, 9))
	s.rules = roster.DefaultRules()
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.claimed("a.ark")
		w.keepBusy()
		for range 2 {
			w.at(2).replaceDisk(faultfs.NewMemory())
			w.inTime(10*time.Second, "the return", func() { w.await(w.absent) })
		}
	})
}

// A wiped operator loses its power between asking to rejoin and taking part. It has lost only one disk, so it must be back as soon
// as any other, however long the rules' pause between rejoinings takes.
func TestAnOperatorThatIsKilledWhileItRejoinsIsSoonBack(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{20 * ms, 100 * ms, 200 * ms} {
		for _, tick := range []time.Duration{500 * ms, 3 * time.Second} {
			t.Run(fmt.Sprintf("after %v, with checkpoints %v apart", after, tick), func(t *testing.T) {
				s := usual(13, setOf(3, 6, 9))
				s.rules.RejoinCheckpoints, s.limits.TickAfter = roster.DefaultRules().RejoinCheckpoints, tick
				play(t, s, func(w *world) {
					w.adversary.silence()
					w.claimed("a.ark")
					m := w.at(1)
					w.askedToRejoin(m)
					w.pass(after)
					w.assume(m.status().State != wire.Live)
					m.crash(0)
					w.inTime(10*time.Second, "the return", func() { w.await(w.absent) })
					w.settle()
				})
			})
		}
	}
}

func TestFreshLookupsSoonReturnAfterEachOfThreeBlackoutsInARow(t *testing.T) {
	s := usual(13, followers)
	s.rules.RejoinCheckpoints = roster.DefaultRules().RejoinCheckpoints
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.claimed("a.ark")
		for range 3 {
			w.blackout()
			w.pass(600 * ms)
			w.inTime(5*time.Second, "a fresh lookup", func() { w.await(func() string { return w.unreadable("a.ark") }) })
		}
	})
}
