package epoch

import (
	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// Marks is what a Clerk must know of the updates that the operator has marked for the fast path.
type Marks interface {
	// Firsts counts the updates that the operator has marked first. FirstsSettled reports whether a given number of
	// them, from the oldest, are settled.
	Firsts() uint64
	FirstsSettled(count uint64) bool
	// AwaitFirsts says how many of those updates the oldest rejoin is waiting for, or 0.
	AwaitFirsts(count uint64)
	// AllSettled reports whether every update that the operator has endorsed on the fast path is settled.
	AllSettled() bool
}

// A Clerk does one operator's part in rejoins and in ending an epoch. All that it does is to fill in that operator's
// reports.
type Clerk struct {
	session *world.Session
	marks   Marks

	// Asking is the nonce of the operator's own request to rejoin, while it votes from its disk. It does not report
	// that it is done before the log has that request, so that the end of the epoch grants it.
	Asking *[16]byte

	// rejoins holds each peer's newest request, for the next report. A report has room for only one of each seat. An
	// older one is no loss: the log has accepted a request for that life, or the newer one would not have been taken.
	rejoins  [roster.MaxSeats]*wire.Rejoin
	passedOn wire.Lives // for each seat, the life that its last request passed on would begin
	// lives is the newest life of each seat that the operator has ever known. After a restart that may be later than
	// its executor shows.
	lives  wire.Lives
	drains [roster.MaxSeats]drain

	change bool // it has reported a newer roster
	closed bool // it has said that it is done, in this session or before
	done   bool // it has in this session. A report from before may be of a life that the log has left.
}

// A drain is what an operator owes a seat that asks to rejoin: its word that all the updates which it had marked first
// before the request are settled.
type drain struct {
	life   cert.Life
	firsts uint64 // how many updates it had marked first when its reports began to show that life
	said   bool
}

// NewClerk returns a Clerk that keeps to what the operator has reported before a restart, as shown by a checkpoint's
// epoch and the frames since then.
func NewClerk(sess *world.Session, e *Epoch, marks Marks, frames []*signer.Frame) *Clerk {
	c := &Clerk{session: sess, marks: marks, lives: e.Lives(), closed: e.Done.Has(sess.Self)}
	for _, f := range frames {
		if f.Report != nil {
			c.closed = c.closed || f.Report.Done
			c.lives.Raise(&f.Report.Lives)
		}
	}
	return c
}

// Done reports whether the operator has told its peers that it is done with the epoch. It must then endorse nothing
// more on the fast path. After a restart it may have said so in blocks that it has yet to execute again.
func (c *Clerk) Done() bool { return c.closed }

// Lives returns the newest life of each seat that the operator has ever known, including those in e.
func (c *Clerk) Lives(e *Epoch) wire.Lives {
	c.lives.Raise(new(e.Lives()))
	return c.lives
}

// Rejoin checks a peer's request to rejoin, and queues it for this operator's next report.
func (c *Clerk) Rejoin(from int, r *wire.Rejoin, e *Epoch, checkpoints uint64) {
	sess := c.session
	if r.Seat == from && c.passedOn[from] <= r.Life && e.Admits(r, checkpoints, sess.Size) {
		if c.passedOn[from] = r.Life + 1; Signed(r, sess.Verifier, sess.Shard, sess.Roster) {
			c.rejoins[from] = r
		}
	}
}

func (c *Clerk) isLeftOut(e *Epoch) bool {
	last := &e.Rejoins[c.session.Self]
	return c.Asking != nil && *c.Asking != last.Nonce && last.Life < cert.LastLife
}

// Fill adds to a report what the operator has to say about lives and about ending the epoch. It returns whether any of
// that is new.
func (c *Clerk) Fill(r *wire.Report, e *Epoch) bool {
	sess := c.session
	for _, request := range c.rejoins {
		if request != nil {
			r.Rejoins = append(r.Rejoins, request)
		}
	}
	clear(c.rejoins[:])
	r.Lives = c.Lives(e)
	var awaited uint64
	for seat := range e.Rejoining.Seats() {
		d := &c.drains[seat]
		if d.life != c.lives[seat] {
			*d = drain{life: c.lives[seat], firsts: c.marks.Firsts()}
		}
		if !d.said && d.life != 0 && c.marks.FirstsSettled(d.firsts) {
			d.said, r.Drained = true, r.Drained.With(seat)
		}
		if !d.said && (awaited == 0 || d.firsts < awaited) {
			awaited = d.firsts
		}
	}
	c.marks.AwaitFirsts(awaited)
	r.Change = !c.change && sess.Verifier.Roster().Version() > sess.Roster.Version()
	r.Done = !c.done && e.Closing(sess.Size) && c.marks.AllSettled() && !c.isLeftOut(e)
	c.change, c.done, c.closed = c.change || r.Change, c.done || r.Done, c.closed || r.Done
	return len(r.Rejoins) > 0 || r.Drained != 0 || r.Change || r.Done
}
