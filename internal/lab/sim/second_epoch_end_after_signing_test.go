package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// These scenarios are about who counts as the ninth at a handover. second_epoch_end_by_outgoing_key_test.go has the attack that the rule is for.

// endsTheRoster reports whether a message has a machine's signature of the first roster's last checkpoint, or any certified checkpoint.
func endsTheRoster(from *machine, m wire.Message) bool {
	handsOver := func(f *signer.Frame) bool { return executor.RosterOf(f.Snapshot) == 2 }
	return says(m, cert.KindCheckpoint) && slices.ContainsFunc(from.stored(), handsOver) || is[*wire.Checkpoint](m) || is[*wire.Snapshot](m)
}

// sideAfterOneCheckpoint is like side, but all sides share the first checkpoint, and only the end of the epoch brings the second.
func sideAfterOneCheckpoint(t *testing.T, absent roster.Set, script func(w *world)) (played *world) {
	s := usual(13, 0)
	s.limits.TickAfter = time.Hour
	perform(t, s, func(w *world) {
		w.await(w.absent)
		w.until(func() bool { return w.allHave(w.size.All(), 1) })
		for seat := range absent.Seats() {
			w.at(seat).switchOff()
		}
		script(w)
		played = w
	})
	return played
}

// harden has the first holders of some seats take no fright at what they have signed on another side.
func (w *world) harden(seats roster.Set) {
	for seat := range seats.Seats() {
		w.machines[seat].lies = true
	}
}

// newcomer returns the machine that was installed last.
func (w *world) newcomer() *machine { return w.machines[len(w.machines)-1] }

// demandNoSecondRoster fails if an operator has spoken under the second roster.
func (w *world) demandNoSecondRoster() {
	for _, m := range w.machines {
		if m.last != nil && m.last.Roster == 2 {
			w.violate("%v has gone on from a second end, on a ledger without the saved claim", m)
		}
	}
}

// replaceAtOnce gives a seat to a newcomer, and shows every operator the certificate, so that none has to find it in a checkpoint.
func (w *world) replaceAtOnce(seat int) {
	first, desk := w.referee.roster(), w.at(3)
	change := w.referee.meet(must(must(first.Replace(seat, w.cast.operator(13))).Sign(w.cast.id, first.Record, w.cast.offline...)), true)
	desk.turn(0, func() {
		desk.node.Submit(&courier{w, func(*machine) bool { return true }}, nil, []*record.Record{change})
	})
	w.install(seat, w.cast.keys[13], true)
}

// An operator has endorsed a claim and signed the true end, and restarts before it has seen the certificate. It executes the last blocks
// again, and is given those of a second end. If it went there, it would be the ninth staying seat for the newcomer.
func TestAttackByOtherBlocksForOneWhoSignedTheTrueEnd(t *testing.T) {
	t.Parallel()
	const outgoing, turned = 1, 5
	genuine := sideAfterOneCheckpoint(t, setOf(7, 8, 10, 11), func(w *world) {
		w.drop(func(from, to *machine, m wire.Message) bool { return to.seat == turned && endsTheRoster(from, m) })
		w.mustWin(w.insist(w.sign("a.ark", nil)))
		w.replaceAtOnce(outgoing)
		w.until(func() bool { return !w.machines[outgoing].trueEnd.IsZero() && w.at(0).checkpoint == 2 })
		w.assume(w.at(turned).checkpoint == 1)
	})
	sideAfterOneCheckpoint(t, setOf(0, 2, 4, turned), func(w *world) {
		// The attacker's five keys keep their signatures of the second end back, so that the blocks are still being served.
		mend := w.drop(func(from, _ *machine, m wire.Message) bool {
			return followers.With(outgoing).Has(from.seat) && endsTheRoster(from, m)
		})
		w.replaceAtOnce(outgoing)
		w.until(func() bool { return !w.machines[outgoing].trueEnd.IsZero() })
		w.assume(w.machines[outgoing].trueEnd != genuine.machines[outgoing].trueEnd)
		w.harden(followers.With(outgoing))
		m, signed := w.bringOver(genuine.at(turned)), false
		w.adversary.eavesdrop = func(message wire.Message) {
			if b, ok := message.(*wire.Batch); ok && b.Header.Seat == turned {
				signed = signed || slices.ContainsFunc(b.Entries, func(e cert.Entry) bool { return e.Digest == w.machines[outgoing].trueEnd })
			}
		}
		w.until(func() bool { return m.status().Height > 0 && m.status().Height >= w.at(7).status().Height })
		w.pass(time.Second)
		mend()
		w.pass(time.Minute)
		if w.assume(w.at(7).checkpoint >= 2); signed || m.ledger.Checkpoint().Number > 1 {
			w.violate("%v has signed the true end, and has then signed another or gone to it", m)
		}
		w.demandNoSecondRoster()
	})
}

