package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/net/wire"
	"github.com/ark-registry/ark/roster"
)

// keepBusy has a claim made three times a second.
func (w *world) keepBusy() {
	w.submit(w.sign(w.coin(0), nil), setOf(1))
	w.after(300*ms, w.keepBusy)
}

// The liar gets two ends at once, and then one after 10 checkpoints, and one after every 20.
func TestAttackByAskingToRejoinForMinutes(t *testing.T) { askToRejoinForMinutes(t, 20) }

// askToRejoinForMinutes has the liar put its request into its own first report of each epoch, before any receipt has begun a tally.
func askToRejoinForMinutes(t *testing.T, mostEnds int) {
	s := usual(4, setOf(3))
	s.rules.RejoinCheckpoints, s.segment = 10, 0
	play(t, s, func(w *world) {
		w.adversary.silence()
		w.await(w.absent)
		w.keepBusy()
		ends := 0
		for until := w.now + 3*time.Minute; w.now < until; ends++ {
			epoch := w.at(0).status().Epoch
			request := &wire.Rejoin{Epoch: epoch, Seat: 3, Nonce: [16]byte{byte(ends)}}
			request.Signature = w.cast.keys[3].Sign(request.Message(w.cast.id, 0))
			w.liarsReport(w.honest(), wire.Report{Rejoins: []*wire.Rejoin{request}})
			for w.now < until && w.at(0).status().Epoch == epoch {
				w.pass(5 * ms)
			}
		}
		if w.assume(ends >= 5); ends > mostEnds {
			w.violate("the liar has ended %d epochs", ends)
		}
		w.at(2).crash(0)
		w.inTime(5*time.Second, "an honest operator's reboot", func() { w.pass(ms); w.await(w.absent) })
	})
}

func TestATenthBlackoutIsAsQuickAsTheFirst(t *testing.T) {
	s := usual(4, 0)
	s.rules.RejoinCheckpoints = roster.DefaultRules().RejoinCheckpoints
	play(t, s, func(w *world) {
		w.claimed("a.ark")
		w.keepBusy()
		for range 10 {
			for _, m := range w.machines {
				m.crash(0)
			}
			w.pass(ms)
			w.inTime(5*time.Second, "a fresh lookup", func() { w.await(func() string { return w.unreadable("a.ark") }) })
		}
	})
}

func TestAttackOnTheAgreedTime(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"ahead": 1000 * time.Hour, "behind": -1000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			play(t, usual(13, leaders), func(w *world) {
				for _, m := range w.machines {
					if m.lies {
						m.skew = skew
					}
				}
				w.await(w.absent)
				w.keepBusy()
				w.pass(2 * time.Second)
				w.at(2).crash(0) // The clocks outlast the epoch that this ends.
				for range 20 {
					w.pass(200 * ms)
					agreed := time.UnixMilli(int64(w.at(1).node.Stats().Clocks.Time))
					if lag := founded.Add(w.now).Sub(agreed); lag < 0 || lag > 2*time.Second {
						w.violate("the agreed time is %v behind", lag)
					}
				}
				w.assume(w.present().Epoch > 0)
			})
		})
	}
}
