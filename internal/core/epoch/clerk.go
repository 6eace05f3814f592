package epoch

import (
	"github.com/ark-registry/ark/internal/core/signer"
	"github.com/ark-registry/ark/internal/core/world"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// A Clerk does one operator's share of ending an epoch: it puts requests into that operator's reports, and says when it is done.
type Clerk struct {
	term     *world.Term
	rejoins  []*wire.Rejoin // for the next report
	passedOn roster.Set     // the seats whose requests it has dealt with
	change   bool           // it has reported a newer roster
	done     bool
}

// NewClerk returns a Clerk that stands by what the operator has reported, as a checkpoint's epoch and the frames since then show it.
func NewClerk(t *world.Term, e *Epoch, frames []*signer.Frame) *Clerk {
	c := &Clerk{term: t, done: e.Done.Has(t.Self)}
	for _, f := range frames {
		c.done = c.done || f.Report != nil && f.Report.Done
	}
	return c
}

// Done reports whether the operator has said that it is done, and so must endorse nothing more early. After a restart it may have
// said so in blocks that it has yet to fold again.
func (c *Clerk) Done() bool { return c.done }

// Rejoin takes a peer's request.
func (c *Clerk) Rejoin(from int, r *wire.Rejoin, e *Epoch) {
	t := c.term
	if r.Seat == from && !c.passedOn.Has(from) && e.Admits(r, t.Size) {
		if c.passedOn = c.passedOn.With(from); Signed(r, t.Verifier, t.Shard, t.Roster) {
			c.rejoins = append(c.rejoins, r)
		}
	}
}

// Second has the operator ask to rejoin too, unless it has. The function signs that request.
func (c *Clerk) Second(e *Epoch, request func() *wire.Rejoin) {
	if self := c.term.Self; !c.passedOn.Has(self) && !e.Rejoining.Has(self) {
		c.Rejoin(self, request(), e)
	}
}

// Fill puts into a report what the operator has to say about the epoch, and reports whether there was anything. The function
// says whether the operator can let the epoch end, which above all needs all that it has endorsed early to be settled.
func (c *Clerk) Fill(r *wire.Report, e *Epoch, mayEnd func() bool) bool {
	t := c.term
	r.Rejoins = world.Take(&c.rejoins)
	r.Change = !c.change && t.Verifier.Roster().Version() > t.Roster.Version()
	r.Done = !c.done && e.Closing(t.Size) && mayEnd()
	c.change, c.done = c.change || r.Change, c.done || r.Done
	return len(r.Rejoins) > 0 || r.Change || r.Done
}
