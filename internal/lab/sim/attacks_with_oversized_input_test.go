package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
)

// Each of these attacks beat the third core in an independent review: see journal/review-of-the-third-core.md.

// A liar shows the leader large reports and the rest small ones, which they hear much sooner. It signs both in one batch, so
// that the two have the same header.
func TestAttackByTwoReportsInOneBatch(t *testing.T) {
	attack(t, setOf(12), func(w *world) {
		for number := range uint64(60) {
			small, large := &wire.Report{Number: number}, &wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
			both := w.adversary.say(w.present(), 12, small.Entry(), large.Entry())
			small.Member, large.Member = both.Signed(0).Member, both.Signed(1).Member
			w.tell(setOf(0), 12, &wire.Reports{Reports: []*wire.Report{large}})
			w.tell(w.honest(0), 12, &wire.Reports{Reports: []*wire.Report{small}})
		}
		if w.pass(5 * time.Second); w.at(1).status().View != 0 {
			w.violate("one liar has deposed a good leader")
		}
	})
}

// The liars show five operators a bundle of 16 MB, and then a small one, and have one update of each made due. If those five
// gave copies of the first, they could give the other four no more help for seconds, and no claim would be certified meanwhile.
func TestAttackByAHugeBundle(t *testing.T) {
	attack(t, followers, func(w *world) {
		a, b, five := w.claimed("a.ark"), w.claimed("b.ark"), setOf(0, 1, 2, 4, 5)
		padding := w.referee.meet(must(record.Content{Name: record.RosterName, Version: 9, Owner: a.Owner, Data: make([]byte, 65_000)}.With(nil)), false)
		mend := w.drop(func(_, _ *machine, m wire.Message) bool { return is[*wire.Copy](m) }) // It takes a while to cross the world.
		huge := w.bundle(five, 3, append(slices.Repeat([]*record.Record{padding}, wire.MaxBundle-1), w.sign(a.Name, a))...)
		w.liarsReport(w.honest(), vouch(0, huge))
		w.pass(5 * w.limits.FetchAfter)
		mend()
		w.liarsReport(w.honest(), vouch(1, w.bundle(five, 6, w.sign(b.Name, b))))
		w.pass(200 * ms)
		w.inTime(1500*ms, "a claim", func() { w.mustWin(w.insist(w.sign("c.ark", nil))) })
	})
}

// A lying leader keeps another liar's reports out of the log for some seconds, while five operators hear them. That ends no view
// until the liars complain too. The next leader has had none of those reports, and hears them no faster than the five did.
func TestAttackByABacklogOfReports(t *testing.T) {
	mislead(t, leaders, func(w *world, p *podium) {
		for number := range uint64(60) {
			r := wire.Report{Number: number, Receipts: make([]wire.Receipt, wire.MaxReceipts)}
			w.tell(setOf(7, 8, 10, 11, 12), 3, w.report(w.present(), 3, r))
		}
		var flatter func()
		flatter = func() { // Nine must seem to have heard a report before it is owed.
			for liar := range leaders.Seats() {
				w.tell(w.honest(), liar, &wire.Progress{Epoch: w.present().Epoch, Heard: [roster.MaxSeats]uint64{3: 60}})
			}
			w.after(20*ms, flatter)
		}
		flatter()
		for b, until := (*wire.Block)(nil), w.now+3*time.Second; w.now < until; p.put(b, w.honest(), w.honest()) {
			delete(p.reports, [2]uint64{3, 0})
			b = p.block(b)
		}
		w.liarsSay(w.honest(), cert.Entry{Kind: cert.KindComplaint})
		w.pass(100 * ms)
		w.assume(w.at(1).status().View == 1)
		w.liarsSay(w.honest(), cert.Entry{Kind: cert.KindComplaint, Round: 1})
		if w.pass(2 * w.limits.Patience); w.at(1).status().View != 1 {
			w.violate("the liars have deposed a good leader")
		}
	})
}
