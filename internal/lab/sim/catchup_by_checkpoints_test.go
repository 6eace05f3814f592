package sim

import (
	"testing"
	"time"

	"github.com/ark-registry/ark/internal/lab/faultfs"
	"github.com/ark-registry/ark/internal/net/wire"
)

// An operator is too slow to reach any checkpoint by executing the log, and the others do not need it. So it resumes from one after another.
// It must trim its write-ahead log all the same, since it reads all of that again each time. Here it is never sent any shares.
func TestAnOperatorThatOnlyEverResumesTrimsItsLog(t *testing.T) {
	play(t, usual(4, 0), func(w *world) {
		w.await(w.absent)
		slow := w.at(1)
		w.drop(func(_, to *machine, m wire.Message) bool { return to == slow && is[*wire.Shares](m) })
		keepWriting(w)
		w.pass(15 * time.Second)
		before := len(slow.stored())
		if w.pass(45 * time.Second); len(slow.stored()) > 2*before {
			w.violate("%d resumptions have grown the write-ahead log from %d to %d frames", slow.node.Stats().Resumptions, before, len(slow.stored()))
		}
	})
}

// Checkpoints come more quickly than an operator asks for them, and each reply is newer than the last heartbeats. It must not take them all for bait.
func TestAnOperatorResumesFromACheckpointThatIsNewerThanTheHeartbeats(t *testing.T) {
	s := usual(4, 0)
	s.limits.TickAfter, s.limits.TallyLife, s.limits.Kept = s.limits.TickAfter/4, s.limits.TallyLife*4, 8
	play(t, s, func(w *world) {
		w.await(w.absent)
		w.endEpoch(w.at(0))
		var write func()
		write = func() { // So every checkpoint has a page.
			w.submit(w.sign(w.coin(0), nil), setOf(0))
			w.after(50*ms, write)
		}
		write()
		w.pass(time.Second)
		wiped, replied := w.at(1), uint64(0)
		acquainted := w.now + time.Second // Until it has had heartbeats from two peers, an operator takes any reply.
		w.network.drops = func(from, to *machine, message wire.Message) bool {
			switch m := message.(type) {
			case *wire.Snapshot:
				if w.now < acquainted || m.Checkpoint.Number < max(replied+1, w.at(0).checkpoint, w.at(2).checkpoint, w.at(3).checkpoint) {
					return true
				}
				replied = m.Checkpoint.Number
			case *wire.Heartbeat:
				if to == wiped && m.Checkpoint > replied+1 {
					m.Checkpoint--
				}
			}
			return false
		}
		wiped.replaceDisk(faultfs.NewMemory())
		if w.pass(5 * time.Second); wiped.node.Stats().Resumptions == 0 {
			w.violate("%v has fetched no checkpoint", wiped)
		}
	})
}

// An operator's epoch ends while it is down. Its request to rejoin is lost, so it resumes again and again, and signs nothing. If its log
// then lost its newest files, no peer could tell. So whatever is left must not pass for its whole memory of the old epoch.
func TestALogThatIsTrimmedBetweenLeapsShowsFromItsFirstFrameThatTheEpochHasEnded(t *testing.T) {
	play(t, usual(7, 0), func(w *world) {
		w.claimed("a.ark")
		victim := w.at(1)
		victim.crash(5 * time.Second)
		w.amendSlightly()
		w.drop(func(from, _ *machine, m wire.Message) bool { return from == victim && is[*wire.Heartbeat](m) })
		keepWriting(w)
		w.until(func() bool { return victim.node != nil })
		ended, before := w.at(0).status().Epoch, victim.stored()
		w.assume(ended > 0)
		w.drop(func(from, _ *machine, m wire.Message) bool {
			if p, ok := m.(*wire.Heartbeat); ok && from == victim {
				p.Rejoin = nil
			}
			return false
		})
		w.until(func() bool { return victim.stored()[0].Serial > before[0].Serial })
		if first := victim.stored()[0]; first.Checkpoint < ended {
			w.violate("its oldest frame has it go on from checkpoint %d, in an epoch of which it has deleted frames", first.Checkpoint)
		}
	})
}
