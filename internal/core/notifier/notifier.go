// Package notifier works out what to tell the clients that wait for an outcome. A mistake here can delay an outcome,
// but cannot forge one.
//
// Finding a waiting client, building its certificate and reading the ledger would take a quarter of the operator's
// loop, and a stranger chooses how much of that work there is. So the loop only passes on news, a whole list at a time,
// and the rest is done in background jobs, one after another.
//
// notifier.go is the side that the loop uses. Only the jobs use the others: board.go has who waits, recent.go the
// records that have yet to reach the ledger, losses.go the wait for the proof of a loss, and proofs.go the answers that
// come from the ledger.
package notifier

import (
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/executor"
	"github.com/ark-registry/ark/internal/core/fastpath"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// A Request is a wait for a certified record of a slot, or of a later version. It must not be changed once it has been asked.
type Request struct {
	// For is any value of the caller's, by which it recognises the reply.
	For  any
	Slot record.Slot
	Kind Kind
	// Write is the identity of a claim's envelope. For an update it is the digest, but only for the first client to
	// bring it. That request counts as Paid if its update is the one which is certified.
	Write record.Digest
	// Paid is set if the write has taken room in a lane. Such requests are served first, since a stranger can make any
	// number of the others.
	Paid bool

	progress // which only the jobs use
}

// A Kind says what answers a Request.
type Kind uint8

const (
	// Watch is answered with the slot's record, or failing that the next version that has a certificate.
	Watch Kind = iota
	// Claim is for an envelope that has been opened. If the name has moved on, and may even be free again, it is
	// answered with the newest version. A claimant who was shown a rival's recent version 1 would believe that it has
	// lost, and make no lookup.
	Claim
	// Notice is answered as soon as there is an outcome, and no certificate is put together for it.
	Notice
	// Peek is answered at once with the name's newest certified record, whatever the slot's version.
	Peek
)

// A Reply ends a Request. Its own fields are nil for a Notice, and for a Peek while the ledger is not ready.
type Reply struct {
	*Request
	Certified *cert.Certified
	Loss      *cert.Loss   // if there is proof that a Claim is being shown its name's newest record
	Answer    *cert.Answer // to a Peek
	// Roster is the roster under which the certificates were checked. If it has changed since, clients may refuse them,
	// and the request must be made again.
	Roster *roster.Roster
}

// A Notifier finds the outcomes for one operator's clients. It lives on from one session to the next.
type Notifier struct {
	world *world.World
	reply func([]Reply)

	board   *board     // only the job that is running may use it
	orders  []func()   // for the next job, in the order in which they were given
	asked   []*Request // new requests, which the job takes after the orders
	due     time.Duration
	working bool

	unproven []*Request // whose answers must be read from the ledger
	proving  bool
}

// New returns a Notifier that calls reply on the loop, each time with no more replies than one turn has time for.
func New(w *world.World, reply func([]Reply)) *Notifier {
	return &Notifier{world: w, reply: reply, board: newBoard(w), due: world.Never}
}

// Ask begins a wait for a request's outcome. Asking again makes the Notifier look again, which is needed if the ledger
// has moved on without a Land.
func (nf *Notifier) Ask(r *Request) { nf.asked = append(nf.asked, r) }

// Withdraw ends a wait. Its reply may be on its way all the same.
func (nf *Notifier) Withdraw(r *Request) { nf.order(func() { nf.board.close(r) }) }

// Drawn takes a list of winners, before any request that rests on a verdict of its block.
func (nf *Notifier) Drawn(l *executor.Winners) { nf.order(func() { nf.board.add(l, l.Slots, nil) }) }

// Certified takes a list of winners again, once it has its certificate.
func (nf *Notifier) Certified(l *executor.Winners) { nf.order(func() { nf.board.announce(l.Slots) }) }

// FastPath takes some updates that have been certified ahead of the log.
func (nf *Notifier) FastPath(l *fastpath.Certified) {
	nf.order(func() {
		slots, indexes := l.Slots()
		nf.board.add(l, slots, indexes)
		nf.board.announce(slots)
	})
}

// Losers takes a list of claims that have lost, before any request that rests on their verdicts.
func (nf *Notifier) Losers(l *executor.Losses) { nf.order(func() { nf.board.addLosers(l) }) }

// Vouched takes a list of lost claims again, whenever more of those losses have been proven.
func (nf *Notifier) Vouched(l *executor.Losses) { nf.order(func() { nf.board.release(l) }) }

// Land takes the slots of a checkpoint that has reached the ledger.
func (nf *Notifier) Land(slots []record.Slot) { nf.order(func() { nf.board.land(slots) }) }

// Forget drops all the lists, when a session ends. The requests go on waiting.
func (nf *Notifier) Forget() { nf.order(nf.board.forget) }

func (nf *Notifier) order(do func()) {
	nf.closeAsked()
	nf.orders = append(nf.orders, do)
}

func (nf *Notifier) closeAsked() {
	if asked := world.Take(&nf.asked); len(asked) > 0 {
		nf.orders = append(nf.orders, func() { nf.board.ask(asked) })
	}
}

// Tick starts the next job, if there is anything for it to do.
func (nf *Notifier) Tick() {
	if nf.prove(); nf.working || len(nf.orders)+len(nf.asked) == 0 && !nf.world.Reached(nf.due) {
		return
	}
	nf.closeAsked()
	orders, now := world.Take(&nf.orders), nf.world.Now
	var done result
	nf.working = true
	nf.world.Background(func() error {
		done = nf.board.work(now, orders)
		return nil
	}, func() {
		nf.working, nf.due, nf.unproven = false, done.due, append(nf.unproven, done.unproven...)
		nf.proving = nf.proving && !done.tookProofs
		if nf.reply(done.replies); nf.due <= now { // A full loop ticks too seldom to work off a backlog.
			nf.Tick()
		}
	})
}