// An operator has signed the true end, and is then restored from a backup. It goes to the second end, and nobody lets it in.
func TestAttackByAnOldDiskAsTheNinthAtASecondEnd(t *testing.T) {
	t.Parallel()
	const outgoing, restored = 1, 5
	side(t, setOf(0, 2, 4), func(w *world) {
		m := w.at(restored)
		w.claimed("b.ark")
		m.switchOff()
		w.changeRoster(outgoing, true)
		w.until(func() bool { return w.machines[outgoing].status().State == wire.Retired })
		m.off, m.doubtful = false, true
		m.crash(0)
		w.until(func() bool { return m.checkpoint == w.at(7).checkpoint })
		w.pass(time.Minute)
		w.demandNoSecondRoster()
	})
}

// The same operator asks to rejoin while the second end is being made, which grants its request.
func TestAttackByGrantingAnOldDiskAtASecondEnd(t *testing.T) {
	t.Parallel()
	const outgoing, restored = 1, 7
	sideAfterOneCheckpoint(t, setOf(2, 4, 5), func(w *world) {
		m := w.at(restored)
		m.doubtful = true
		m.crash(0)
		w.replaceAtOnce(outgoing)
		w.until(func() bool { return m.checkpoint == 2 })
		state := w.referee.states[place{number: 2}]
		w.assume(state.Epoch.Roster == 2 && state.Epoch.Rejoins[restored].Granted == 2)
		w.pass(time.Minute)
		w.demandNoSecondRoster()
	})
}

// The outgoing operator is dead, so nobody has a digest to give. Twelve staying seats end its roster, and four of them then fall silent.
func TestANewcomerNeedsNobodysWordForAnEndThatTheOutgoingKeyHasNotSigned(t *testing.T) {
	t.Parallel()
	const outgoing = 1
	side(t, setOf(outgoing), func(w *world) {
		w.submitChange(must(w.referee.roster().Replace(outgoing, w.cast.operator(13))))
		w.drop(func(from, _ *machine, m wire.Message) bool { return is[*wire.Heartbeat](m) && from.status().Epoch > 0 })
		w.until(func() bool {
			return !slices.ContainsFunc(w.serving(), func(m *machine) bool { return m.status().Epoch == 0 })
		})
		for seat := range followers.Seats() {
			w.at(seat).switchOff()
		}
		w.network.drops = nil
		w.install(outgoing, w.cast.keys[13], true)
		w.await(w.absent)
		w.claimed("a.ark")
	})
}

// A new roster has begun with nobody's word, so five honest staying operators have left the old one. The retired key and the liars then
// try to certify a replacement that was signed and dropped, with the three laggards and one of those five. Without such a certificate no
// operator can be led to a rival roster.
func TestAttackByARivalAfterAHandoverWithNobodysWord(t *testing.T) {
	t.Parallel()
	const outgoing, fifth = 1, 7
	informed, laggards := setOf(0, 2, 4, 5), setOf(8, 10, 11)
	for name, leave := range map[string]func(w *world){
		"the fifth stands at the end": func(w *world) {
			w.network.isolate(fifth)
			w.replaceAtOnce(outgoing)
			w.until(func() bool { return w.newcomer().status().Awaits == wire.ATrueEnd })
			w.network.heal()
			w.until(func() bool { return w.newcomer().inForce == 2 })
		},
		"the fifth has only signed it": func(w *world) {
			// It only fetches the blocks once they are decided, so no lock binds it. The outgoing key's signature is not needed.
			w.drop(func(from, to *machine, m wire.Message) bool {
				return to.seat == fifth && (is[*wire.Proposal](m) || says(m, cert.KindPrepare) || endsTheRoster(from, m)) ||
					from == w.machines[outgoing] && endsTheRoster(from, m)
			})
			w.replaceAtOnce(outgoing)
			w.until(func() bool { return w.newcomer().inForce == 2 })
			w.assume(w.at(fifth).checkpoint == 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genuine := sideAfterOneCheckpoint(t, laggards, leave)
			sideAfterOneCheckpoint(t, informed.With(fifth), func(w *world) {
				// The attacker keeps the true change from the laggards, and so drops all that the fifth says but its votes.
				w.drop(func(from, _ *machine, m wire.Message) bool {
					isTrueWinner := says(m, cert.KindWinners) && m.(*wire.Batch).Header.Compare(genuine.at(fifth).last) <= 0
					return from.seat == fifth && (is[*wire.Rosters](m) || isTrueWinner || endsTheRoster(from, m) && !is[*wire.Batch](m))
				})
				w.harden(followers.With(outgoing) | laggards) // This side's referee would take the laggards for too few to decide a block.
				w.bringOver(genuine.at(fifth))
				first := w.cast.genesis.Roster
				rival := must(must(first.Replace(3, w.cast.operator(impostor))).Sign(w.cast.id, first.Record, w.cast.offline...))
				seen, desk := new(outcomes), w.machines[3]
				for range 30 {
					desk.turn(0, func() { desk.node.Submit(seen, nil, []*record.Record{w.referee.meet(rival, true)}) })
					if w.pass(2 * time.Second); seen.certified != nil {
						w.violate("the old roster has certified another change after the new one has begun")
					}
				}
			})
		})
	}
}
