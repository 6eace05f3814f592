package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ark-registry/ark/cert"
	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/record"
	"github.com/ark-registry/ark/roster"
	"github.com/ark-registry/ark/seal"
)

// In these scenarios the trouble goes on for as long as progress is demanded. The seeds demand it only once the storm has ended.

// The operators restart in turn, each soon after all are live again, so that none lives long enough to complain of a leader.
func TestRacesAreSettledWhileOperatorsRestartInTurn(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{ms, 5 * ms, 20 * ms} {
		for _, pause := range []time.Duration{60 * ms, 125 * ms, 150 * ms, 250 * ms} {
			t.Run(fmt.Sprint(latency, " and ", pause), func(t *testing.T) {
				play(t, usual(4, 0), func(w *world) {
					w.network.latency = latency
					w.restartInTurn(0, pause)
					for range 10 {
						prev := w.referee.newest[record.HashName("a.ark")]
						for range w.size {
							w.insist(w.sign("a.ark", prev))
						}
						w.await(w.unanswered)
					}
					w.await(func() string {
						if last := w.referee.newest[record.HashName("a.ark")]; w.referee.landed[last.Slot()] == 0 {
							return "the last version is under no checkpoint"
						}
						return ""
					})
				})
			})
		}
	}
}

func (w *world) restartInTurn(turn int, pause time.Duration) {
	if w.absent() != "" {
		w.after(10*ms, func() { w.restartInTurn(turn, pause) })
		return
	}
	w.machines[turn%len(w.machines)].crash(0)
	w.after(pause, func() { w.restartInTurn(turn+1, pause) })
}

// Each claimant asks one seat once, and all must be shown the same winner.
func TestThreeHundredClaimants(t *testing.T) {
	attack(t, followers, func(w *world) {
		for range 300 {
			w.patient = append(w.patient, w.submit(w.sign("a.ark", nil), setOf(w.anyone().seat)))
		}
		w.await(w.unanswered)
		for _, c := range w.patient {
			if c.outcome == nil {
				w.violate("a claimant is refused")
			}
		}
		w.settle()
	})
}

// A lying seat bundles valid claims at ten times the rate of its lane, and vouches for them. It gets little more than its lane into
// the ledger, and an honest seat's client is served meanwhile.
func TestAttackByFillingTheRegistry(t *testing.T) {
	const seconds, laneRate = 10, 10
	s := usual(4, setOf(3))
	s.rules.ClaimBytes = laneRate * seal.SignatureCost
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		var claimant *client
		for i := range uint64(10 * laneRate * seconds) {
			b := &wire.Bundle{Seat: 3, Number: i, Envelopes: []seal.Envelope{w.seal(w.sign(w.coin(0), nil))}}
			w.tell(w.honest(), 3, b)
			w.liarsReport(w.honest(), vouch(i, b))
			if i == 5*laneRate*seconds {
				claimant = w.submit(w.sign("a.ark", nil), setOf(0))
			}
			w.pass(time.Second / (10 * laneRate))
		}
		if claimant.outcome == nil {
			w.violate("the honest claim has no certificate")
		}
		w.pass(2 * w.limits.LaneQueue)
		added, lane := len(w.referee.winners), laneRate*(seconds+int(w.limits.LaneQueue.Seconds()))
		if w.assume(added > lane/2); added > lane*3/2 {
			w.violate("a seat with a lane of %d claims has added %d", lane, added)
		}
	})
}

// The liars fill their bundles with forgeries for the roster's next slot, and vouch for them. A mob brings them to every seat.
func TestAttackOnAChangeOfRoster(t *testing.T) {
	attack(t, followers, func(w *world) {
		current := w.referee.roster()
		content := must(current.Replace(1, w.cast.operator(int(w.size))))
		for i := range uint64(15) {
			content.Data = fmt.Append(nil, i)
			forgery := w.referee.meet(must(content.With([]record.OwnerSignature{{}})), false)
			w.submit(forgery, w.size.All())
			var bundles []*wire.Bundle
			for liar := range followers.Seats() {
				bundles = append(bundles, w.bundle(w.honest(), liar, forgery))
			}
			w.liarsReport(w.honest(), vouch(i, bundles...))
			if i == 5 {
				w.changeRoster(1, true)
				w.patient[0].send(followers | setOf(0))
			}
			w.pass(100 * ms)
		}
		if w.referee.roster() == current {
			w.violate("the change is not certified within a second")
		}
	})
}

