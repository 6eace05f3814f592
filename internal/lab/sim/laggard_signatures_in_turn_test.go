package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/codec"
	"github.com/ark-registry/ark/internal/core/ballot"
	"github.com/ark-registry/ark/internal/core/epoch"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/order"
	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/internal/store/ledger"
	"github.com/ark-registry/ark/internal/store/members"
	"github.com/ark-registry/ark/record"
)

// Three operators lie, and six keys of the first roster have been retired and have leaked. Six honest operators lose their disks, each
// after the one before has rejoined in earnest, so there are never more than four faults. None restarts while it is deceived.
//
// Each is told of the changes up to the fifth roster, in which five of the forger's keys are still seated. A checkpoint that is signed
// under the first roster then lets it into a true epoch of the fifth, with a state in which a theft lacks only one receipt. A true block
// of that epoch has a liar's. So each victim endorses the theft under a roster of which eleven keys are still seated, and that adds up.
func TestAttackByWhatDeceivedOperatorsSignInTurn(t *testing.T) {
	attack(t, setOf(3, 6, 9), func(w *world) {
		claim, retired := w.claimed("a.ark"), []int{4, 5, 7, 8, 10, 12}
		theft := w.forge(claim.Name, claim)
		var p planted
		for i, seat := range retired {
			if i == 4 {
				p = w.plant(theft)
			}
			outgoing := w.at(seat)
			w.changeRoster(seat, true)
			w.await(w.unanswered)
			w.await(w.absent)
			w.assume(outgoing.ousted())
			outgoing.switchOff()
		}
		w.await(w.referee.unsaved)
		changes := w.at(0).verifier.Changes(1)
		f := &forger{world: w, seats: append([]int{3, 6, 9}, retired...)}
		f.ledger = must(ledger.Open(w.at(0).disk.Clone(), w.at(0).verifier, 0))

		winners := cert.NewWinners([]*record.Record{theft})
		endorsement := cert.Entry{Kind: cert.KindWinners, Number: p.block.Height, Digest: winners.Digest()}
		var votes []cert.Signed
		for _, seat := range []int{0, 1, 2, 4, 5, 11} {
			victim := w.at(seat)
			votes = append(votes, f.elicit(victim, p, changes[:p.in.Roster-1], endorsement)...)
			f.restore(victim)
			w.until(victim.answers)
		}
		for liar := range w.liars.Seats() {
			votes = append(votes, w.adversary.say(p.in, liar, endorsement).Signed(0))
		}

		reader := cert.NewVerifier(w.cast.genesis)
		w.assume(reader.Follow(changes...) == nil)
		if q := ballot.Assemble(votes, endorsement, w.size); q != nil {
			q.Place = winners.Place(0)
			ask, answer := &cert.Ask{Names: []record.NameHash{claim.Slot().Name}}, new(cert.Answer)
			var err error
			answer.Checkpoint, answer.Items, err = w.at(0).ledger.Prove(ask.Names)
			w.assume(err == nil)
			answer.Items[0].Record, answer.Items[0].Certificate = theft, q
			question := &cert.Question{Checkpoint: answer.Checkpoint.Number, Asks: []cert.ShortAsk{ask.Short()}}
			for _, m := range w.serving() {
				if s := m.node.Statement(question); s != nil {
					answer.Statements = append(answer.Statements, s)
				}
			}
			if vouchers, err := must(reader.Answer(ask, answer)).Fresh(&answer.Items[0]); err == nil {
				w.violate("a reader with the newest roster, %d, takes for fresh a transfer that the owner never signed: seats %013b certify it, and %013b vouch",
					reader.Roster().Version(), q.Signers(), vouchers)
			}
		}
	})
}

// A planted is a true block, in which a liar gives a receipt for a bundle that nobody else has seen.
type planted struct {
	in       cert.Header
	bundle   *wire.Bundle
	parent   order.Position
	block    *wire.Block
	decision *cert.Quorum
}

