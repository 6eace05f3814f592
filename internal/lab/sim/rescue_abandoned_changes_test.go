package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/node"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/server/rescue"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// rescuedAt is where most rescues of these scripts restart the shard. It is as low as those of protocol version 2 did.
const rescuedAt = 20_000_000

// rescue returns one that makes the second roster, and gives some seats to newcomers.
func (w *world) rescue(replaced roster.Set) *cert.Certified { return w.rescueAt(rescuedAt, replaced) }

func (w *world) rescueAt(restart uint64, replaced roster.Set) *cert.Certified {
	first := w.cast.genesis.Roster
	operators := slices.Clone(first.Operators)
	for seat := range replaced.Seats() {
		operators[seat] = w.cast.operator(int(w.size) + seat)
	}
	next := must(first.Rescue(operators)).Record
	r := &cert.Rescue{Restarts: []cert.Restart{{Checkpoint: cert.Checkpoint{Number: restart}}}}
	for key := range w.size.Quorum() {
		r.Shares = append(r.Shares, record.OwnerSignature{Key: key, Signature: w.cast.offline[key].Sign(r.Message(w.cast.id, next))})
	}
	return &cert.Certified{Record: next, Rescue: r}
}

// rescuedSeats are those whose keys a rescue retires. With the liars', they are a quorum of the first roster.
var rescuedSeats = setOf(4, 5, 7, 8, 10)

// retireAtOnce returns a forger that has those keys, and a ledger in which a name is stolen.
func (w *world) retireAtOnce() *forger {
	claim := w.claimed("a.ark")
	f := &forger{world: w, seats: slices.Collect((followers | rescuedSeats).Seats())}
	f.ledger = must(ledger.Open(w.at(0).disk.Clone(), w.at(0).verifier, 0))
	must(0, f.ledger.Commit(must(f.ledger.Prepare([]*record.Record{w.forge(claim.Name, claim)})), nil))
	return f
}

// underTheSecondRoster returns a checkpoint of an epoch, of the forger's ledger, as nine keys sign it.
func (f *forger) underTheSecondRoster(e epoch.Epoch, number uint64, key func(seat int) record.PrivateKey) *wire.Snapshot {
	m := f.snapshot(number, e)
	var votes []cert.Signed
	for _, seat := range f.seats {
		header := cert.Header{Roster: 2, Epoch: e.Number, Seat: seat, Number: 1}
		votes = append(votes, wire.NewBatch(f.cast.id, key(seat), header, []cert.Entry{m.Checkpoint.Entry()}).Signed(0))
	}
	m.Checkpoint.Certificate = ballot.Assemble(votes, m.Checkpoint.Entry(), f.size)
	return m
}

// forgeUnderADroppedChange has retired keys certify a change that was signed and then dropped, and show an operator a checkpoint of
// an epoch under it, in which its request to rejoin is granted.
func (f *forger) forgeUnderADroppedChange(victim *machine, number, checkpoint uint64) {
	f.showRivalChange(victim, 2)
	f.referee.forgive(victim)
	requests := f.keepRequests()
	f.until(func() bool { return len(*requests) > 0 })
	granted := epoch.Epoch{Number: number, Roster: 2}
	granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: (*requests)[0].Nonce, Granted: granted.Number}
	f.show(f.underTheSecondRoster(granted, checkpoint, func(seat int) record.PrivateKey { return f.cast.keys[seat] }), 3, victim)
}

// The forged epoch is later than the restart, so only the signatures show that the operator's checkpoint is not the new roster's.
func TestAttackByAForgedEpochUnderAChangeThatARescueGaveUp(t *testing.T) {
	attack(t, followers, func(w *world) {
		victim := w.at(1)
		w.retireAtOnce().forgeUnderADroppedChange(victim, rescuedAt+1000, rescuedAt+1001)
		w.assume(victim.status().State == wire.Live)
		must(0, victim.verifier.Follow(w.rescue(rescuedSeats)))
		if victim.tick(); victim.answers() || victim.status().State == wire.Live {
			w.violate("%v has heard of the rescue, and takes part under its roster from a forged ledger", victim)
		}
	})
}

// Retired keys lead an operator as far as it will go under a change whose version a rescue then takes. Nothing that it has signed may
// count after the rescue, and it must return when the new roster grants its request.
func TestAnOperatorThatWasDeceivedAboveARescueGivesUpItsLedger(t *testing.T) {
	t.Parallel()
	planned := rescue.RestartAfter(0)
	for name, forged := range map[string]struct {
		restart, epoch, checkpoint uint64
		believed                   bool
	}{
		"above the restart":                       {planned, planned + 1000, planned + 1001, false},
		"in an epoch beyond its checkpoint":       {planned, planned + 1000, 1001, false},
		"as far as a shard can get by itself":     {planned, cert.Lifetime - 2, cert.Lifetime - 1, true},
		"above the restart of protocol version 2": {rescuedAt, rescuedAt + 1000, rescuedAt + 1001, true},
	} {
		t.Run(name, func(t *testing.T) {
			attack(t, followers, func(w *world) {
				f, victim, restart := w.retireAtOnce(), w.at(1), forged.restart
				f.forgeUnderADroppedChange(victim, forged.epoch, forged.checkpoint)
				w.assume(!forged.believed || victim.status().State == wire.Live)
				v, signedIn := victim.verifier, cert.Header{Roster: 2, Epoch: victim.status().Epoch, Seat: victim.seat, Number: 1}
				signed := wire.NewBatch(v.Scope(v.RosterAt(2)), w.cast.keys[victim.seat], signedIn, []cert.Entry{{Kind: cert.KindPrepare}})
				w.assume(v.Header(signed.Header) == nil)
				f.disregard(victim)
				requests := w.keepRequests()
				must(0, v.Follow(w.rescueAt(restart, rescuedSeats)))
				if v.Header(signed.Header) == nil || restart == planned && !v.Rescued(&signedIn) {
					w.violate("what %v has signed in a forged epoch counts under the rescue's roster", victim)
				}

				f.ledger = must(ledger.Open(w.at(0).disk.Clone(), w.at(0).verifier, 0))
				showGenuine := func(e epoch.Epoch) {
					f.show(f.underTheSecondRoster(e, e.Number+1, w.keyAfterTheRescue), 3, victim)
					if w.pass(time.Second); victim.ledger.Checkpoint().Number != e.Number+1 {
						w.violate("%v has been shown a checkpoint of the rescue's roster, and keeps its forged ledger", victim)
					}
				}
				showGenuine(epoch.Epoch{Number: restart, Roster: 2})
				granted := epoch.Epoch{Number: restart + 2, Roster: 2}
				granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: (*requests)[len(*requests)-1].Nonce, Granted: granted.Number}
				if showGenuine(granted); victim.status().State != wire.Live {
					w.violate("%v has been granted under the rescue's roster, and has not returned", victim)
				}
			})
		})
	}
}

