// Package teller works out what to tell the clients that wait for an outcome. It serves progress only.
//
// To find a waiting client, put its certificate together and read the ledger would take a quarter of the operator's loop, and a stranger
// chooses how much of it there is. So the loop only passes on news, a whole list at a time, and one job after another does the rest beside it.
//
// teller.go is the side that the loop uses. Only the jobs use the others: board.go has who waits, recent.go the records that have yet
// to reach the ledger, losses.go the wait for the proof of a loss, and proofs.go the answers that come from the ledger.
package teller

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/early"
	"github.com/ark-registry/ark/internal/core/fold"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Request is a wait for a certified record of a slot, or of a later version. It must not be changed once it has been asked.
type Request struct {
	// For is the asker's own, by which it knows the reply.
	For  any
	Slot record.Slot
	Kind Kind
	// Write is the identity of a claim's envelope. For the first client to bring an update it is the digest, and the request
	// counts as Paid if that update is the one which is certified.
	Write record.Digest
	// Paid is set if the write has taken room in a lane. A stranger can make any number of other requests, and those go second.
	Paid bool

	progress // which only the jobs use
}

// A Kind says what answers a Request.
type Kind uint8

const (
	// Watch is answered with the slot's record, or failing that the next version that has a certificate.
	Watch Kind = iota
	// Claim is for an envelope that has been opened. A claimant who is shown a recent version 1 of a rival's believes that it has
	// lost, and makes no lookup. So if the name has moved on, and may even be free again, the answer is the newest version.
	Claim
	// Notice is answered as soon as there is an outcome, and no certificate is put together for it.
	Notice
	// Peek is answered at once with the name's newest certified record, whatever the slot's version.
	Peek
)

// A Reply ends a Request. That of a Notice has nothing else, and nor has that of a Peek while the ledger is not ready.
type Reply struct {
	*Request
	Certified *cert.Certified
	Loss      *cert.Loss   // if there is proof that a Claim is being shown its name's newest record
	Answer    *cert.Answer // to a Peek
	// Roster is one under which clients accept the certificates. After a change they may not, and the request must be made again.
	Roster *roster.Roster
}

// A Teller is one operator's. It outlasts the terms.
type Teller struct {
	world *world.World
	reply func([]Reply)

	board   *board     // only the job that is running may use it
	orders  []func()   // for the next job, in the order in which they were given
	asked   []*Request // that follow those
	due     time.Duration
	working bool

	unproven []*Request // whose answers must be read from the ledger
	proving  bool
}

// New returns a Teller that calls reply in a turn, with no more than a turn has time for.
func New(w *world.World, reply func([]Reply)) *Teller {
	return &Teller{world: w, reply: reply, board: newBoard(w), due: world.Never}
}

// Ask begins a wait. To ask again has the Teller look again, as it must when the ledger has moved on without a Land.
func (t *Teller) Ask(r *Request) { t.asked = append(t.asked, r) }

// Withdraw ends a wait. Its reply may be on its way all the same.
func (t *Teller) Withdraw(r *Request) { t.order(func() { t.board.close(r) }) }

// Drawn takes a list of winners, before any request that rests on a verdict of its block.
func (t *Teller) Drawn(l *fold.Winners) { t.order(func() { t.board.add(l, l.Slots, nil) }) }

// Certified takes such a list once it has its certificate.
func (t *Teller) Certified(l *fold.Winners) { t.order(func() { t.board.announce(l.Slots) }) }

// Early takes some updates that have been certified ahead of the log.
func (t *Teller) Early(l *early.Certified) {
	t.order(func() {
		slots, indexes := l.Slots()
		t.board.add(l, slots, indexes)
		t.board.announce(slots)
	})
}

// Losers takes a list of claims that have lost, before any request that rests on their verdicts.
func (t *Teller) Losers(l *fold.Losses) { t.order(func() { t.board.addLosers(l) }) }

// Vouched takes such a list whenever more of its losses have been proven.
func (t *Teller) Vouched(l *fold.Losses) { t.order(func() { t.board.release(l) }) }

// Land takes the slots of a checkpoint that has reached the ledger.
func (t *Teller) Land(slots []record.Slot) { t.order(func() { t.board.land(slots) }) }

// Forget drops all the lists, when a term ends. The requests go on waiting.
func (t *Teller) Forget() { t.order(t.board.forget) }

func (t *Teller) order(do func()) {
	t.closeAsked()
	t.orders = append(t.orders, do)
}

func (t *Teller) closeAsked() {
	if asked := world.Take(&t.asked); len(asked) > 0 {
		t.orders = append(t.orders, func() { t.board.ask(asked) })
	}
}

// Tick starts the next job, if there is anything for it to do.
func (t *Teller) Tick() {
	if t.prove(); t.working || len(t.orders)+len(t.asked) == 0 && !t.world.Reached(t.due) {
		return
	}
	t.closeAsked()
	orders, now := world.Take(&t.orders), t.world.Now
	var done result
	t.working = true
	t.world.Background(func() error {
		done = t.board.work(now, orders)
		return nil
	}, func() {
		t.working, t.due, t.unproven = false, done.due, append(t.unproven, done.unproven...)
		t.proving = t.proving && !done.tookProofs
		if t.reply(done.replies); t.due <= now { // A full loop ticks too seldom to work off a backlog.
			t.Tick()
		}
	})
}