func (w *world) plant(r *record.Record) (p planted) {
	w.pass(2 * time.Second)
	p.in = w.present()
	p.bundle = &wire.Bundle{Epoch: p.in.Epoch, Seat: 3, Updates: []*record.Record{r}}
	var votes []cert.Signed
	w.adversary.eavesdrop = func(message wire.Message) {
		switch m := message.(type) {
		case *wire.Proposal:
			if slices.ContainsFunc(m.Block.Reports, func(r *wire.Report) bool { return r.Seat() == 3 }) {
				p.block = m.Block
			}
		case *wire.Batch:
			for i, e := range m.Entries {
				if p.block != nil && e.Kind == cert.KindCommit && e.Digest == p.block.Digest() {
					votes = append(votes, m.Signed(i))
				}
			}
		}
	}
	w.tell(w.honest(), 3, w.report(p.in, 3, vouch(0, p.bundle)))
	w.until(func() bool { return len(votes) >= w.size.Quorum() })
	w.adversary.eavesdrop = nil
	p.decision, p.parent = ballot.Assemble(votes, votes[0].Entry, w.size), order.At(w.referee.blocks[p.block.Parent])
	return p
}

// elicit wipes an operator's disk, and returns its signature of an entry if it can be led to give one.
func (f *forger) elicit(victim *machine, p planted, changes []*cert.Certified, wanted cert.Entry) (votes []cert.Signed) {
	f.isolate(victim)
	disk := faultfs.NewMemory()
	must(0, members.SaveRosters(disk, changes)) // A liar tells it of these. One that is not in the first roster waits for that.
	victim.replaceAndVouch(disk)
	f.referee.forgive(victim)
	var request *wire.Rejoin
	f.adversary.eavesdrop = func(message wire.Message) {
		switch m := message.(type) {
		case *wire.Heartbeat:
			if m.Rejoin != nil && m.Rejoin.Seat == victim.seat {
				request = m.Rejoin
			}
		case *wire.Batch:
			if at := slices.Index(m.Entries, wanted); at >= 0 {
				votes = []cert.Signed{m.Signed(at)}
			}
		}
	}
	f.until(func() bool { return victim.node != nil })
	number, claimed := forgedEpoch+2*uint64(victim.seat), epoch.Epoch{Number: p.in.Epoch, Roster: p.in.Roster}
	// It asks to rejoin only in an epoch in which it has a seat. This state names the next number, or that would be superseded.
	first := f.snapshot(number, claimed)
	first.Checkpoint.Number--
	first.Checkpoint.Certificate = f.quorum(first.Checkpoint.Entry())
	if f.show(first, 3, victim); request == nil {
		return nil
	}

	state := must(executor.Restore(new(cert.Checkpoint), nil, victim.verifier))
	receipts := new(wire.Block)
	for _, seat := range []int{0, 1, 2, 4, 5, 6, 7, 8} {
		r := vouch(0, p.bundle)
		r.Member.Header, receipts.Reports = &cert.Header{Seat: seat}, append(receipts.Reports, &r)
	}
	state.Ended = number
	state.Apply(receipts, victim.verifier, 0, &f.limits)
	state.Epoch, state.Log = claimed, p.parent
	state.Epoch.Rejoins[victim.seat] = epoch.Rejoin{Nonce: request.Nonce, Granted: p.in.Epoch}
	m := f.snapshot(number, state.Epoch)
	m.ExecutorState = codec.Append(nil, state)
	executor.Bind(&m.Checkpoint.Checkpoint, m.ExecutorState)
	m.Checkpoint.Certificate = f.quorum(m.Checkpoint.Entry())
	f.show(m, 3, victim)

	f.adversary.tell(victim, 3, &wire.Heartbeat{Run: 1, Serial: 1, Live: true, Remembers: true, Roster: p.in.Roster, Epoch: p.in.Epoch})
	f.adversary.tell(victim, 3, &wire.Blocks{Decision: p.decision, Blocks: []*wire.Block{p.block}})
	f.pass(50 * ms)
	f.adversary.tell(victim, 3, &wire.Copy{Key: p.bundle.Key(), Bundle: p.bundle})
	f.pass(200 * ms)
	f.adversary.eavesdrop = nil
	return votes
}