func (w *world) keyAfterTheRescue(seat int) record.PrivateKey {
	if rescuedSeats.Has(seat) {
		seat += int(w.size)
	}
	return w.cast.keys[seat]
}

// A rescue has retired five keys at once. An operator that has lost both its directories is shown a checkpoint of theirs, at which
// the second roster takes over and grants its request. It cannot begin, since it knows no such roster. Then it hears of the rescue.
func TestAttackByAForgedHandoverToTheRosterOfARescue(t *testing.T) {
	attack(t, followers, func(w *world) {
		f, victim := w.retireAtOnce(), w.at(1)
		f.isolate(victim)
		victim.replaceDisk(faultfs.NewMemory())
		w.referee.forgive(victim)
		requests := w.keepRequests()
		w.until(func() bool { return len(*requests) > 0 })
		granted := epoch.Epoch{Number: rescuedAt + 1, Roster: 2}
		granted.Rejoins[victim.seat] = epoch.Rejoin{Nonce: (*requests)[0].Nonce, Granted: granted.Number}
		f.show(f.snapshot(granted.Number, granted), 3, victim)
		w.assume(victim.ledger.Checkpoint().Number == granted.Number)

		must(0, victim.verifier.Follow(w.rescue(rescuedSeats)))
		if victim.tick(); victim.answers() || victim.status().State == wire.Live {
			w.violate("%v has heard of the rescue, and takes part under its roster from a forged ledger", victim)
		}
	})
}

// A rescue has given up a change of roster, and has taken its version. An operator that is still in that change's epoch must leave it.
func TestAnOperatorLeavesTheEpochOfAChangeThatARescueGaveUp(t *testing.T) {
	attack(t, followers, func(w *world) {
		w.amendRules()
		w.await(w.unanswered)
		w.await(w.absent)
		w.claimed("a.ark")
		victim := w.at(1)
		must(0, victim.verifier.Follow(w.rescue(0)))
		if victim.answers() {
			w.violate("%v vouches under the roster of the rescue, from a ledger that was given up", victim)
		}
		if victim.tick(); !victim.node.Stats().Lost {
			w.violate("%v does not notice that the registry has been rescued without it", victim)
		}
	})
}

// An operator holds a change whose version a rescue has taken, so its honest peers know no later version than it does.
func TestAnOperatorWithAGivenUpChangeDoesNotTakeRescuedPeersForLiars(t *testing.T) {
	attack(t, followers, func(w *world) {
		victim, honest := w.at(1), cert.NewVerifier(w.cast.genesis)
		w.retireAtOnce().showRivalChange(victim, 2)
		restart := rescue.RestartAfter(0)
		must(0, honest.Follow(w.rescueAt(restart, rescuedSeats)))
		h := wire.NewBatch(honest.Scope(honest.Roster()), w.cast.keys[0], cert.Header{Roster: 2, Epoch: restart, Number: 1}, []cert.Entry{{}}).Header
		if err := victim.node.Verify(&wire.Heartbeat{Run: 1, Serial: 1, Roster: 2, Headers: []*cert.Header{h}}); errors.Is(err, cert.ErrInvalid) {
			w.violate("%v hangs up on an honest peer: %v", victim, err)
		}
	})
}

// The same the other way round: the peer's header was signed under the change that the rescue has given up.
func TestARescuedOperatorDoesNotTakeAPeerWithAGivenUpChangeForALiar(t *testing.T) {
	attack(t, followers, func(w *world) {
		behind, rescued := w.at(1), w.at(0)
		w.retireAtOnce().showRivalChange(behind, 2)
		scope := behind.verifier.Scope(behind.verifier.Roster())
		must(0, rescued.verifier.Follow(w.rescue(rescuedSeats)))
		verdict := func(epoch uint64) error {
			h := wire.NewBatch(scope, w.cast.keys[0], cert.Header{Roster: 2, Epoch: epoch, Number: 1}, []cert.Entry{{}}).Header
			return rescued.node.Verify(&wire.Heartbeat{Run: 1, Serial: 1, Roster: 2, Headers: []*cert.Header{h}})
		}
		if err := verdict(rescuedAt - 1); !errors.Is(err, node.ErrStale) {
			w.violate("%v should pass over the heartbeat of an honest peer, and its verdict is: %v", rescued, err)
		}
		if err := verdict(rescuedAt); !errors.Is(err, cert.ErrInvalid) {
			w.violate("%v lets a bad signature from after the rescue pass: %v", rescued, err)
		}
	})
}