// The log stands still, so nothing lapses, while the lying leader sends all that an operator might keep for later. This test weighs
// the whole heap, so it does not run beside the others.
func TestFloodsLeaveMemoryBounded(t *testing.T) {
	// A lane's queue is a span of its time, so the bound goes by the lane. At the narrower one the limits hold 128 MiB, for three operators
	// and their disks. A looser one would fill up too.
	floodWithJunk(t, 500_000, 144<<20)
	floodWithJunk(t, roster.DefaultRules().UpdateBytes, 168<<20)
}

func floodWithJunk(t *testing.T, updateBytes int, most uint64) {
	s := usual(4, setOf(0))
	s.rules.UpdateBytes = updateBytes
	perform(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.network.split(setOf(1), false)
		stuck := w.insist(w.sign("a.ark", nil))
		var number uint64
		flood := func(rounds int) uint64 {
			for range rounds {
				number++
				for _, m := range w.junk(0, number) {
					for _, to := range w.serving() { // The referee is not shown these, since it would keep them.
						to.turn(0, func() {
							if to.node.Verify(m) == nil {
								to.node.Receive(0, m)
							}
						})
					}
				}
				w.pass(50 * ms)
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return stats.HeapAlloc
		}
		idle := flood(0)
		before, after := flood(1000), flood(400) // The first fills every limit, of which the liar's lane takes the longest.
		if after > before+4<<20 {
			w.violate("400 more rounds of junk have grown the heap from %d to %d bytes", before, after)
		}
		if after > idle+most {
			w.violate("the junk holds %d MiB", (after-idle)>>20)
		}
		w.network.heal()
		w.mustWin(stuck)
		w.settle()
	})
}

// junk returns a message of each kind that speaks of the future, well signed by a liar.
func (w *world) junk(liar int, number uint64) []wire.Message {
	present := w.present()
	invent := func() (d record.Digest) {
		w.Read(d[:])
		return d
	}
	var entries []cert.Entry
	for i := range uint64(2000) {
		kind := oneOf(w, cert.KindPrepare, cert.KindCommit, cert.KindComplaint, cert.KindFastPath, cert.KindWinners, cert.KindCheckpoint)
		e := cert.Entry{Kind: kind, Number: 1 + oneOf(w, i, number*2000+i), Digest: invent()}
		if kind == cert.KindFastPath {
			e.Name = record.NameHash(invent())
		} else if kind == cert.KindPrepare || kind == cert.KindCommit {
			e.Round = oneOf(w, 0, number)
		}
		entries = append(entries, e)
	}
	report := wire.Report{Number: number}
	for range wire.MaxReceipts {
		report.Receipts = append(report.Receipts, wire.Receipt{Bundle: wire.BundleKey{Seat: liar, Count: 1, ID: invent()}, Good: wire.All(1)})
	}
	reports := w.report(present, liar, report)
	bundle := &wire.Bundle{Epoch: present.Epoch, Seat: liar, Number: number}
	for range 32 {
		content := w.content("junk.ark", nil)
		content.Version, content.Prev, content.Data = 2, invent(), make([]byte, 1000)
		bundle.Updates = append(bundle.Updates, must(content.With([]record.OwnerSignature{{}})))
	}
	return []wire.Message{
		w.adversary.say(present, liar, entries...), reports, bundle,
		&wire.Proposal{Block: &wire.Block{Epoch: present.Epoch, Height: 1 + number, Parent: invent(), Reports: reports.Reports}},
		&wire.Shares{Epoch: present.Epoch, Height: 1 + number, Column: make([]byte, 1000*seal.ShareSize)},
	}
}
